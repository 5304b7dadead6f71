package io.raftgraph.engine.runtime;

/**
 * Lets the consecutive leader reads of one client request share a quorum round of the traversal
 * index. Each then sees every write that was saved before the request arrived, and the index's
 * state only advances. A read elsewhere may see a later write, so it ends the sharing. Owned by one
 * loop.
 */
public final class SharedRound {
  private long round;
  private boolean hasEnded;

  /** Returns 0 if the next read must request a round. */
  public long getRound() {
    return round;
  }

  /** The probes of {@code newRound} must be sent after the request's arrival. */
  public void setRound(long newRound) {
    round = hasEnded ? 0 : newRound;
  }

  /** Must precede each read of {@code context} that this node's index does not answer alone. */
  public static void endSharing(RequestContext context) {
    SharedRound shared = context.getSharedRound();
    if (shared != null) {
      shared.hasEnded = true;
      shared.round = 0;
    }
  }
}
