package io.raftgraph.engine.runtime;

/**
 * Lets the consecutive leader reads of one client request share a quorum round of the traversal
 * index. Each then sees every write that was saved before the request arrived, but may miss a later
 * one that an earlier read saw on a shard. Owned by one loop.
 */
public final class SharedRound {
  private long round;

  /** Returns 0 until a read has requested a round. */
  public long getRound() {
    return round;
  }

  /** The probes of {@code newRound} must be sent after the request's arrival. */
  public void setRound(long newRound) {
    round = newRound;
  }
}
