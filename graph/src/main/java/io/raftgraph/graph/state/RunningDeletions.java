package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.state.PendingGraph.Element;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides what a leader's unfinished {@link Deletion}s mean for the changes that arrive meanwhile.
 *
 * <p>No update may take an edge out of a deletion that {@linkplain Deletion#coversUpdates covers
 * updates}. A put of a covered edge waits if this shard decides it. If another shard does, the edge
 * joins the {@link UpdatedEdges}.
 */
final class RunningDeletions {
  private final ShardState state;
  private final PendingGraph graph;
  private final UpdatedEdges updatedEdges;
  private final Set<Slice> verticesBeingDeleted = new HashSet<>();
  private final Map<Slice, Map<String, Deletion>> deletionsByVertexAndKey = new HashMap<>();

  /** The edges whose puts wait for another shard's deletion, by {@link #encodeIdentity}. */
  private final Set<Slice> lockedEdges = new HashSet<>();

  private long byteCount;

  RunningDeletions(ShardState state, Evaluator evaluator, PendingGraph graph) {
    this.state = state;
    this.graph = graph;
    updatedEdges = new UpdatedEdges(evaluator);
    state
        .listSystemValues(Deletion.KEY_PREFIX)
        .forEach(
            (key, value) -> {
              if (UpdatedEdges.isEdgeKey(state, key)) {
                updatedEdges.loadEdge(key, value.bytes());
              } else {
                addDeletion(key, value.bytes());
              }
            });
  }

  /** Returns the encoded length of all deletions. */
  long getByteCount() {
    return byteCount;
  }

  void addDeletion(String key, byte[] encoded) {
    byteCount += encoded.length;
    Deletion deletion = Deletion.decode(encoded);
    if (deletion.includesVertex()) {
      verticesBeingDeleted.add(deletion.getVertex());
    }
    deletionsByVertexAndKey
        .computeIfAbsent(deletion.getVertex(), _ -> new LinkedHashMap<>())
        .put(key, deletion);
  }

  /** Returns the removed deletion. */
  Deletion removeDeletion(String key, byte[] encoded) {
    byteCount -= encoded.length;
    Deletion deletion = Deletion.decode(encoded);
    if (deletion.includesVertex()) {
      verticesBeingDeleted.remove(deletion.getVertex());
    }
    deletionsByVertexAndKey.computeIfPresent(
        deletion.getVertex(),
        (_, deletionsByKey) -> {
          deletionsByKey.remove(key);
          return deletionsByKey.isEmpty() ? null : deletionsByKey;
        });
    updatedEdges.removeAllEdges(key);
    return deletion;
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

  /** Returns whether a deletion covers {@code edge}, whose source is in this shard. */
  boolean isBeingDeleted(MutationView identity, Element edge) {
    return !deletionsByVertexAndKey.isEmpty()
        && findDeletions(identity, edge).findAny().isPresent();
  }

  /** Returns whether an erasure covers {@code edge}, whose source is in this shard. */
  boolean isBeingErased(MutationView identity, Element edge) {
    return !deletionsByVertexAndKey.isEmpty()
        && findDeletions(identity, edge).anyMatch(Deletion::isErasure);
  }

  /** Returns whether a put of {@code edge}, whose source is in this shard, must wait. */
  boolean blocksUpdate(MutationView identity, Element edge) {
    return isLocked(identity)
        || (!deletionsByVertexAndKey.isEmpty()
            && findDeletions(identity, edge).anyMatch(Deletion::coversUpdates));
  }

  /**
   * Returns whether an erasure of {@code target} covers that in half, or an earlier state of it.
   */
  boolean isInHalfBeingErased(Slice target, UpdatedEdges.Edge edge) {
    return deletionsByVertexAndKey.getOrDefault(target, Map.of()).entrySet().stream()
        .filter(entry -> entry.getValue().isErasure())
        .anyMatch(
            entry ->
                updatedEdges.getEdges(entry.getKey()).contains(edge)
                    || coversInHalf(entry.getValue(), target, edge));
  }

  /** Returns the keys of the deletions of {@code vertex}. */
  Set<String> getDeletionKeys(Slice vertex) {
    return deletionsByVertexAndKey.getOrDefault(vertex, Map.of()).keySet();
  }

  /** Must precede the change of the in half that {@code mirror} causes. */
  void onMirrorReceived(ChangeView mirror) {
    if (deletionsByVertexAndKey.isEmpty() || (mirror.isPut() && !mirror.hasBefore)) {
      return;
    }
    deletionsByVertexAndKey
        .getOrDefault(mirror.target, Map.of())
        .forEach(
            (key, deletion) -> {
              if (deletion.coversUpdates()) {
                trackUpdate(key, deletion, mirror);
              }
            });
  }

  Set<UpdatedEdges.Edge> getUpdatedEdges(String key) {
    return updatedEdges.getEdges(key);
  }

  /** Returns the argument for {@link #unlockEdges}. */
  Slice lockEdge(MutationView edge) {
    Slice identity = encodeIdentity(edge);
    lockedEdges.add(identity);
    return identity;
  }

  private boolean isLocked(MutationView edge) {
    return !lockedEdges.isEmpty() && lockedEdges.contains(encodeIdentity(edge));
  }

  void unlockEdge(MutationView edge) {
    if (!lockedEdges.isEmpty()) {
      lockedEdges.remove(encodeIdentity(edge));
    }
  }

  void unlockEdges(List<Slice> identities) {
    identities.forEach(lockedEdges::remove);
  }

  private static Slice encodeIdentity(MutationView edge) {
    WireWriter output = new WireWriter();
    List.of(edge.vertex, edge.label, edge.target, edge.key)
        .forEach(field -> field.writeDelimited(output));
    return Slice.of(output.toByteArray());
  }

  private void trackUpdate(String key, Deletion deletion, ChangeView mirror) {
    UpdatedEdges.Edge edge = new UpdatedEdges.Edge(mirror.source, mirror.label, mirror.key);
    if (!mirror.isPut()) {
      updatedEdges.removeEdge(key, edge);
      return;
    }
    if (coversInHalf(deletion, mirror.target, edge)) {
      updatedEdges.addEdge(key, edge);
    }
  }

  private boolean coversInHalf(Deletion deletion, Slice target, UpdatedEdges.Edge edge) {
    Element half =
        graph.findEdge(target, EdgeDirection.IN, edge.label(), edge.source(), edge.key());
    return half != null
        && deletion.coversHalf(
            EdgeDirection.IN,
            edge.label(),
            state.getShardOf(edge.source()),
            half.version,
            half.timestampMs);
  }

  private Stream<Deletion> findDeletions(MutationView identity, Element edge) {
    return Stream.of(EdgeDirection.OUT, EdgeDirection.IN)
        .flatMap(
            direction ->
                listDeletions(direction == EdgeDirection.OUT ? identity.vertex : identity.target)
                    .filter(
                        deletion ->
                            deletion.coversHalf(
                                direction,
                                identity.label,
                                state.getShard(),
                                edge.version,
                                edge.timestampMs)));
  }

  private Stream<Deletion> listDeletions(Slice vertex) {
    return deletionsByVertexAndKey.getOrDefault(vertex, Map.of()).values().stream();
  }
}
