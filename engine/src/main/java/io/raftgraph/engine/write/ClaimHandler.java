package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.protocol.wire.WireReader;
import java.util.concurrent.TimeUnit;

/**
 * Answers the {@link RequestIdClaims} that reach the leaders of one loop, before they are logged. A
 * claim joins its shard's next entry, so under load it causes no commit.
 */
final class ClaimHandler {
  /** Request: a {@link RequestIdentity}. Reply: whether another body has claimed its key. */
  static final MessageType CLAIM_ID = new MessageType(52);

  /** Bounds the claims that a change of leader loses. */
  private static final long MAX_LOG_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EngineLoop loop;
  private final Replicas replicas;
  private final WriteAdmission admission;

  /** By shard: the last index when unlogged claims were last seen. */
  private final long[] observedIndexes;

  private boolean isLoggingScheduled;

  ClaimHandler(EngineLoop loop, Replicas replicas, WriteAdmission admission) {
    this.loop = loop;
    this.replicas = replicas;
    this.admission = admission;
    observedIndexes = new long[loop.getTopology().getShardCount()];
  }

  void handleCall(Replica leader, Caller caller, WireReader request) {
    admission.checkOutcomeCapacity(leader);
    RequestIdentity identity = RequestIdentity.decode(request);
    boolean isReused = leader.getEvaluator().claimKey(identity) != identity.bodyHash();
    caller.reply().writeBoolean(isReused);
    scheduleLogging();
  }

  private void scheduleLogging() {
    if (!isLoggingScheduled) {
      isLoggingScheduled = true;
      loop.schedule(MAX_LOG_DELAY_NS / 2, this::logOverdueClaims);
    }
  }

  /**
   * Opens an entry in each shard that has had unlogged claims, and no entry, since the last call.
   */
  private void logOverdueClaims() {
    isLoggingScheduled = false;
    for (Replica replica : replicas.getAll()) {
      if (replica.isLeader() && replica.getEvaluator().hasUnloggedClaims()) {
        long index = replica.getLastEvaluatedIndex();
        if (index == observedIndexes[replica.getShard()] && replica.isWritable()) {
          replica.getEvaluator().openEntry();
        } else {
          observedIndexes[replica.getShard()] = index;
          scheduleLogging();
        }
      }
    }
  }
}
