package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests that precede one attempt of a commit with {@link Mutation.LockPattern}s. They change
 * no element.
 *
 * <ol>
 *   <li>Each lock is acquired in the shards that will decide its new edges.
 *   <li>Its checks are evaluated. In another shard, that breaks the lock of a concurrent holder.
 *   <li>The put of an edge releases the lock, and fails if that was lost.
 * </ol>
 *
 * Of two commits that each check the edge which the other puts, one finds that edge or has lost its
 * lock: otherwise each would have broken the other's lock before the other acquired it.
 *
 * <p>A commit that has lost a lock repeats these steps for its remaining edges. Its new vertices
 * may exist by then, so it also checks that no other merge has passed over their keys.
 */
final class LockRequests {
  private static final int TIMEOUT_MS = 3000;

  private record ShardLock(int shard, long name) {}

  private final NativeApi api;
  private final long holder;
  private final MergeSearches searches;

  // By shard.
  private final Map<Integer, WriteRequest.Builder> acquisitions = new TreeMap<>();
  private final Map<Integer, WriteRequest.Builder> remoteChecks = new TreeMap<>();
  private final Map<Integer, WriteRequest.Builder> releases = new TreeMap<>();

  private final List<Mutation.LockPattern> patterns = new ArrayList<>();
  private final Set<ShardLock> locks = new HashSet<>();
  private final Map<EdgeId, MergeLock> releasesByEdge = new HashMap<>();

  private LockRequests(NativeApi api, long holder, MergeSearches searches) {
    this.searches = searches;
    this.api = api;
    this.holder = holder | 1;
  }

  /** {@code holder} must be random. */
  LockRequests(NativeApi api, long holder, MergeSearches searches, List<Mutation> mutations) {
    this(api, holder, searches);
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.LockPattern lock
          && api.getFeatureLevel() >= CypherConditions.FEATURE_LEVEL) {
        addLock(lock, lock.newEdges());
      }
    }
  }

  /**
   * Returns the requests that lock the patterns of {@code remainingEdges} again, or null if one
   * cannot be checked. {@code newHolder} must be random, so that a late acquisition by an earlier
   * attempt does not count.
   */
  @Nullable LockRequests createRenewal(long newHolder, Set<EdgeId> remainingEdges) {
    LockRequests renewal = new LockRequests(api, newHolder, searches);
    for (Mutation.LockPattern lock : patterns) {
      List<Mutation.CheckEdge> edges =
          lock.newEdges().stream().filter(edge -> remainingEdges.contains(edge.id())).toList();
      if (edges.isEmpty()) {
        continue;
      }
      List<Mutation.CheckVertex> vertexChecks = lock.vertexChecks();
      if (vertexChecks == null) {
        return null;
      }
      renewal.addLock(lock, edges);
      vertexChecks.forEach(check -> renewal.addCheck(renewal.remoteChecks, check, null));
    }
    return renewal;
  }

  /**
   * Tests whether the lock {@code name} is free at the sources of {@code edges}, and returns the
   * first error. {@code holder} must be random.
   */
  static @Nullable ErrorDetail probeLock(
      NativeApi api, long holder, long name, Collection<EdgeId> edges) {
    if (api.getFeatureLevel() < CypherConditions.FEATURE_LEVEL) {
      return null;
    }
    LockRequests probe = new LockRequests(api, holder, new MergeSearches(0, List.of()));
    for (EdgeId edge : edges) {
      probe.addCheck(
          probe.acquisitions,
          new Mutation.CheckEdge(edge, new Mutation.ExpectedState(0, null)),
          probe.createAction(name, MergeLock.Action.PROBE));
    }
    return probe.acquireLocks();
  }

  /** Returns the first error, after which nothing is held. */
  @Nullable ErrorDetail acquireLocks() {
    ErrorDetail error = sendRequests(acquisitions);
    error = error != null ? error : sendRequests(remoteChecks);
    if (error == null) {
      return null;
    }
    releaseLocks();
    return error.getCode() == ErrorCode.OUTCOME_UNKNOWN
            || error.getCode() == ErrorCode.PARTIALLY_APPLIED
        ? Errors.createDetail(ErrorCode.UNAVAILABLE, "a shard has not granted the lock of a MERGE")
        : error;
  }

  /** Spares the next attempt the wait for the end of the leases. */
  void releaseLocks() {
    var _ = sendRequests(releases);
  }

  /** Returns the action for the put of {@code edge}, if it has one. */
  @Nullable MergeLock findRelease(EdgeId edge) {
    return releasesByEdge.get(edge);
  }

  private void addLock(Mutation.LockPattern lock, List<Mutation.CheckEdge> newEdges) {
    patterns.add(lock);
    for (Mutation.CheckEdge edge : newEdges) {
      int shard = getShard(edge);
      if (locks.add(new ShardLock(shard, lock.name()))) {
        addCheck(acquisitions, edge, createAction(lock.name(), MergeLock.Action.ACQUIRE));
        releasesByEdge.put(edge.id(), createAction(lock.name(), MergeLock.Action.RELEASE));
        addCheck(releases, edge, createAction(lock.name(), MergeLock.Action.ABANDON));
      }
    }
    for (Mutation.CheckEdge edge : lock.checks()) {
      if (locks.contains(new ShardLock(getShard(edge), lock.name()))) {
        addCheck(acquisitions, edge, null);
      } else {
        MergeLock action = createAction(lock.name(), MergeLock.Action.BREAK);
        addCheck(remoteChecks, edge, searches.addSearch(edge, getShard(edge), action));
      }
    }
  }

  private MergeLock createAction(long name, MergeLock.Action action) {
    return MergeLock.newBuilder().setAction(action).setName(name).setHolder(holder).build();
  }

  private void addCheck(
      Map<Integer, WriteRequest.Builder> requests, Mutation check, @Nullable MergeLock action) {
    requests
        .computeIfAbsent(
            getShard(check),
            _ -> WriteRequest.newBuilder().setAllowPartial(true).setTimeoutMs(TIMEOUT_MS))
        .addMutations(MutationMessages.toMessage(check, action));
  }

  private int getShard(Mutation check) {
    return ShardRouting.getShard(
        Messages.toMessage(check.getDecidingVertex()), api.getShardCount());
  }

  private @Nullable ErrorDetail sendRequests(Map<Integer, WriteRequest.Builder> requests) {
    // A shard's later request may have the checks of a lock that an earlier one acquires.
    for (int start = 0; ; start += Limits.MAX_MUTATION_COUNT) {
      List<WriteRequest> round = new ArrayList<>();
      for (WriteRequest.Builder request : requests.values()) {
        int end = Math.min(request.getMutationsCount(), start + Limits.MAX_MUTATION_COUNT);
        if (start < end) {
          round.add(
              request
                  .clone()
                  .clearMutations()
                  .addAllMutations(request.getMutationsList().subList(start, end))
                  .build());
        }
      }
      if (round.isEmpty()) {
        return null;
      }
      for (NativeApi.Reply reply : api.writeAll(round)) {
        if (reply.error() != null) {
          return reply.error();
        }
      }
    }
  }
}
