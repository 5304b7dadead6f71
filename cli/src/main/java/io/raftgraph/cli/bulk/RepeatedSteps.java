package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Repeats the steps of a command that follows, each on its own thread, through transient failures.
 */
final class RepeatedSteps implements AutoCloseable {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final OutputOptions output;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 0).daemon().factory());
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  RepeatedSteps(OutputOptions output) {
    this.output = output;
  }

  TaskRunner getTasks() {
    return new TaskRunner(executor);
  }

  /** Starts {@code step} once per {@code interval}, and again at once if it returns true. */
  void repeatWhileBehind(String activity, Duration interval, BooleanSupplier step) {
    executor.execute(
        () -> {
          try {
            runSteps(activity, interval.toNanos(), step);
          } catch (InterruptedException | RuntimeException | Error e) {
            completion.completeExceptionally(e);
          }
        });
  }

  void repeatStep(String activity, Duration interval, Runnable step) {
    repeatWhileBehind(
        activity,
        interval,
        () -> {
          step.run();
          return false;
        });
  }

  /** Blocks until {@code step} has succeeded once, while its nodes are unavailable. */
  <T> T retryStep(String activity, Supplier<T> step) throws InterruptedException {
    for (long nextWarningNs = System.nanoTime(); ; TimeUnit.NANOSECONDS.sleep(RETRY_DELAY_NS)) {
      try {
        return step.get();
      } catch (RaftGraphException e) {
        if (!isTransient(e.getCode())) {
          throw e;
        }
        nextWarningNs = printRetryWarning(activity, e, nextWarningNs);
      }
    }
  }

  /** Prints unless {@code dueNs} is in the future, and returns when the next warning is due. */
  private long printRetryWarning(String activity, RuntimeException failure, long dueNs) {
    if (System.nanoTime() - dueNs < 0 || completion.isDone()) {
      return dueNs;
    }
    printWarning(activity + " failed, and is retried: " + failure.getMessage());
    return System.nanoTime() + WARNING_INTERVAL_NS;
  }

  private void runSteps(String activity, long intervalNs, BooleanSupplier step)
      throws InterruptedException {
    long nextWarningNs = System.nanoTime();
    while (!completion.isDone()) {
      long nextStartNs = System.nanoTime() + intervalNs;
      try {
        if (step.getAsBoolean()) {
          continue;
        }
      } catch (RaftGraphException | UncheckedIOException e) {
        if (e instanceof RaftGraphException refusal && !isTransient(refusal.getCode())) {
          throw e;
        }
        nextWarningNs = printRetryWarning(activity, e, nextWarningNs);
        nextStartNs = System.nanoTime() + RETRY_DELAY_NS;
      }
      TimeUnit.NANOSECONDS.sleep(nextStartNs - System.nanoTime());
    }
  }

  /** One replica may lack a part of the log that another has. */
  private static boolean isTransient(ErrorCode code) {
    return Errors.isTransient(code)
        || code == ErrorCode.TOKEN_EXPIRED
        || code == ErrorCode.TOKEN_HISTORY_MISMATCH;
  }

  void printWarning(String message) {
    output.getErrorWriter().println("warning: " + message);
    output.getErrorWriter().flush();
  }

  /** Prints the lag behind {@code completeTimeMs}, which is 0 until a restore is possible. */
  void printLag(long completeTimeMs) {
    long lagMs = System.currentTimeMillis() - completeTimeMs;
    String time = Instant.ofEpochMilli(completeTimeMs).toString();
    try {
      output.printFields(
          completeTimeMs == 0
              ? Map.of("restorable", false)
              : new TreeMap<>(Map.of("restorable", true, "complete_time", time, "lag_ms", lagMs)),
          () ->
              completeTimeMs == 0
                  ? "Copying the first snapshots."
                  : "Complete until %s; the lag is %,d ms.".formatted(time, lagMs));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.getWriter().flush();
  }

  void finishSteps() {
    completion.complete(true);
  }

  /** Returns after {@link #finishSteps}, or throws the first failure that is not transient. */
  void awaitCompletion() throws InterruptedException {
    try {
      completion.get();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  @Override
  public void close() {
    finishSteps();
    executor.shutdownNow();
    executor.close();
  }
}
