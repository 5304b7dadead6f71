package io.raftgraph.engine.shard;

import io.raftgraph.protocol.v1.RepairProgress;
import io.raftgraph.storage.segment.LogEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations that change a replica outside Raft. Only {@link ReplicaListener#onRepairRequired}
 * provides them.
 */
public final class RepairTarget {
  private final Replica replica;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  RepairTarget(Replica replica, Replicas replicas, Checkpointer checkpointer) {
    this.replica = replica;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
  }

  public Replica getReplica() {
    return replica;
  }

  public void setProgress(@Nullable RepairProgress progress) {
    replica.setRepairProgress(progress);
  }

  /**
   * Abandons a checkpoint in progress and then runs {@code onStopped}. None starts during a repair.
   */
  public void cancelCheckpoint(Runnable onStopped) {
    checkpointer.cancel(onStopped);
  }

  /** Applies the next committed entry, which a repair copied, and appends it to the segments. */
  public void applyCopiedEntry(LogEntry entry) {
    replica.applyEntry(ReplicaRaftHost.toEntry(entry));
  }

  /** Like {@link #applyCopiedEntry}, for entries that a background thread has decoded. */
  public void applyCopiedRange(PreparedRange range) {
    if (replica.isClosed()) {
      return;
    }
    replica.getLog().appendRecords(range.records());
    Consumer<PreparedRange.Run> onRunApplied =
        run ->
            replicas.notifyListeners(
                listener -> listener.onEntriesCopied(replica, () -> range.decodeEntries(run)));
    if (replica.runOrQuarantine(() -> replica.getAppliedState().applyRange(range, onRunApplied))) {
      replica.releaseAppliedWaiters();
    }
  }

  /** Replaces the applied state. The segments must end at the index of {@code replacement}. */
  public void replaceState(AppliedState replacement) {
    replica.replaceState(replacement);
  }

  /** Ends a repair: records the applied index in the WAL, and resumes the Raft log after it. */
  public void installRepairedPrefix() {
    replica.installAppliedPrefix();
  }
}
