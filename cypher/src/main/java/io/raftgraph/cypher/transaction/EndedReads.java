package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads of a vertex's list that have returned edges and ended. A scan that expands its vertices has
 * one per vertex, so each costs only a hash and a summary.
 */
final class EndedReads {
  /** A hash table entry and an {@link EdgeRead.Summary}. */
  static final int READ_BYTES = ElementHashes.ENTRY_BYTES + 48;

  /** Each look-up tests all groups. */
  private static final int MAX_GROUP_COUNT = 16;

  private record Group(Expansion expansion, Long2ObjectHashMap<EdgeRead.Summary> summaries) {}

  private final Map<EdgeReads.Selection, Group> groups = new LinkedHashMap<>();

  /** Returns false if {@code read} must be kept in full. */
  boolean tryAdd(EdgeRead read, EdgeReads.Selection selection) {
    EdgeReads.Selection key = selection.withoutVertex();
    if (selection.source().neighbor() != null
        || selection.hasInHalves()
        || (groups.size() == MAX_GROUP_COUNT && !groups.containsKey(key))) {
      return false;
    }
    return groups
            .computeIfAbsent(key, _ -> new Group(read.expansion, new Long2ObjectHashMap<>()))
            .summaries()
            .putIfAbsent(ElementHashes.hashVertex(read.source.vertex()), read.toSummary())
        == null;
  }

  @Nullable EdgeRead findRead(EdgeReads.Selection selection) {
    Group group = groups.get(selection.withoutVertex());
    EdgeRead.Summary summary =
        group == null
            ? null
            : group.summaries().get(ElementHashes.hashVertex(selection.source().vertex()));
    return group == null || summary == null
        ? null
        : new EdgeRead(summary, group.expansion(), selection);
  }

  List<EdgeRead> findReads(VertexId vertex) {
    List<EdgeRead> reads = new ArrayList<>();
    long hash = groups.isEmpty() ? 0 : ElementHashes.hashVertex(vertex);
    groups.forEach(
        (selection, group) -> {
          EdgeRead.Summary summary = group.summaries().get(hash);
          if (summary != null) {
            reads.add(new EdgeRead(summary, group.expansion(), selection.withVertex(vertex)));
          }
        });
    return reads;
  }
}
