package io.raftgraph.graph.state;

import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.VertexId;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The in edges that a running deletion {@linkplain Deletion#coversUpdates covers}, and that another
 * shard has since updated. An update keeps the earlier properties but replaces the version and the
 * timestamp, so the deletion's scan no longer selects the edge.
 *
 * <p>Each is a system value, for the next leader. That is a {@link Deletion} with an empty window,
 * whose vertex and two labels hold the edge's source, label and key. Release 0.4.0 runs and removes
 * it like any other, so it needs no feature level.
 */
public final class UpdatedEdges {
  /** Separates the key of the deletion from the hash of the edge. */
  private static final char KEY_SEPARATOR = '.';

  /** An in edge of the deletion's vertex. */
  public record Edge(Slice source, Slice label, Slice key) {
    private Edge copy() {
      return new Edge(source.copy(), label.copy(), key.copy());
    }
  }

  private final Evaluator evaluator;
  private final Map<String, Set<Edge>> edgesByDeletionKey = new HashMap<>();

  UpdatedEdges(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether the {@link Deletion} under {@code key} is an edge of one that still runs. */
  public static boolean isEdgeKey(ShardState state, String key) {
    int separatorIndex = key.indexOf(KEY_SEPARATOR);
    return separatorIndex >= 0 && state.getSystemValue(key.substring(0, separatorIndex)) != null;
  }

  /** Adds an edge that an earlier leader has stored under {@code key}. */
  void loadEdge(String key, byte[] value) {
    DeleteEdges selector = Deletion.decode(value).getSelector();
    addToMemory(
        key.substring(0, key.indexOf(KEY_SEPARATOR)),
        new Edge(
            Slice.of(selector.getVertex().toByteArray()),
            Slice.of(selector.getLabels(0)),
            Slice.of(selector.getLabels(1))));
  }

  Set<Edge> getEdges(String deletionKey) {
    return edgesByDeletionKey.getOrDefault(deletionKey, Set.of());
  }

  void addEdge(String deletionKey, Edge edge) {
    if (addToMemory(deletionKey, edge.copy())) {
      byte[] value = encodeValue(edge);
      evaluator.setSystemValue(getKey(deletionKey, value), value);
    }
  }

  void removeEdge(String deletionKey, Edge edge) {
    Set<Edge> edges = edgesByDeletionKey.get(deletionKey);
    if (edges != null && edges.remove(edge)) {
      evaluator.setSystemValue(getKey(deletionKey, encodeValue(edge)), null);
    }
  }

  void removeAllEdges(String deletionKey) {
    List.copyOf(getEdges(deletionKey)).forEach(edge -> removeEdge(deletionKey, edge));
    edgesByDeletionKey.remove(deletionKey);
  }

  private boolean addToMemory(String deletionKey, Edge edge) {
    return edgesByDeletionKey.computeIfAbsent(deletionKey, _ -> new LinkedHashSet<>()).add(edge);
  }

  private static byte[] encodeValue(Edge edge) {
    return Deletion.encode(
        DeleteEdges.newBuilder()
            .setVertex(edge.source.parseMessage(VertexId.parser()))
            .addLabels(edge.label.toUtf8String())
            .addLabels(edge.key.toUtf8String())
            .setFromMs(0)
            .setToMs(0)
            .build(),
        false,
        new long[0]);
  }

  private static String getKey(String deletionKey, byte[] value) {
    RequestKey hash = RequestKey.of("", value);
    HexFormat hex = HexFormat.of();
    return deletionKey + KEY_SEPARATOR + hex.toHexDigits(hash.high()) + hex.toHexDigits(hash.low());
  }
}
