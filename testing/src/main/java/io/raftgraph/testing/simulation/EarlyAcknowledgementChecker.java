package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.history.Operation;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Checks that a shard which lacks an acknowledged edge change has its source in the set that a
 * delete must flush. A delete that relies on this rarely meets an unreachable source in a run.
 */
final class EarlyAcknowledgementChecker {
  private final int shardCount;
  private final IntPredicate hasOneHistory;

  // By target shard, and then by source shard.
  private final long[][] acknowledgedVersions;
  private final long[][] savedVersions;
  private final BitSet[] earlySources;

  EarlyAcknowledgementChecker(int shardCount, IntPredicate hasOneHistory) {
    this.shardCount = shardCount;
    this.hasOneHistory = hasOneHistory;
    acknowledgedVersions = new long[shardCount][shardCount];
    savedVersions = new long[shardCount][shardCount];
    earlySources = new BitSet[shardCount];
    Arrays.setAll(earlySources, _ -> new BitSet());
  }

  void checkOperation(Operation operation) {
    if (!(operation.request() instanceof WriteRequest request
        && operation.result() instanceof WriteResponse response)) {
      return;
    }
    for (int index = 0; index < request.getMutationsCount(); index++) {
      Mutation mutation = request.getMutations(index);
      if (mutation.hasPutEdge() || mutation.hasDeleteEdge()) {
        VertexId target =
            mutation.hasPutEdge()
                ? mutation.getPutEdge().getTarget()
                : mutation.getDeleteEdge().getTarget();
        int targetShard = ShardRouting.getShard(target, shardCount);
        int sourceShard = response.getResults(index).getShard();
        acknowledgedVersions[targetShard][sourceShard] =
            Math.max(
                acknowledgedVersions[targetShard][sourceShard],
                response.getResults(index).getVersion());
        checkPair(targetShard, sourceShard);
      }
    }
  }

  /** Checks the state of {@code replica}, which is the first to have applied an entry. */
  void checkCommit(Replica replica) {
    if (replica.isMetadataGroup()) {
      return;
    }
    int targetShard = replica.getShard();
    SystemValue sources =
        replica.getState().getSystemValue(SystemKeys.EARLY_ACKNOWLEDGEMENT_SOURCES);
    earlySources[targetShard] = sources == null ? new BitSet() : BitSet.valueOf(sources.bytes());
    for (int sourceShard = 0; sourceShard < shardCount; sourceShard++) {
      MirrorLink link = replica.getState().findLink(sourceShard);
      savedVersions[targetShard][sourceShard] = link == null ? 0 : link.getReceivedVersion();
      checkPair(targetShard, sourceShard);
    }
  }

  private void checkPair(int targetShard, int sourceShard) {
    if (targetShard != sourceShard
        && savedVersions[targetShard][sourceShard] < acknowledgedVersions[targetShard][sourceShard]
        && !earlySources[targetShard].get(sourceShard)
        && hasOneHistory.test(targetShard)
        && hasOneHistory.test(sourceShard)) {
      throw new PromiseViolation(
          "P8",
          "shard",
          targetShard,
          "has neither a notice nor the acknowledged version",
          acknowledgedVersions[targetShard][sourceShard],
          "of shard",
          sourceShard);
    }
  }
}
