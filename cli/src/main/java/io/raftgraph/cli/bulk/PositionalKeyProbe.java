package io.raftgraph.cli.bulk;

import static java.util.stream.Collectors.groupingBy;

import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexIdList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Tests by a sample whether a file's rows are stored under the positional keys of {@link
 * DerivedKeys}.
 */
record PositionalKeyProbe(StoredGraph graph, DerivedKeys keys) {
  /** The server's limit for {@code Step.neighbors}. */
  private static final int MAX_NEIGHBOR_COUNT = 256;

  boolean hasStoredRow(TableSource source) {
    List<PutEdge> edges = source.getSampleWithPositionalKeys();
    // The traversals find rows whose index has changed.
    return graph.streamExistence(edges.stream()).anyMatch(exists -> exists)
        || graph
            .streamEdges(edges.stream().map(PositionalKeyProbe::createRead).distinct())
            .anyMatch(keys::matchesPositionalKey)
        || graph
            .streamEdges(
                edges.stream()
                    .collect(groupingBy(edge -> Map.entry(edge.getSource(), edge.getLabel())))
                    .values()
                    .stream()
                    .flatMap(PositionalKeyProbe::createLaterEdgeReads))
            .anyMatch(keys::matchesPositionalKey);
  }

  /**
   * Returns the reads that find {@code edges}, which share a source and a label, after any increase
   * of their timestamps. The server skips the edges to other targets.
   */
  private static Stream<TraverseRequest> createLaterEdgeReads(List<PutEdge> edges) {
    PutEdge first = edges.getFirst();
    long minTimestampMs = edges.stream().mapToLong(PutEdge::getTimestampMs).min().orElseThrow();
    // A resumed import must also find the edges whose timestamps the interrupted run has reset.
    long fromMs =
        first.getTimestampMerge() == PutEdge.TimestampMerge.KEEP
            ? minTimestampMs + 1
            : minTimestampMs;
    return edges.stream()
        .map(PutEdge::getTarget)
        .distinct()
        .gather(Gatherers.windowFixed(MAX_NEIGHBOR_COUNT))
        .map(
            targets ->
                Step.newBuilder()
                    .addLabels(first.getLabel())
                    .setFromMs(fromMs)
                    .setNeighbors(VertexIdList.newBuilder().addAllIds(targets))
                    .build())
        .map(step -> StoredGraph.createPagedKeyRead(first.getSource(), step));
  }

  private static TraverseRequest createRead(PutEdge edge) {
    Step.Builder step = Step.newBuilder().addLabels(edge.getLabel());
    if (edge.getTimestampMerge() != PutEdge.TimestampMerge.KEEP) {
      step.setToMs(edge.getTimestampMs() + 1);
    }
    return StoredGraph.createEdgeRead(edge.getSource(), step).build();
  }
}
