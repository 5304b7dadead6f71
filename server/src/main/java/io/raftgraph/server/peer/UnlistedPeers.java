package io.raftgraph.server.peer;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the peers whose ids this node's map lacks. That map may be old, so the metadata group
 * is asked. While it does not answer, a shard may need such a peer for its majority, and the peer
 * is admitted until a later read denies it. Thread-safe.
 */
final class UnlistedPeers {
  enum Verdict {
    ADMITTED,
    DENIED,
    /** No recent read has ended. The peer dials again. */
    PENDING
  }

  private static final long READ_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RESULT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);

  private final Supplier<CompletableFuture<Set<Integer>>> memberReader;
  private final IntConsumer onDenied;
  private final LongSupplier clockNs;
  private final Set<Integer> admittedIds = new HashSet<>();

  /** The result of the last read; null if it has failed. */
  private @Nullable Set<Integer> memberIds;

  private long readEndNs;
  private boolean isReading;

  /**
   * @param memberReader reads the ids of the cluster's nodes linearizably
   * @param onDenied gets each admitted id that a later read lacks. It is called without a lock
   */
  UnlistedPeers(
      Supplier<CompletableFuture<Set<Integer>>> memberReader,
      IntConsumer onDenied,
      LongSupplier clockNs) {
    this.memberReader = memberReader;
    this.onDenied = onDenied;
    this.clockNs = clockNs;
    readEndNs = clockNs.getAsLong() - RESULT_LIFETIME_NS;
  }

  Verdict decideAdmission(int nodeId) {
    readMembersIfDue();
    synchronized (this) {
      if (clockNs.getAsLong() - readEndNs >= RESULT_LIFETIME_NS) {
        return Verdict.PENDING;
      }
      if (memberIds != null && !memberIds.contains(nodeId)) {
        return Verdict.DENIED;
      }
      admittedIds.add(nodeId);
      return Verdict.ADMITTED;
    }
  }

  /** Forgets the peers that this node's map now lists. */
  synchronized void removeListedPeers(Set<Integer> listedIds) {
    admittedIds.removeAll(listedIds);
  }

  /** Must be called periodically. */
  void checkAdmittedPeers() {
    synchronized (this) {
      if (admittedIds.isEmpty()) {
        return;
      }
    }
    readMembersIfDue();
  }

  private void readMembersIfDue() {
    synchronized (this) {
      if (isReading || clockNs.getAsLong() - readEndNs < READ_INTERVAL_NS) {
        return;
      }
      isReading = true;
    }
    memberReader.get().whenComplete((ids, _) -> recordRead(ids).forEach(onDenied::accept));
  }

  /** Returns the admitted ids that {@code ids} lacks. */
  private synchronized Set<Integer> recordRead(@Nullable Set<Integer> ids) {
    isReading = false;
    readEndNs = clockNs.getAsLong();
    memberIds = ids;
    Set<Integer> deniedIds = new HashSet<>(admittedIds);
    deniedIds.removeIf(nodeId -> ids == null || ids.contains(nodeId));
    admittedIds.removeAll(deniedIds);
    return deniedIds;
  }
}
