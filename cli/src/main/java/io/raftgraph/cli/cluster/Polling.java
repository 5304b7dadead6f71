package io.raftgraph.cli.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs > timeout.toNanos() || Thread.currentThread().isInterrupted()) {
        return false;
      }
      // A long wait means a busy machine, which frequent polls would slow further.
      LockSupport.parkNanos(Math.max(INTERVAL.toNanos(), elapsedNs / 20));
    }
    return true;
  }
}
