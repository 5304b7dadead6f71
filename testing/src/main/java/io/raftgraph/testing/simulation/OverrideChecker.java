package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.PromiseViolation;
import io.raftgraph.testing.history.Workload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks what P8 and P9 still promise in the histories that overrides have created. */
final class OverrideChecker {
  /** What the two halves of one change of an edge have in common. */
  private record EdgeChange(Edge edge, boolean isPut, PropertyMap after) {
    static EdgeChange of(Change change) {
      return new EdgeChange(change.getEdge(), change.hasAfter(), change.getAfter());
    }
  }

  private final CommitObserver observer;
  private final int shardCount;

  /**
   * Two histories can log equal changes, but only in different terms. One term can rewrite an edge
   * repeatedly.
   */
  private record Origin(long term, long rewriteSequence) {}

  private final Map<EdgeChange, Set<Origin>> originsByOutHalf = new HashMap<>();

  /** The puts whose before-image is absent or differs from their after-image. */
  private final Set<EdgeChange> outHalvesWithOtherImage = new HashSet<>();

  private final Set<EdgeChange> inHalves = new HashSet<>();

  private OverrideChecker(SimulatedCluster cluster) {
    observer = cluster.observer;
    shardCount = cluster.profile.shardCount();
  }

  /** Requires that all outboxes are empty. */
  static void checkHistories(SimulatedCluster cluster) {
    OverrideChecker checker = new OverrideChecker(cluster);
    List<List<Entry>> histories =
        IntStream.range(0, checker.shardCount)
            .mapToObj(cluster.observer::getHistories)
            .flatMap(List::stream)
            .toList();
    histories.forEach(checker::checkDecidedChanges);
    histories.forEach(checker::checkInHalves);
    IntStream.range(0, checker.shardCount).forEach(checker::checkDelivery);
  }

  private void checkDecidedChanges(List<Entry> history) {
    Set<Property> writers = new HashSet<>();
    for (Entry entry : history) {
      for (Change change : CommitObserver.decodeChanges(entry)) {
        if (isOutHalf(change)) {
          originsByOutHalf
              .computeIfAbsent(EdgeChange.of(change), _ -> new HashSet<>())
              .add(new Origin(entry.term(), isRewrite(change) ? change.getSequence() : 0));
          if (!isRewrite(change)) {
            outHalvesWithOtherImage.add(EdgeChange.of(change));
          }
        }
        for (Property property : change.getAfter().getPropertiesList()) {
          if (property.getName().equals(Workload.WRITER_PROPERTY)
              && !isInHalf(change)
              && !isRewrite(change)
              && !writers.add(property)) {
            throw new PromiseViolation("P9", "one history repeats the mutation of", change);
          }
        }
      }
    }
  }

  private void checkInHalves(List<Entry> history) {
    Map<EdgeChange, Integer> counts = new HashMap<>();
    List<Change> changes = selectChanges(history, OverrideChecker::isInHalf);
    Map<Edge, Change> lastChangesByEdge = new HashMap<>();
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      Change previous =
          lastChangesByEdge.put(
              change.getEdge().toBuilder().clearVersion().clearTimestampMs().build(), change);
      if (previous != null
          && index + 1 < changes.size()
          && isErasureOfStaleHalf(previous, change, changes.get(index + 1))) {
        continue;
      }
      EdgeChange half = EdgeChange.of(change);
      inHalves.add(half);
      if (counts.merge(half, 1, Integer::sum)
          > originsByOutHalf.getOrDefault(half, Set.of()).size()) {
        throw new PromiseViolation("P9", "one history repeats the in half", change);
      }
    }
  }

  /** Only an override of its own shard may lose the in half of a change that has survived. */
  private void checkDelivery(int sourceShard) {
    for (Change change :
        selectChanges(observer.getEntries(sourceShard), OverrideChecker::isOutHalf)) {
      int targetShard = ShardRouting.getShard(change.getEdge().getTarget(), shardCount);
      if (observer.getHistories(targetShard).size() == 1
          && !inHalves.contains(EdgeChange.of(change))) {
        throw new PromiseViolation("P8", "shard", targetShard, "lacks the in half of", change);
      }
    }
  }

  private static List<Change> selectChanges(List<Entry> history, Predicate<Change> filter) {
    return history.stream()
        .flatMap(entry -> CommitObserver.decodeChanges(entry).stream())
        .filter(filter)
        .toList();
  }

  /** A mutation without effect logs nothing, so only the repair of an edge logs equal images. */
  private static boolean isRewrite(Change change) {
    return isOutHalf(change)
        && change.getCause() == Change.Cause.WRITE
        && change.hasBefore() == change.hasAfter()
        && change.getBefore().equals(change.getAfter());
  }

  /**
   * Such a delete has no out half. It removes the properties that {@code previous} has put, and
   * belongs to the put {@code next}, which is checked.
   */
  private boolean isErasureOfStaleHalf(Change previous, Change change, Change next) {
    Edge expectedEdge =
        next.getEdge().toBuilder()
            .setVersion(next.getEdge().getVersion() - 1)
            .setTimestampMs(change.getEdge().getTimestampMs())
            .build();
    return change.getCause() == Change.Cause.ERASURE
        && previous.getAfter().getPropertiesCount() > 0
        && previous.getEdge().getTimestampMs() == change.getEdge().getTimestampMs()
        && (!previous.getAfter().equals(next.getAfter())
            || outHalvesWithOtherImage.contains(EdgeChange.of(next)))
        && !change.hasBefore()
        && !change.hasAfter()
        && !next.hasBefore()
        && next.hasAfter()
        && change.getEdge().equals(expectedEdge)
        && !originsByOutHalf.containsKey(EdgeChange.of(change));
  }

  private static boolean isInHalf(Change change) {
    return change.getOperation() == Change.Operation.PUT_IN_EDGE
        || change.getOperation() == Change.Operation.DELETE_IN_EDGE;
  }

  private static boolean isOutHalf(Change change) {
    return change.hasEdge() && !isInHalf(change);
  }
}
