package io.raftgraph.engine.index.coverage;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Orders the reads and probes of a node. Every probe gets a higher round than all before it, so a
 * report counts for a read if its round is at least the {@link #getNextRound} of the read's
 * arrival. That depends on no clock.
 *
 * <p>Rounds also follow the monotonic clock: a probe is not sent before the time that equals its
 * round. So the time since a covered round bounds the lag. Thread-safe.
 */
public final class Rounds {
  private final AtomicLong lastRound = new AtomicLong();
  private final AtomicLong requestedRound = new AtomicLong();

  /** Returns the first round whose probes are sent after this call. */
  public long getNextRound() {
    return lastRound.get() + 1;
  }

  /** Returns the round of a probe that the caller sends next. */
  public long beginRound(long nowNs) {
    return lastRound.accumulateAndGet(nowNs, (last, now) -> Math.max(last + 1, now));
  }

  /** Returns the round that the latest probe to each voter should have reached. */
  public long getRequestedRound() {
    return requestedRound.get();
  }

  /** Returns whether {@code round} has raised {@link #getRequestedRound}. */
  public boolean raiseRequestedRound(long round) {
    return round > requestedRound.get()
        && requestedRound.getAndAccumulate(round, Math::max) < round;
  }
}
