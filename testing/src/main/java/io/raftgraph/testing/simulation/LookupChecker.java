package io.raftgraph.testing.simulation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the scans of a {@link LookupSimulation} against the committed changes. The presence or
 * absence of each vertex must fit one of its states between the first request and the last
 * response.
 */
final class LookupChecker {
  /** The sequences are by shard. */
  record Lookup(Filter filter, long[] minSequences, long[] maxSequences, List<Vertex> vertices) {}

  private LookupChecker() {}

  /** {@code changes} are all those of {@code shard}, and concern only vertices of one label. */
  static void checkLookups(List<Lookup> lookups, int shard, List<Change> changes) {
    Map<VertexId, List<Change>> histories = new LinkedHashMap<>();
    for (Change change : changes) {
      // The default change stands for the absence of the vertex before its first put.
      histories
          .computeIfAbsent(
              change.getVertex(), _ -> new ArrayList<>(List.of(Change.getDefaultInstance())))
          .add(change);
    }
    for (Lookup lookup : lookups) {
      PropertyFilter filter = new PropertyFilter(lookup.filter());
      Map<VertexId, Long> returnedVersions = collectVersions(lookup);
      histories.forEach(
          (vertex, history) -> {
            long version = returnedVersions.getOrDefault(vertex, 0L);
            if (!fitsHistory(version, filter, history, lookup, shard)) {
              throw new PromiseViolation(
                  "lookup",
                  vertex,
                  "with the returned version",
                  version,
                  "fits no state for",
                  lookup.filter());
            }
          });
    }
  }

  private static Map<VertexId, Long> collectVersions(Lookup lookup) {
    Map<VertexId, Long> versions = new HashMap<>();
    for (Vertex vertex : lookup.vertices()) {
      VertexId id =
          VertexId.newBuilder().setLabel(vertex.getLabel()).setKey(vertex.getKey()).build();
      if (versions.put(id, vertex.getVersion()) != null) {
        throw new PromiseViolation("lookup", id, "is returned twice for", lookup.filter());
      }
    }
    return versions;
  }

  /** {@code returnedVersion} is 0 for a vertex that was not returned. */
  private static boolean fitsHistory(
      long returnedVersion, PropertyFilter filter, List<Change> history, Lookup lookup, int shard) {
    for (int index = 0; index < history.size(); index++) {
      Change change = history.get(index);
      boolean isObsolete =
          index + 1 < history.size()
              && history.get(index + 1).getSequence() <= lookup.minSequences()[shard];
      if (!isObsolete
          && change.getSequence() <= lookup.maxSequences()[shard]
          && returnedVersion == (matchesFilter(filter, change) ? change.getSequence() : 0)) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesFilter(PropertyFilter filter, Change change) {
    Slice properties = Slice.of(change.getAfter().toByteArray());
    return change.getOperation() == Change.Operation.PUT_VERTEX
        && filter.matches((name, reader) -> reader.wrap(properties).find(name));
  }
}
