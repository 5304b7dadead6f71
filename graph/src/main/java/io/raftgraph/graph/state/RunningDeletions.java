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
 * <p>No update may take an edge out of an erasure. A put of a covered edge waits if this shard
 * decides it. If another shard does, the edge joins the {@link UpdatedEdges}.
 */
final class RunningDeletions {
  private final ShardState state;
  private final PendingGraph graph;
  private final UpdatedEdges updatedEdges;
  private final Set<Slice> verticesBeingDeleted = new HashSet<>();
  private final Map<Slice, Map<String, Deletion>> deletionsByVertexAndKey = new HashMap<>();

  /** The edges whose puts wait for another shard's erasure, by {@link #encodeIdentity}. */
  private final Set<Slice> lockedEdges = new HashSet<>();

  private long byteCount;

  RunningDeletions(ShardState state, Evaluator evaluator, PendingGraph graph) {
    this.state = state;
    this.graph = graph;
    updatedEdges = new UpdatedEdges(state, evaluator);
    state
        .listSystemValues(Deletion.KEY_PREFIX)
        .forEach((key, value) -> addDeletion(key, value.bytes()));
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

  /** Returns whether an erasure of {@code target} covers that in half. */
  boolean isInHalfBeingErased(
      Slice target, Slice label, int sourceShard, long version, long timestampMs) {
    return listDeletions(target)
        .anyMatch(
            deletion ->
                deletion.isErasure()
                    && deletion.coversHalf(
                        EdgeDirection.IN, label, sourceShard, version, timestampMs));
  }

  /** Must precede the change of the in half that {@code mirror} causes. */
  void onMirrorReceived(int sourceShard, ChangeView mirror) {
    if (deletionsByVertexAndKey.isEmpty() || (mirror.isPut() && !mirror.hasBefore)) {
      return;
    }
    deletionsByVertexAndKey
        .getOrDefault(mirror.target, Map.of())
        .forEach(
            (key, deletion) -> {
              if (deletion.isErasure()) {
                trackUpdate(key, deletion, sourceShard, mirror);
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

  boolean isLocked(MutationView edge) {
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

  private void trackUpdate(String key, Deletion erasure, int sourceShard, ChangeView mirror) {
    UpdatedEdges.Edge edge = new UpdatedEdges.Edge(mirror.source, mirror.label, mirror.key);
    if (!mirror.isPut()) {
      updatedEdges.removeEdge(key, edge);
      return;
    }
    Element before =
        graph.findEdge(mirror.target, EdgeDirection.IN, mirror.label, mirror.source, mirror.key);
    if (before != null
        && erasure.coversHalf(
            EdgeDirection.IN, mirror.label, sourceShard, before.version, before.timestampMs)) {
      updatedEdges.addEdge(key, edge);
    }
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
