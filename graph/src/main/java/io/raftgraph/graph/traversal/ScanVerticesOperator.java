package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Reads one bounded part of a shard's vertices. The item is the id after which the part begins, or
 * empty; its argument is the maximum number of vertices to return.
 */
public final class ScanVerticesOperator implements LocalOperator {
  /**
   * The decoded record.
   *
   * @param vertexFields the {@code vertices} fields of a {@link ScanVerticesResponse}
   * @param lastId the item for the next part; empty at the end of the shard
   */
  public record Part(Slice vertexFields, int vertexCount, int examinedCount, Slice lastId) {}

  /** A part ends once it has read or returned this many bytes. */
  private static final int MAX_PART_BYTES = 128 << 10;

  private final VertexCursor cursor = new VertexCursor();
  private final Projection projection = new Projection();
  private final Slice label = new Slice();
  private final PropertyFilter filter = new PropertyFilter();
  private int maxRowCount;

  ScanVerticesOperator() {}

  /** Encodes the parameters. One part examines at most {@code maxRowCount} vertices. */
  public static void writeParameters(
      ScanVerticesRequest request, int maxRowCount, WireWriter output) {
    output.writeByte(SCAN_VERTICES).writeString(request.getLabel());
    FilterCompiler.writeProgram(request.hasFilter() ? request.getFilter() : null, output);
    Projection.write(Projection.selectNamedOrAll(request.getPropertiesList()), output);
    output.writeVarint(maxRowCount);
  }

  public static Part readPart(Slice record) {
    WireReader input = new WireReader(record.array(), record.offset(), record.length());
    return new Part(
        new Slice().readDelimited(input),
        input.readVarint32(),
        input.readVarint32(),
        new Slice().readDelimited(input));
  }

  @Override
  public void configure(WireReader parameters) {
    label.readDelimited(parameters);
    filter.readProgram(parameters);
    projection.read(parameters);
    maxRowCount = Math.ceilDiv(parameters.readVarint32(), 1 + filter.getCost());
  }

  @Override
  public void beginRecord(GraphStore store, Slice afterId, long maxVertexCount, WireWriter output) {
    cursor.openScan(store, afterId.isEmpty() ? null : afterId);
    int start = output.beginDelimited();
    int vertexCount = 0;
    int examinedCount = 0;
    int propertyBytes = 0;
    for (int rowCount = 1; cursor.next(); rowCount++) {
      examinedCount += cursor.exists() ? 1 : 0;
      if (cursor.exists() && (label.isEmpty() || cursor.label().equals(label))) {
        propertyBytes += cursor.getStoredPropertyBytes();
        if (filter.matches(cursor)) {
          writeVertex(output);
          vertexCount++;
        }
      }
      if (rowCount == maxRowCount
          || vertexCount == maxVertexCount
          || Math.max(propertyBytes, output.size() - start) > MAX_PART_BYTES) {
        output.endDelimited(start);
        cursor.id().writeDelimited(output.writeVarint(vertexCount).writeVarint(examinedCount));
        return;
      }
    }
    output.endDelimited(start);
    output.writeVarint(vertexCount).writeVarint(examinedCount).writeVarint(0);
  }

  private void writeVertex(WireWriter output) {
    int start = output.beginDelimitedField(ScanVerticesResponse.VERTICES_FIELD_NUMBER);
    cursor.id().writeTo(output);
    int propertiesStart = output.beginDelimitedField(Vertex.PROPERTIES_FIELD_NUMBER);
    cursor.writeProperties(projection.getNameFilter(), output);
    output.endDelimited(propertiesStart);
    output.writeVarintField(Vertex.VERSION_FIELD_NUMBER, cursor.version());
    output.endDelimited(start);
  }
}
