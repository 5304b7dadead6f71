package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.HistoryChecker;
import io.raftgraph.testing.history.Operation;
import io.raftgraph.testing.history.PromiseViolation;
import io.raftgraph.testing.history.Workload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the invariants of rebuilds in the committed logs. Requires that all outboxes are empty.
 */
final class RebuildChecker {
  /** One half of an edge, without its version and timestamp. */
  private record HalfId(Edge edge, boolean isInHalf) {
    static HalfId of(Change change) {
      return new HalfId(
          change.getEdge().toBuilder().clearVersion().clearTimestampMs().build(),
          RebuildChecker.isInHalf(change));
    }
  }

  /** What the two halves of one change of an edge have in common. */
  private record EdgeChange(Edge edge, boolean isPut, PropertyMap after) {
    static EdgeChange of(Change change) {
      return new EdgeChange(change.getEdge(), change.hasAfter(), change.getAfter());
    }
  }

  private final CommitObserver observer;
  private final int shardCount;

  private RebuildChecker(SimulatedCluster cluster) {
    observer = cluster.observer;
    shardCount = cluster.profile.shardCount();
  }

  static void checkHistories(SimulatedCluster cluster, History history) {
    RebuildChecker checker = new RebuildChecker(cluster);
    checker.checkLeadersNeedNoRepair();
    checker.checkLeadersLogOnlyWrites();
    history.getOperations().forEach(checker::checkAcknowledgedEdges);
    for (int shard = 0; shard < checker.shardCount; shard++) {
      HistoryChecker.checkRebuiltStreams(
          history,
          shard,
          cluster.observer.getHistories(shard).stream()
              .map(log -> selectChanges(log, _ -> true))
              .toList());
    }
  }

  /**
   * A shard with a leader needs no repair. A mirror carries the before-image of its out half, so a
   * difference that a rebuild has left shows in the edge's next change, or else in the final
   * halves.
   */
  private void checkLeadersNeedNoRepair() {
    Map<HalfId, EdgeChange> halves = new HashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (Change change :
          selectChanges(observer.getEntries(shard), _ -> true).stream()
              .filter(Change::hasEdge)
              .toList()) {
        EdgeChange before =
            change.hasAfter()
                ? halves.put(HalfId.of(change), EdgeChange.of(change))
                : halves.remove(HalfId.of(change));
        boolean isContinuous =
            change.getCause() == Change.Cause.ERASURE
                ? before != null
                : Objects.equals(
                    before == null ? null : before.after,
                    change.hasBefore() ? change.getBefore() : null);
        if (!isContinuous) {
          throw new PromiseViolation(
              "P8", "in shard", shard, "the half", String.valueOf(before), "precedes", change);
        }
      }
    }
    halves.forEach(
        (id, half) -> {
          if (!half.equals(halves.get(new HalfId(id.edge, !id.isInHalf)))) {
            throw new PromiseViolation("P8", "the other half differs from", id, half);
          }
        });
  }

  /**
   * Recovery never changes the graph of a shard with a leader, and so of no intact shard: each
   * change of a leader is a write that the history has once, or the only mirror of such a write.
   */
  private void checkLeadersLogOnlyWrites() {
    List<List<Change>> histories =
        IntStream.range(0, shardCount)
            .mapToObj(observer::getHistories)
            .flatMap(List::stream)
            .map(log -> selectChanges(log, entry -> !isOfRebuild(entry)))
            .toList();
    Set<EdgeChange> outHalves =
        histories.stream()
            .flatMap(List::stream)
            .filter(change -> change.hasEdge() && !isInHalf(change))
            .map(EdgeChange::of)
            .collect(Collectors.toSet());
    for (List<Change> changes : histories) {
      Set<Object> writes = new HashSet<>();
      for (Change change : changes) {
        boolean isNew =
            isInHalf(change)
                ? outHalves.contains(EdgeChange.of(change)) && writes.add(EdgeChange.of(change))
                : change.getAfter().getPropertiesList().stream()
                    .filter(property -> property.getName().equals(Workload.WRITER_PROPERTY))
                    .allMatch(writes::add);
        if (!isNew) {
          throw new PromiseViolation("P9", "no new write explains", change);
        }
      }
    }
  }

  /**
   * Acknowledged changes of edges that are shared with an intact shard survive, given that the
   * halves agree.
   */
  private void checkAcknowledgedEdges(Operation operation) {
    if (!(operation.request() instanceof WriteRequest request
        && operation.result() instanceof WriteResponse response)) {
      return;
    }
    for (int index = 0; index < response.getResultsCount(); index++) {
      Mutation mutation = request.getMutations(index);
      MutationResult result = response.getResults(index);
      if ((mutation.hasPutEdge() || mutation.hasDeleteEdge())
          && result.getOutcome() != MutationResult.Outcome.UNCHANGED) {
        VertexId target =
            mutation.hasPutEdge()
                ? mutation.getPutEdge().getTarget()
                : mutation.getDeleteEdge().getTarget();
        for (int shard : List.of(result.getShard(), ShardRouting.getShard(target, shardCount))) {
          // Only the source's outbox may have held the in half of a write with wait_for SOURCE.
          if (!observer.isRebuilt(shard)
              && (operation.awaitsInHalves() || !observer.isRebuilt(result.getShard()))
              && observer.getChangesByShard().get(shard).stream()
                  .noneMatch(
                      change ->
                          change.getEdge().getVersion() == result.getVersion()
                              && change.getEdge().getTarget().equals(target))) {
            throw new PromiseViolation(
                "P1", "the intact shard", shard, "lacks mutation", index, "of", operation);
          }
        }
      }
    }
  }

  /** No leader has the first term of an epoch. */
  private static boolean isOfRebuild(Entry entry) {
    return entry.term() == HistoryEpochs.getFirstTerm(HistoryEpochs.getEpoch(entry.term()));
  }

  private static List<Change> selectChanges(List<Entry> log, Predicate<Entry> filter) {
    return log.stream()
        .filter(filter)
        .flatMap(entry -> CommitObserver.decodeChanges(entry).stream())
        .toList();
  }

  private static boolean isInHalf(Change change) {
    return change.getOperation() == Change.Operation.PUT_IN_EDGE
        || change.getOperation() == Change.Operation.DELETE_IN_EDGE;
  }
}
