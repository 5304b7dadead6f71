package io.raftgraph.server.security;

import java.time.Duration;
import java.util.function.LongSupplier;

/** The period in which a node may rely on its cached credentials. Thread-safe. */
public final class CredentialLease {
  /** Above the interval of the confirmations. */
  static final long MAX_RECENT_AGE_NS = Duration.ofSeconds(3).toNanos();

  private final long timeoutNs;
  private final LongSupplier clockNs;
  private volatile long expiryNs;

  /** Creates an expired lease. {@code clockNs} is monotonic. */
  public CredentialLease(Duration timeout, LongSupplier clockNs) {
    this.clockNs = clockNs;
    timeoutNs = timeout.toNanos();
    expiryNs = getNowNs();
  }

  long getNowNs() {
    return clockNs.getAsLong();
  }

  boolean isValid() {
    return getNowNs() - expiryNs < 0;
  }

  /** Returns whether a confirmation at {@code timeNs} would still hold. */
  boolean isWithinTimeout(long timeNs) {
    return getNowNs() - timeNs < timeoutNs;
  }

  /** Returns whether the cache has each token whose creation has returned. */
  boolean isRecent() {
    return getAgeNs() < Math.min(timeoutNs, MAX_RECENT_AGE_NS);
  }

  boolean needsRenewal() {
    return getAgeNs() > Math.min(timeoutNs, MAX_RECENT_AGE_NS) / 2;
  }

  private long getAgeNs() {
    return getNowNs() - expiryNs + timeoutNs;
  }

  /** {@code confirmedAtNs} is a {@link #getNowNs} before the cache was found to be current. */
  synchronized void renewLease(long confirmedAtNs) {
    if (confirmedAtNs + timeoutNs - expiryNs > 0) {
      expiryNs = confirmedAtNs + timeoutNs;
    }
  }
}
