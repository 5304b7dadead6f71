package io.raftgraph.engine.query.result;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the {@code vertices} of a response, and responds. */
public final class VertexResults implements QueryExecution.SlicedWork, Consumer<Records> {
  private final QueryExecution execution;
  private final ResultWriter writer;
  private final SliceTable vertices;

  /** Whether the values of {@link #vertices} are their {@code hops}. */
  private final boolean hasHopCounts;

  private @Nullable Records details;

  private int index;

  public VertexResults(
      QueryExecution execution,
      @Nullable ResultSelection selection,
      SliceTable vertices,
      boolean hasHopCounts) {
    this.execution = execution;
    this.writer = new ResultWriter(execution, TraverseResponse.VERTICES_FIELD_NUMBER, selection);
    this.vertices = vertices;
    this.hasHopCounts = hasHopCounts;
  }

  /** Responds, with the properties that {@code lookup} reads if it is present. */
  public void start(@Nullable VertexLookup lookup) {
    if (lookup == null) {
      execution.runSlices(this, writer);
    } else {
      lookup.readVertices(execution, vertices, this);
    }
  }

  @Override
  public void accept(Records records) {
    details = records;
    execution.runSlices(this, writer);
  }

  @Override
  public boolean runSlice(int maxCount) {
    int endIndex = (int) Math.min(vertices.size(), (long) index + maxCount);
    if (details == null && !hasHopCounts && !writer.hasSelection()) {
      vertices.writeVertexFields(index, endIndex, execution.getResponse());
      index = endIndex;
    }
    for (; index < endIndex && !execution.isResponseTooLarge(); index++) {
      writeVertex(vertices.get(index), execution.getResponse());
    }
    return index < vertices.size();
  }

  private void writeVertex(Slice vertex, WireWriter response) {
    writer.beginElement();
    vertex.writeTo(response);
    if (details != null) {
      GetVertexOperator.writeVertexDetails(details.get(index), response);
    }
    if (hasHopCounts) {
      response.writeVarintField(Vertex.HOPS_FIELD_NUMBER, vertices.getValue(index));
    }
    writer.endElement();
  }
}
