package io.raftgraph.cli.bench;

import io.raftgraph.bench.demo.FraudDemo;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs {@link FraudDemo}. */
@Command(
    name = "demo",
    description = "Shows payments, fraud detection and a failover on a temporary local cluster.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The time for which payments flow. Default: 30s.")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--stay-up",
      description = "Keeps the cluster running until Ctrl-C, and prints its web console's address.")
  boolean staysUp;

  @Mixin LauncherOptions launcher = new LauncherOptions();
  @Spec CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return FraudDemo.runDemo(launcher, duration, staysUp, command.commandLine().getOut()::println)
        ? 0
        : 1;
  }
}
