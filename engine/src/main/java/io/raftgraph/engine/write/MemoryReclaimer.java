package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.storage.SnapshotId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Requests checkpoints of one loop's largest deltas, one at a time. Checkpoints otherwise follow
 * the log's growth, so a node that refuses puts for lack of memory would never accept them again.
 */
final class MemoryReclaimer {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private final EngineLoop loop;
  private @Nullable Replica awaitedReplica;
  private @Nullable SnapshotId previousSnapshot;
  private long deadlineNs;
  private boolean isLocalCheckpoint;

  MemoryReclaimer(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    LeaderCalls.register(
        replicas,
        MessageType.RECLAIM_MEMORY,
        (leader, caller, _) -> {
          leader.requestCheckpoint();
          LeaderCalls.awaitCommit(leader, caller, caller::reply);
        });
  }

  /** Returns the native memory that a checkpoint of {@code replica} would free. */
  static long getDeltaBytes(Replica replica) {
    GraphStore graph = replica.getState().getGraph();
    return graph.getMemoryBytes() - graph.getSnapshotBytes();
  }

  /** Does nothing while the previous request is in progress. {@code replicas} must not be empty. */
  void requestCheckpoint(List<Replica> replicas) {
    if (awaitedReplica != null
        && awaitedReplica.getRaft().isSuspendedForCapacity() == isLocalCheckpoint
        && Objects.equals(awaitedReplica.getAppliedState().getSnapshotId(), previousSnapshot)
        && loop.getNowNs() < deadlineNs) {
      return;
    }
    awaitedReplica =
        Collections.max(replicas, Comparator.comparingLong(MemoryReclaimer::getDeltaBytes));
    previousSnapshot = awaitedReplica.getAppliedState().getSnapshotId();
    deadlineNs = loop.getNowNs() + TIMEOUT_NS;
    isLocalCheckpoint = awaitedReplica.getRaft().isSuspendedForCapacity();
    if (isLocalCheckpoint) {
      checkpointLocally(awaitedReplica);
      return;
    }
    loop.getCalls()
        .callLeader(
            awaitedReplica.getShard(),
            MessageType.RECLAIM_MEMORY,
            deadlineNs,
            ShardCall.of(_ -> {}, _ -> {}, _ -> {}));
  }

  /** A suspended replica receives no checkpoint marker from its leader. */
  private void checkpointLocally(Replica replica) {
    if (replica.getRaft().isRepairing()) {
      awaitedReplica = null;
    } else if (replica.getAppliedIndex() > replica.getAppliedState().getSnapshotId().index()) {
      replica.requestLocalCheckpoint();
    }
  }
}
