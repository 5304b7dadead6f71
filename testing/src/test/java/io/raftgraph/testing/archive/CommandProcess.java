package io.raftgraph.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.Main;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** A {@code raftgraph} command in a process of its own, which a test can kill and start again. */
final class CommandProcess implements AutoCloseable {
  private final Path logFile;
  private final ProcessBuilder builder;
  private Process process;

  /** Runs {@code arguments} on {@code cluster}. */
  CommandProcess(Path logFile, TestCluster cluster, String... arguments) throws IOException {
    this.logFile = logFile;
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    Collections.addAll(command, arguments);
    command.add("--address=" + String.join(",", cluster.getLauncher().getGrpcAddresses()));
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(S3Server.ENVIRONMENT);
    process = builder.start();
  }

  void killAndRestart() throws IOException {
    assertThat(process.isAlive()).as(this::readOutput).isTrue();
    killProcess();
    process = builder.start();
  }

  /** Waits until a JSON report of the command has reached {@code time}. */
  void awaitCompleteTime(Instant time) {
    await("the complete_time in " + logFile)
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              assertThat(process.isAlive()).as(this::readOutput).isTrue();
              return Pattern.compile("\"complete_time\":\"(.*?)\"")
                  .matcher(readOutput())
                  .results()
                  .anyMatch(match -> Instant.parse(match.group(1)).isAfter(time));
            });
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int awaitExit() {
    await("the exit").atMost(TestCluster.TIMEOUT).until(() -> !process.isAlive());
    return process.exitValue();
  }

  String readOutput() {
    try {
      return Files.readString(logFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    killProcess();
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }
}
