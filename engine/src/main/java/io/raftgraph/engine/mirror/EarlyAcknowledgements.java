package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tracks, during one term of leadership, the target shards whose in halves a write with {@code
 * wait_for: SOURCE} need not wait for.
 *
 * <p>A delete of in edges skips a source shard that does not answer, because that shard's
 * undelivered edges are normally unacknowledged. So a source acknowledges an edge early only after
 * the target has committed a notice of that practice, and a target skips no source whose notice it
 * has logged ({@link EarlySources}). A rebuilt target may have lost its notice, so each leader
 * sends the notices again, and repeats them in each recovery plan.
 */
public final class EarlyAcknowledgements {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EngineLoop loop;
  private final int shard;
  private final int shardCount;
  private final long idleTimeoutNs;

  /** The targets whose notice is committed, in flight, or has just failed. */
  private final BitSet calledShards = new BitSet();

  private final BitSet notifiedShards = new BitSet();
  private long inUseUntilNs;

  /** The recovery plan in which {@link #notifiedShards} committed their notices. */
  private long planId;

  EarlyAcknowledgements(EngineLoop loop, int shard) {
    this.loop = loop;
    this.shard = shard;
    shardCount = loop.getTopology().getShardCount();
    idleTimeoutNs = loop.getSettings().get(Mirrors.SOURCE_WAIT_IDLE_TIMEOUT).toNanos();
    calledShards.set(shard);
    planId = loop.getTopology().getPlanId();
  }

  /**
   * Clears the {@code targetShards} that have committed this shard's notice. If any remains, sends
   * the notice to all shards that lack it.
   */
  public void removeNotifiedShards(BitSet targetShards) {
    inUseUntilNs = loop.getNowNs() + idleTimeoutNs;
    if (planId != loop.getTopology().getPlanId()) {
      planId = loop.getTopology().getPlanId();
      calledShards.andNot(notifiedShards);
      notifiedShards.clear();
    }
    targetShards.andNot(notifiedShards);
    if (targetShards.isEmpty()) {
      return;
    }
    for (int target = calledShards.nextClearBit(0);
        target < shardCount;
        target = calledShards.nextClearBit(target)) {
      sendNotice(target);
    }
  }

  /**
   * Stops acknowledging edges to {@code targetShard} early, unless a write has asked for that
   * lately. Returns whether it has stopped. A later write sends a new notice.
   */
  boolean withdrawNotice(int targetShard) {
    boolean isNoticeInFlight = calledShards.get(targetShard) && !notifiedShards.get(targetShard);
    if (isNoticeInFlight || loop.getNowNs() < inUseUntilNs) {
      return false;
    }
    calledShards.clear(targetShard);
    notifiedShards.clear(targetShard);
    return true;
  }

  private void sendNotice(int targetShard) {
    calledShards.set(targetShard);
    ShardCall call =
        ShardCall.of(
            request -> request.writeVarint(shard),
            _ -> notifiedShards.set(targetShard),
            _ -> loop.schedule(RETRY_DELAY_NS, () -> calledShards.clear(targetShard)));
    loop.getCalls()
        .callLeader(
            targetShard,
            MessageType.EARLY_ACKNOWLEDGEMENT_NOTICE,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            call);
  }
}
