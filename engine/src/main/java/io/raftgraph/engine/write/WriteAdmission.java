package io.raftgraph.engine.write;

import io.raftgraph.engine.lifecycle.Deletions;
import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.MutationSummary;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.BitSet;

/** Decides whether a shard's leader evaluates a request that has no outcome yet. */
final class WriteAdmission {

  private final ClusterCapacity capacity;
  private final Deletions deletions;

  private final long maxOutcomeBytes;
  private final long maxUncommittedBytes;
  private final long maxOutboxBytes;

  WriteAdmission(Settings settings, ClusterCapacity capacity, Deletions deletions) {
    this.deletions = deletions;
    this.capacity = capacity;

    maxOutcomeBytes = settings.get(Writes.DEDUPLICATION_MEMORY);
    maxUncommittedBytes = settings.get(Writes.UNCOMMITTED_SIZE);
    maxOutboxBytes = settings.get(Writes.OUTBOX_SIZE);
  }

  void checkCapacity(Replica leader, MirrorSender sender, MutationSummary summary) {
    if (summary.hasPut() && capacity.hasFullNode()) {
      checkStorage(leader.getShard());
      summary.targetShards().stream().forEach(this::checkStorage);
    }
    checkOutcomeCapacity(leader);
    if (summary.hasDeletion() && !deletions.hasCapacity(leader, summary.deletionVertices())) {
      throw createOverloadError(leader, "the queue of delete_vertex and delete_edges is full");
    }
    checkOutbox(leader, sender, summary.targetShards(), maxOutboxBytes);
  }

  void checkOutcomeCapacity(Replica leader) {
    if (leader.getEvaluator().getPendingBytes() >= maxUncommittedBytes) {
      throw createOverloadError(leader, "uncommitted entries exceed write.uncommitted.size");
    }
    if (leader.getState().getOutcomeBytes() >= maxOutcomeBytes) {
      throw createOverloadError(leader, "remembered requests exceed write.deduplication.memory");
    }
  }

  private void checkStorage(int shard) {
    ErrorDetail error = capacity.findFullError(shard);
    if (error != null) {
      throw new RaftGraphException(error);
    }
  }

  /** A target within its equal share is always admitted, so a failed shard blocks no other. */
  static void checkOutbox(
      Replica leader, MirrorSender sender, BitSet targetShards, long maxOutboxBytes) {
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
