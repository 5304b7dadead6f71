package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.WindowTotal;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.UnchangedEdges;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.MutableLong;

/**
 * Logs the first and the last step of each {@link Deletion}. The deletions of a request are staged
 * until all its mutations have succeeded, and its later conditions do not see their edges.
 */
final class DeletionEvaluator {
  /** Comparing an edge with a selector takes about as long as merging this many property bytes. */
  private static final int COMPARISON_BYTES = 128;

  private final ShardState state;
  private final Evaluator evaluator;
  private final PendingGraph graph;
  private final RunningDeletions running;
  private final Set<Slice> stagedVertices = new HashSet<>();
  private final Map<Slice, List<DeleteEdges>> stagedSelectors = new HashMap<>();
  private final List<byte[]> stagedDeletions = new ArrayList<>();
  private int stagedBytes;

  DeletionEvaluator(
      ShardState state, Evaluator evaluator, PendingGraph graph, RunningDeletions running) {
    this.state = state;
    this.evaluator = evaluator;
    this.graph = graph;
    this.running = running;
  }

  /**
   * Stages the deletion for {@code mutation} if it matches any edge, and returns whether it does.
   */
  boolean stage(MutationView mutation) {
    boolean includesVertex = mutation.kind == Mutation.KindCase.DELETE_VERTEX;
    DeleteEdges selector = mutation.parseSelector();
    // A vertex must outlast its edges, and an erasure changes the cause of their deletes.
    boolean includesStagedEdges = includesVertex || selector.getErase();
    if (!(includesStagedEdges ? graph.hasEdges(selector) : hasRemainingEdges(selector))) {
      return false;
    }
    long[] lastVersions = new long[state.getShardCount()];
    Arrays.setAll(lastVersions, evaluator::getReceivedVersion);
    lastVersions[state.getShard()] = evaluator.getNextVersion() - 1;
    boolean includesUpdates =
        !mutation.cypherCondition.isEmpty()
            && state.getFeatureLevel() >= CypherConditions.FEATURE_LEVEL;
    stagedDeletions.add(Deletion.encode(selector, includesVertex, includesUpdates, lastVersions));
    stagedBytes += stagedDeletions.getLast().length + graph.origin.length();
    Slice vertex = mutation.vertex.copy();
    stagedSelectors.computeIfAbsent(vertex, _ -> new ArrayList<>()).add(selector);
    if (includesVertex) {
      stagedVertices.add(vertex);
    }
    return true;
  }

  /** Returns whether {@code selector} matches an edge that no staged deletion covers. */
  boolean hasRemainingEdges(DeleteEdges selector) {
    Slice owner = Slice.of(selector.getVertex().toByteArray());
    return graph.hasEdges(
        selector,
        (direction, label, neighbor, timestampMs, _, _) ->
            !isStaged(owner, direction, label, timestampMs)
                && !isStaged(neighbor, direction.reverse(), label, timestampMs));
  }

  /** Returns whether an edge of the vertex of {@code delete} violates {@code condition}. */
  boolean hasChangedEdge(MutationView delete, UnchangedEdges condition) {
    if (condition.getSelectsNoEdge()) {
      return false;
    }
    Map<Integer, Long> maxVersions = new HashMap<>();
    condition
        .getMaxVersionsList()
        .forEach(max -> maxVersions.put(max.getShard(), max.getVersion()));
    MutableLong edgeCount = new MutableLong();
    boolean hasNewerEdge =
        graph.hasEdges(
            delete.parseSelector().toBuilder()
                .setDirection(condition.getDirection())
                .addAllLabels(condition.getLabelsList())
                .build(),
            (direction, _, neighbor, _, version, _) -> {
              graph.readBytes += COMPARISON_BYTES;
              graph.checkReadLimit();
              edgeCount.increment();
              int shard =
                  direction == EdgeDirection.OUT ? state.getShard() : state.getShardOf(neighbor);
              return version > maxVersions.getOrDefault(shard, 0L);
            });
    return hasNewerEdge || edgeCount.get() < Integer.toUnsignedLong(condition.getMinEdgeCount());
  }

  /**
   * Subtracts from {@code total} the out edges of {@code source} with {@code label} from {@code
   * fromMs} on that a staged deletion of their target covers. No put follows one of its source.
   */
  void subtractStagedEdges(Slice source, Slice label, long fromMs, WindowTotal total) {
    if (stagedSelectors.isEmpty()) {
      return;
    }
    var _ =
        graph.hasEdges(
            DeleteEdges.newBuilder()
                .setVertex(source.parseMessage(VertexId.parser()))
                .addLabels(label.toUtf8String())
                .setFromMs(fromMs)
                .build(),
            (_, _, target, timestampMs, _, properties) -> {
              if (isStaged(target, EdgeDirection.IN, label, timestampMs)) {
                total.subtractEdge(properties);
              }
              return false;
            });
  }

  boolean isStaged(Slice vertex) {
    return stagedVertices.contains(vertex);
  }

  int getStagedBytes() {
    return stagedBytes;
  }

  void startStaged(RequestIdentity request) {
    if (stagedDeletions.isEmpty()) {
      return;
    }
    String prefix = Deletion.getKeyPrefix(request.key());
    int suffix = 0;
    for (int index = 0; index < stagedDeletions.size(); index++) {
      byte[] deletion =
          Deletion.appendRequest(
              stagedDeletions.get(index), DeletionVersions.getKey(request, index), graph.origin);
      // A deletion can outlast its request's outcome, and the request id may then be used again.
      while (!evaluator.compareAndSetSystemValue(prefix + suffix, 0, deletion)) {
        suffix++;
      }
      running.addDeletion(prefix + suffix, deletion);
    }
    discardStaged();
  }

  void discardStaged() {
    stagedDeletions.clear();
    stagedVertices.clear();
    stagedSelectors.clear();
    stagedBytes = 0;
  }

  void finishDeletion(String key) {
    Deletion deletion =
        running.removeDeletion(key, requireNonNull(evaluator.getSystemValue(key), key).bytes());
    evaluator.setSystemValue(key, null);
    graph.origin.wrap(deletion.getOrigin());
    long version =
        deletion.includesVertex() ? deleteVertex(deletion) : evaluator.getNextVersion() - 1;
    RequestKey versionKey = deletion.getVersionKey();
    if (versionKey != null) {
      evaluator.logOutcome(DeletionVersions.createOutcome(versionKey, version));
    }
  }

  /** Returns whether a staged deletion of {@code owner} covers that edge half. */
  private boolean isStaged(Slice owner, EdgeDirection direction, Slice label, long timestampMs) {
    if (stagedSelectors.isEmpty()) {
      return false;
    }
    List<DeleteEdges> selectors = stagedSelectors.getOrDefault(owner, List.of());
    graph.readBytes += (long) COMPARISON_BYTES * Math.max(1, selectors.size());
    graph.checkReadLimit();
    return selectors.stream()
        .anyMatch(
            selector -> SelectedEdgeCursor.selectsEdge(selector, direction, label, timestampMs));
  }

  /** Returns the version of the delete. */
  private long deleteVertex(Deletion deletion) {
    Slice vertex = deletion.getVertex();
    Cause cause = deletion.isErasure() ? Cause.ERASURE : Cause.WRITE;
    long version = graph.appendVertexChange(vertex, graph.findVertex(vertex), null, cause);
    if (graph.hasEdges(deletion.getSelector())) {
      graph.ensureVertex(vertex);
    }
    return version;
  }
}
