package io.raftgraph.engine.query.barrier;

import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.engine.shard.ReplicaView;
import org.jspecify.annotations.Nullable;

/** A consistent read that waits at the {@link ReadBarrier} of this node. */
public abstract class PendingRead {
  /** As {@link #wholeShard}: the read names its vertices. */
  static final int NO_SHARD = -1;

  final long[] vertexHashes;

  /** The shard of which the read's only item may access any vertex, or {@link #NO_SHARD}. */
  final int wholeShard;

  /** The first round of {@link BarrierProbes} that is known to follow the start of the request. */
  final long round;

  long arrivalNs;
  long deadlineNs;

  /** By item: the view that has passed the barrier, or null if this node declines the item. */
  public final @Nullable ReplicaView[] views;

  /** The number of items that {@link ReadBarrier} has decided. */
  public int decidedCount;

  /**
   * By item: the term that its leader claims instead of waiting, or 0. Null if the coordinator
   * accepts no claim; see {@link LeaderClaims}.
   */
  public long @Nullable [] claimedTerms;

  /** The first target of the next item, which it keeps so that later writes cannot starve it. */
  @Nullable LogReport target;

  long targetTimeNs;

  public PendingRead(long[] vertexHashes, long round) {
    this(vertexHashes, NO_SHARD, round);
  }

  public PendingRead(int wholeShard, long round) {
    this(new long[1], wholeShard, round);
  }

  private PendingRead(long[] vertexHashes, int wholeShard, long round) {
    this.vertexHashes = vertexHashes;
    this.wholeShard = wholeShard;
    this.round = round;
    this.views = new ReplicaView[vertexHashes.length];
  }

  /** Called once, when all items are decided or the timeout has passed. */
  protected abstract void onWaitEnded();
}
