package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.wire.WireWriter;

/** The row at the position of {@link #cursor}. */
final class StoredVertexRow implements VertexRow {
  final VertexCursor cursor = new VertexCursor();

  @Override
  public long version() {
    return cursor.version();
  }

  @Override
  public int getStoredPropertyBytes() {
    return cursor.getStoredPropertyBytes();
  }

  @Override
  public Slice properties() {
    return cursor.properties();
  }

  @Override
  public boolean findProperty(Slice name, PropertyReader reader) {
    return cursor.findProperty(name, reader);
  }

  @Override
  public void writeProperties(Projection projection, WireWriter output) {
    cursor.writeProperties(projection.getNameFilter(), output);
  }
}
