package io.raftgraph.graph.state;

import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The in edges that a running erasure covers, and that another shard has since updated. An update
 * keeps the earlier properties but replaces the version and the timestamp, so the erasure's scan no
 * longer selects the edge. Each is a system value from feature level 2 on, for the next leader.
 */
public final class UpdatedEdges {
  public static final String KEY_PREFIX = "erasure-update/";

  private static final int FEATURE_LEVEL = 2;

  /** An in edge of the erasure's vertex. */
  public record Edge(Slice source, Slice label, Slice key) {
    private Edge copy() {
      return new Edge(source.copy(), label.copy(), key.copy());
    }
  }

  private final ShardState state;
  private final Evaluator evaluator;
  private final Map<String, Set<Edge>> edgesByDeletionKey = new HashMap<>();

  UpdatedEdges(ShardState state, Evaluator evaluator) {
    this.state = state;
    this.evaluator = evaluator;
    for (SystemValue value : state.listSystemValues(KEY_PREFIX).values()) {
      WireReader input = new WireReader(value.bytes());
      String deletionKey = input.readString();
      addToMemory(
          deletionKey,
          new Edge(
              new Slice().readDelimited(input),
              new Slice().readDelimited(input),
              new Slice().readDelimited(input)));
    }
  }

  Set<Edge> getEdges(String deletionKey) {
    return edgesByDeletionKey.getOrDefault(deletionKey, Set.of());
  }

  void addEdge(String deletionKey, Edge edge) {
    if (addToMemory(deletionKey, edge.copy()) && state.getFeatureLevel() >= FEATURE_LEVEL) {
      byte[] value = encodeValue(deletionKey, edge);
      evaluator.setSystemValue(getKey(value), value);
    }
  }

  void removeEdge(String deletionKey, Edge edge) {
    Set<Edge> edges = edgesByDeletionKey.get(deletionKey);
    if (edges != null && edges.remove(edge)) {
      String key = getKey(encodeValue(deletionKey, edge));
      if (evaluator.getSystemValue(key) != null) {
        evaluator.setSystemValue(key, null);
      }
    }
  }

  void removeAllEdges(String deletionKey) {
    List.copyOf(getEdges(deletionKey)).forEach(edge -> removeEdge(deletionKey, edge));
    edgesByDeletionKey.remove(deletionKey);
  }

  private boolean addToMemory(String deletionKey, Edge edge) {
    return edgesByDeletionKey.computeIfAbsent(deletionKey, _ -> new LinkedHashSet<>()).add(edge);
  }

  private static byte[] encodeValue(String deletionKey, Edge edge) {
    WireWriter output = new WireWriter().writeString(deletionKey);
    edge.source.writeDelimited(output);
    edge.label.writeDelimited(output);
    edge.key.writeDelimited(output);
    return output.toByteArray();
  }

  private static String getKey(byte[] value) {
    RequestKey hash = RequestKey.of("", value);
    HexFormat hex = HexFormat.of();
    return KEY_PREFIX + hex.toHexDigits(hash.high()) + hex.toHexDigits(hash.low());
  }
}
