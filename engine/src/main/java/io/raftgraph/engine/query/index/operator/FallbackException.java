package io.raftgraph.engine.query.index.operator;

/** Ends the planning or the run of a read on the index, so that the shards answer it. */
public final class FallbackException extends RuntimeException {
  private final FallbackReason reason;

  public FallbackException(FallbackReason reason) {
    super(reason.name(), null, false, false);
    this.reason = reason;
  }

  public static void requireCovered(boolean isCovered) {
    if (!isCovered) {
      throw new FallbackException(FallbackReason.UNCOVERED);
    }
  }

  public FallbackReason getReason() {
    return reason;
  }
}
