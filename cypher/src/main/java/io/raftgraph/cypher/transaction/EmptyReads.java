package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/**
 * Reads of a vertex's list that have returned nothing. A scan with a selective filter has one per
 * vertex, so each costs only a hash.
 */
final class EmptyReads {
  /** Each look-up tests all groups. */
  private static final int MAX_GROUP_COUNT = 16;

  private record Group(Expansion expansion, LongHashSet vertexHashes) {}

  private final Map<EdgeReads.Selection, Group> groups = new LinkedHashMap<>();

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Returns false if the read must be kept in full. */
  boolean tryAdd(Expansion expansion, EdgeReads.Selection selection) {
    EdgeReads.Selection key = selection.withoutVertex();
    if (selection.source().neighbor() != null
        || (groups.size() == MAX_GROUP_COUNT && !groups.containsKey(key))) {
      return false;
    }
    groups
        .computeIfAbsent(key, _ -> new Group(expansion, new LongHashSet()))
        .vertexHashes()
        .add(ElementHashes.hashVertex(selection.source().vertex()));
    return true;
  }

  List<EdgeRead> findReads(VertexId vertex) {
    List<EdgeRead> reads = new ArrayList<>();
    long hash = groups.isEmpty() ? 0 : ElementHashes.hashVertex(vertex);
    groups.forEach(
        (selection, group) -> {
          if (group.vertexHashes().contains(hash)) {
            // No read with edges has the number 0.
            reads.add(new EdgeRead(0, group.expansion(), selection.withVertex(vertex)));
            reads.getLast().finish();
          }
        });
    return reads;
  }
}
