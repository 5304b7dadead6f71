package io.raftgraph.cli.bulk;

import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.List;

/**
 * Tests by a sample whether a file's rows are stored under the positional keys of {@link
 * DerivedKeys}.
 */
record PositionalKeyProbe(StoredGraph graph, DerivedKeys keys) {
  boolean hasStoredRow(TableSource source) {
    List<PutEdge> edges = source.getSampleWithPositionalKeys();
    // The second read finds rows whose index has changed.
    return graph.streamExistence(edges.stream()).anyMatch(exists -> exists)
        || graph
            .streamEdges(edges.stream().map(PositionalKeyProbe::createRead).distinct())
            .anyMatch(keys::matchesPositionalKey);
  }

  private static TraverseRequest createRead(PutEdge edge) {
    Step.Builder step = Step.newBuilder().addLabels(edge.getLabel());
    if (edge.getTimestampMerge() != PutEdge.TimestampMerge.KEEP) {
      step.setToMs(edge.getTimestampMs() + 1);
    }
    return StoredGraph.createEdgeRead(edge.getSource(), step).build();
  }
}
