package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.MergeSearch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The {@link MergeLock}s of one leader. They are only in its memory, and a rejection undoes no
 * action. Losing a lock is safe, because its holder's write then fails.
 */
final class MergeLocks {
  /** After this time, a holder that may have crashed no longer blocks others. */
  private static final long LEASE_MS = 5000;

  /** More than one transaction can hold. */
  private static final int MAX_LOCK_COUNT = 1 << 14;

  private record Lease(long holder, long endMs) {}

  /** By name, oldest first. */
  private LinkedHashMap<Long, Lease> leases = new LinkedHashMap<>();

  /** The leases that the current request has released. */
  private Map<Long, Lease> releasedLeases = new HashMap<>();

  /** The commit ids of the late merges in the current request, by pattern. */
  private Map<Long, Long> lateCommitIds = new LinkedHashMap<>();

  /** No lease of an earlier leader lasts beyond this time. */
  private final long lostLeasesEndMs;

  /** {@code loggedTimeMs} is that of the last entry of the earlier leaders. */
  MergeLocks(long loggedTimeMs) {
    lostLeasesEndMs = loggedTimeMs == 0 ? 0 : loggedTimeMs + LEASE_MS;
  }

  void addLateMerge(MergeSearch search) {
    lateCommitIds.put(search.getPattern(), search.getCommitId());
  }

  /** Logs the current request's {@link LateMerges}, once it has succeeded. */
  void logLateMerges(ShardState state, Evaluator evaluator) {
    if (!lateCommitIds.isEmpty() && state.getFeatureLevel() >= CypherConditions.FEATURE_LEVEL) {
      evaluator.setSystemValue(LateMerges.KEY, state.getLateMerges().addPending(lateCommitIds));
    }
  }

  /** Ends a request. If it will be repeated, it holds the locks that it has released again. */
  void endRequest(boolean isRepeated) {
    if (isRepeated) {
      leases.putAll(releasedLeases);
    }
    if (!releasedLeases.isEmpty() || !lateCommitIds.isEmpty()) {
      releasedLeases = new HashMap<>();
      lateCommitIds = new LinkedHashMap<>();
    }
  }

  /** A later end results from a clock error, after which logged time was reset. */
  private boolean mayHaveLostLease(long nowMs) {
    return nowMs < lostLeasesEndMs && lostLeasesEndMs - nowMs <= LEASE_MS;
  }

  /**
   * @throws RejectedException if the caller must roll back the request
   */
  void applyAction(MergeLock lock, long nowMs) {
    if (lock.getAction() == MergeLock.Action.NONE) {
      return;
    }
    Lease lease = leases.get(lock.getName());
    boolean isOwn = lease != null && lease.holder() == lock.getHolder();
    boolean isHeldByOther = lease != null && !isOwn && nowMs < lease.endMs();
    boolean isRefused =
        switch (lock.getAction()) {
          case ACQUIRE -> isHeldByOther;
          // Of two holders that break each other's locks, the higher one goes on.
          case BREAK -> isHeldByOther && lease != null && lease.holder() > lock.getHolder();
          case RELEASE, UNRECOGNIZED -> !isOwn;
          case PROBE -> isHeldByOther || mayHaveLostLease(nowMs);
          case ABANDON, NONE -> false;
        };
    if (isRefused) {
      throw new RejectedException(Rejection.LOCK_NOT_HELD);
    }
    if (lock.getAction() == MergeLock.Action.PROBE) {
      return;
    }
    if (lease != null && lock.getAction() == MergeLock.Action.RELEASE) {
      releasedLeases.put(lock.getName(), lease);
    }
    if (isOwn || lock.getAction() != MergeLock.Action.ABANDON) {
      leases.remove(lock.getName());
    }
    if (lock.getAction() == MergeLock.Action.ACQUIRE) {
      leases.put(lock.getName(), new Lease(lock.getHolder(), nowMs + LEASE_MS));
      if (leases.size() > MAX_LOCK_COUNT) {
        leases.pollFirstEntry();
      }
    } else if (leases.isEmpty()) {
      // The map would keep the capacity of its largest transaction.
      leases = new LinkedHashMap<>();
    }
  }
}
