package io.raftgraph.engine.write;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.retention.ClusterDisks;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.BitSet;

/** Decides whether a shard's leader evaluates a request that has no outcome yet. */
final class WriteAdmission {
  private static final long MAX_DELETION_BYTES = 4 << 20;

  private final ClusterClock clock;
  private final MemoryLimit memoryLimit;
  private final ClusterDisks disks;
  private final long windowMs;
  private final long maxOutcomeBytes;
  private final long maxUncommittedBytes;
  private final long maxOutboxBytes;

  WriteAdmission(EngineLoop loop) {
    Settings settings = loop.getSettings();
    clock = loop.getServices().get(ClusterClock.class);
    memoryLimit = MemoryLimit.install(loop);
    disks = loop.getServices().get(ClusterDisks.class);
    windowMs = settings.get(Writes.DEDUPLICATION_WINDOW).toMillis();
    maxOutcomeBytes = settings.get(Writes.DEDUPLICATION_MEMORY);
    maxUncommittedBytes = settings.get(Writes.UNCOMMITTED_SIZE);
    maxOutboxBytes = settings.get(Writes.OUTBOX_SIZE);
  }

  /** Refuses a retry whose first attempt's outcome may have expired. */
  void checkRetryAge(ShardState state, long firstAttemptTimeMs) {
    if (firstAttemptTimeMs
        <= Math.max(clock.getTimeMs() - windowMs, state.getOutcomesExpiredThroughMs())) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "first_attempt_time_ms is older than write.deduplication.window, so this attempt was"
              + " refused; read the data to learn whether an earlier attempt was applied");
    }
  }

  void checkCapacity(Replica leader, MirrorSender sender, MutationSummary summary) {
    if (leader.getEvaluator().getPendingBytes() >= maxUncommittedBytes) {
      throw createOverloadError(leader, "uncommitted entries exceed write.uncommitted.size");
    }
    if (leader.getState().getOutcomeBytes() >= maxOutcomeBytes) {
      throw createOverloadError(leader, "remembered requests exceed write.deduplication.memory");
    }
    if (summary.hasDeletion() && leader.getEvaluator().getDeletionBytes() >= MAX_DELETION_BYTES) {
      throw createOverloadError(leader, "the queue of delete_vertex and delete_edges is full");
    }
    if (summary.hasPut()) {
      checkStorage(leader, summary.targetShards());
      checkOutbox(leader, sender, summary.targetShards());
    }
  }

  private void checkDisks(int shard) {
    int fullNodeId = disks.findFullNode(shard);
    if (fullNodeId != Topology.NO_NODE) {
      throw new RaftGraphException(
          ErrorCode.STORAGE_FULL,
          "node %d, a replica of shard %d, has less free disk space than disk.reserve; free space or lower the retention, then retry"
              .formatted(fullNodeId, shard));
    }
  }

  private void checkStorage(Replica leader, BitSet targetShards) {
    if (disks.hasFullNode()) {
      checkDisks(leader.getShard());
      targetShards.stream().forEach(this::checkDisks);
    }
    if (memoryLimit.isExceeded()) {
      throw new RaftGraphException(
          ErrorCode.STORAGE_FULL,
          "the leader of shard %d has reached memory.limit; add memory or nodes, then retry"
              .formatted(leader.getShard()));
    }
  }

  /** A target within its equal share is always admitted, so a failed shard blocks no other. */
  private void checkOutbox(Replica leader, MirrorSender sender, BitSet targetShards) {
    if (sender.getBacklogBytes() < maxOutboxBytes) {
      return;
    }
    for (int target : targetShards.stream().toArray()) {
      if (sender.getBacklogBytes(target) > maxOutboxBytes / leader.getState().getShardCount()) {
        throw createOverloadError(
            leader, "edges that shard " + target + " has not saved exceed write.outbox.size");
      }
    }
  }

  private static RaftGraphException createOverloadError(Replica leader, String reason) {
    return new RaftGraphException(
        ErrorCode.OVERLOADED,
        "shard " + leader.getShard() + ": " + reason + "; retry with backoff");
  }
}
