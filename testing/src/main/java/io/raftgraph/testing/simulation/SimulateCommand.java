package io.raftgraph.testing.simulation;

import com.google.common.base.Throwables;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = ScaleCommand.class,
    description = "Runs clusters under simulated faults. The same seed always gives the same run.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  enum LogLevel {
    OFF,
    INFO,
    DEBUG
  }

  @Option(names = "--seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  long seedCount = 1;

  @Option(names = "--focus", description = "The kind of runs: ${COMPLETION-CANDIDATES}.")
  Focus focus = Focus.MIXED;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "The number of failed seeds that ends the run.")
  int maxFailureCount = 10;

  @Option(names = "--log", description = "INFO shows faults and role changes, DEBUG also requests.")
  LogLevel logLevel = LogLevel.OFF;

  @Option(names = "--coverage", description = "Prints how often each fault and path was reached.")
  boolean printsCoverage;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
      System.err.println("--count, --threads and --max-failures must be at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    System.setProperty("raftgraph.log.level", logLevel.name());
    SeedRunner runner = new SeedRunner(focus, this::printFailure);
    runner.runSeeds(firstSeed, seedCount, threadCount, maxFailureCount);
    if (printsCoverage) {
      runner.getCoverage().forEach((name, count) -> System.out.printf("%,16d %s%n", count, name));
    }
    SortedMap<Long, Throwable> failures = runner.getFailures();

    System.out.printf(
        "%d of %d seeds failed%n", failures.size(), runner.getCoverage().get("simulator.seeds"));
    return failures.isEmpty() ? 0 : 1;
  }

  private void printFailure(long seed, Throwable failure) {
    System.out.printf(
        "seed %d: %s%n",
        seed, seedCount == 1 ? Throwables.getStackTraceAsString(failure) : failure.getMessage());
  }
}
