package io.raftgraph.server.security;

import java.time.Duration;

/** The period in which a node may rely on its cached credentials. Thread-safe. */
public final class CredentialLease {
  private final long timeoutNs;
  private volatile long expiryNs = System.nanoTime();

  public CredentialLease(Duration timeout) {
    timeoutNs = timeout.toNanos();
  }

  boolean isValid() {
    return System.nanoTime() - expiryNs < 0;
  }

  boolean needsRenewal() {
    return expiryNs - System.nanoTime() < timeoutNs / 2;
  }

  /**
   * {@code confirmedAtNs} is a {@link System#nanoTime} before the cache was found to be current.
   */
  synchronized void renewLease(long confirmedAtNs) {
    if (confirmedAtNs + timeoutNs - expiryNs > 0) {
      expiryNs = confirmedAtNs + timeoutNs;
    }
  }
}
