package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Logs the first and the last step of each {@link Deletion}. The deletions of a request are staged
 * until all its mutations have succeeded.
 */
final class DeletionEvaluator {

  private final ShardState state;
  private final Evaluator evaluator;
  private final PendingGraph graph;
  private final Set<Slice> verticesBeingDeleted = new HashSet<>();
  private final Set<Slice> stagedVertices = new HashSet<>();
  private final List<byte[]> stagedDeletions = new ArrayList<>();

  /** The running deletions with {@code erase}, by vertex and key. */
  private final Map<Slice, Map<String, Deletion>> erasures = new HashMap<>();

  private int stagedBytes;
  private long runningBytes;

  DeletionEvaluator(ShardState state, Evaluator evaluator, PendingGraph graph) {
    this.state = state;
    this.evaluator = evaluator;
    this.graph = graph;
    state
        .listSystemValues(Deletion.KEY_PREFIX)
        .forEach((key, value) -> addRunning(key, value.bytes()));
  }

  /** Returns whether a running erasure covers {@code edge}, whose source is in this shard. */
  boolean isBeingErased(MutationView identity, PendingGraph.Element edge) {
    return !erasures.isEmpty()
        && (isBeingErased(
                identity.vertex,
                EdgeDirection.OUT,
                identity.label,
                state.getShard(),
                edge.version,
                edge.timestampMs)
            || isBeingErased(
                identity.target,
                EdgeDirection.IN,
                identity.label,
                state.getShard(),
                edge.version,
                edge.timestampMs));
  }

  /**
   * Rejects a vertex mutation during the deletion of {@code vertex}: the last step would discard an
   * acknowledged update that the deletion's condition never saw.
   */
  void checkNotBeingDeleted(Slice vertex) {
    if (!verticesBeingDeleted.isEmpty() && verticesBeingDeleted.contains(vertex)) {
      throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
    }
  }

  /**
   * Stages the deletion for {@code mutation} if it matches any edge, and returns whether it does.
   */
  boolean stage(MutationView mutation) {

    boolean includesVertex = mutation.kind == Mutation.KindCase.DELETE_VERTEX;
    DeleteEdges selector = mutation.parseSelector();

    if (!graph.hasEdges(selector)) {
      return false;
    }
    long[] lastVersions = new long[state.getShardCount()];
    Arrays.setAll(lastVersions, evaluator::getReceivedVersion);
    lastVersions[state.getShard()] = evaluator.getNextVersion() - 1;
    stagedDeletions.add(Deletion.encode(selector, includesVertex, lastVersions));
    stagedBytes += stagedDeletions.getLast().length + graph.origin.length();
    if (includesVertex) {
      stagedVertices.add(mutation.vertex.copy());
    }
    return true;
  }

  boolean isStaged(Slice vertex) {
    return stagedVertices.contains(vertex);
  }

  int getStagedBytes() {
    return stagedBytes;
  }

  long getRunningBytes() {
    return runningBytes;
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
      addRunning(prefix + suffix, deletion);
    }
    discardStaged();
  }

  void discardStaged() {
    stagedDeletions.clear();
    stagedVertices.clear();
    stagedBytes = 0;
  }

  void finishDeletion(String key) {
    byte[] encoded = requireNonNull(evaluator.getSystemValue(key), key).bytes();
    Deletion deletion = Deletion.decode(encoded);
    runningBytes -= encoded.length;
    erasures.computeIfPresent(
        deletion.getVertex(),
        (_, erasuresByKey) -> {
          erasuresByKey.remove(key);
          return erasuresByKey.isEmpty() ? null : erasuresByKey;
        });
    evaluator.setSystemValue(key, null);
    graph.origin.wrap(deletion.getOrigin());
    long version =
        deletion.includesVertex() ? deleteVertex(deletion) : evaluator.getNextVersion() - 1;
    RequestKey versionKey = deletion.getVersionKey();
    if (versionKey != null) {
      evaluator.logOutcome(DeletionVersions.createOutcome(versionKey, version));
    }
  }

  private void addRunning(String key, byte[] encoded) {
    runningBytes += encoded.length;
    Deletion deletion = Deletion.decode(encoded);
    if (deletion.includesVertex()) {
      verticesBeingDeleted.add(deletion.getVertex());
    }
    if (deletion.getSelector().getErase()) {
      erasures.computeIfAbsent(deletion.getVertex(), _ -> new HashMap<>()).put(key, deletion);
    }
  }

  boolean isBeingErased(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      int sourceShard,
      long version,
      long timestampMs) {
    return erasures.getOrDefault(vertex, Map.of()).values().stream()
        .anyMatch(
            erasure ->
                erasure.includesVersion(sourceShard, version)
                    && SelectedEdgeCursor.selectsEdge(
                        erasure.getSelector(), direction, label, timestampMs));
  }

  /** Returns the version of the delete. */
  private long deleteVertex(Deletion deletion) {
    Slice vertex = deletion.getVertex();
    verticesBeingDeleted.remove(vertex);
    Cause cause = deletion.getSelector().getErase() ? Cause.ERASURE : Cause.WRITE;
    long version = graph.appendVertexChange(vertex, graph.findVertex(vertex), null, cause);
    if (graph.hasEdges(deletion.getSelector())) {
      graph.ensureVertex(vertex);
    }
    return version;
  }
}
