package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.Degree;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one vertex. The record is empty if the filter rejects the vertex; a vertex that does not
 * exist has no properties. Otherwise it is the version (0 if the vertex does not exist), the
 * delimited {@code PropertyMap}, and the {@code degrees} fields of a {@link GetResponse}.
 */
public final class GetVertexOperator implements LocalOperator {

  private final StoredVertexRow storedRow = new StoredVertexRow();
  private final Projection projection = new Projection();
  private final PropertyFilter filter = new PropertyFilter();
  private boolean includesDegrees;
  private int beginCost;

  GetVertexOperator() {}

  /** Encodes the parameters. A null {@code propertyNames} selects all properties. */
  public static void writeParameters(
      @Nullable Filter filter,
      @Nullable List<String> propertyNames,
      boolean includesDegrees,
      WireWriter output) {
    output.writeByte(GET_VERTEX).writeBoolean(includesDegrees);
    FilterCompiler.writeProgram(filter, output);
    Projection.write(propertyNames, output);
  }

  /** Appends {@code record} as fields of a {@link GetResponse}. */
  public static void writeGetResponse(Slice record, WireWriter output) {
    WireReader input = new WireReader(record.array(), record.offset(), record.length());
    long version = input.readVarint();
    output.writeVarintField(GetResponse.FOUND_FIELD_NUMBER, version == 0 ? 0 : 1);
    Projection.writeAsField(
        new Slice().readDelimited(input), GetResponse.PROPERTIES_FIELD_NUMBER, output);
    output.writeVarintField(GetResponse.VERSION_FIELD_NUMBER, version);
    output.writeRaw(input.array(), input.position(), input.remaining());
  }

  /** Appends {@code record} as the fields of a {@link Vertex} that follow its id. */
  public static void writeVertexDetails(Slice record, WireWriter output) {
    WireReader input = new WireReader(record.array(), record.offset(), record.length());
    long version = input.readVarint();
    if (version != 0) {
      new Slice().readDelimited(input).writeField(output, Vertex.PROPERTIES_FIELD_NUMBER);
      output.writeVarintField(Vertex.VERSION_FIELD_NUMBER, version);
    }
  }

  /** Points {@code result} at the encoded {@code PropertyMap} of a record that is not empty. */
  public static void getProperties(Slice record, Slice result) {
    Varints.wrapDelimited(record.array(), Varints.skip(record.array(), record.offset()), result);
  }

  /** Reads the first parameter. */
  static boolean readIncludesDegrees(WireReader parameters) {
    return parameters.readBoolean();
  }

  @Override
  public void configure(WireReader parameters) {
    includesDegrees = readIncludesDegrees(parameters);
    filter.readProgram(parameters);
    projection.read(parameters);
  }

  @Override
  public void beginRecord(GraphStore store, Slice vertex, long argument, WireWriter output) {
    storedRow.cursor.find(store, vertex);
    beginCost = storedRow.getSearchCost();
    if (writeRow(storedRow, output) && includesDegrees) {
      writeDegrees(output);
    }
  }

  @Override
  public int getBeginCost() {
    return beginCost;
  }

  /** Returns whether {@link #writeRow} writes the whole record. */
  boolean readsOnlyRow() {
    return !includesDegrees;
  }

  /** Appends the record up to its degrees, and returns whether the filter accepts {@code row}. */
  boolean writeRow(VertexRow row, WireWriter output) {
    if (!filter.matches(row)) {
      return false;
    }
    int start = output.writeVarint(row.version()).beginDelimited();
    row.writeProperties(projection, output);
    output.endDelimited(start);
    return true;
  }

  private void writeDegrees(WireWriter output) {
    for (var list : storedRow.cursor.edgeLists()) {
      beginCost++;
      int start = output.beginDelimitedField(GetResponse.DEGREES_FIELD_NUMBER);
      if (list.direction() == EdgeDirection.IN) {
        output.writeVarintField(Degree.DIRECTION_FIELD_NUMBER, Direction.IN_VALUE);
      }
      list.label().writeField(output, Degree.LABEL_FIELD_NUMBER);
      output.writeVarintField(Degree.COUNT_FIELD_NUMBER, list.degree());
      output.endDelimited(start);
    }
  }
}
