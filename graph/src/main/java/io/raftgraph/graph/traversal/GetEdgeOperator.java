package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one edge; the item is its source. The record is an encoded {@link GetResponse}. */
public final class GetEdgeOperator implements LocalOperator {
  private final EdgeCursor cursor = new EdgeCursor();
  private final Projection projection = new Projection();
  private final Slice label = new Slice();
  private final Slice target = new Slice();
  private final Slice key = new Slice();

  GetEdgeOperator() {}

  /** Encodes the parameters. A null {@code propertyNames} selects all properties. */
  public static void writeParameters(
      GetRequest.EdgeId edge, @Nullable List<String> propertyNames, WireWriter output) {
    output
        .writeByte(GET_EDGE)
        .writeString(edge.getLabel())
        .writeMessage(edge.getTarget())
        .writeString(edge.getKey());
    Projection.write(propertyNames, output);
  }

  @Override
  public void configure(WireReader parameters) {
    label.readDelimited(parameters);
    target.readDelimited(parameters);
    key.readDelimited(parameters);
    projection.read(parameters);
  }

  @Override
  public void beginRecord(GraphStore store, Slice source, long argument, WireWriter output) {
    if (!cursor.find(store, source, EdgeDirection.OUT, label, target, key)) {
      return;
    }
    WireWriter properties = new WireWriter();
    projection.writeSelected(cursor.properties(), properties);
    output.writeVarintField(GetResponse.FOUND_FIELD_NUMBER, 1);
    Projection.writeAsField(
        new Slice().wrap(properties), GetResponse.PROPERTIES_FIELD_NUMBER, output);
    output.writeVarintField(GetResponse.VERSION_FIELD_NUMBER, cursor.version());
    output.writeVarintField(GetResponse.TIMESTAMP_MS_FIELD_NUMBER, cursor.timestampMs());
  }
}
