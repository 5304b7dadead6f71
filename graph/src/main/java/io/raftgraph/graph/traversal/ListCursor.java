package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over one edge list, ordered among its vertex's lists by its current edge. */
final class ListCursor implements EdgeRow, Comparable<ListCursor> {
  private final EdgeCursor cursor = new EdgeCursor();
  private EdgeDirection direction = EdgeDirection.OUT;
  private Slice label = new Slice();

  void selectList(EdgeDirection direction, Slice label, long expectedEdgeCount) {
    cursor.setExpectedEdgeCount(expectedEdgeCount);
    this.direction = direction;
    this.label = label;
  }

  /** Moves before the first edge of the window that follows {@code after} in edge order. */
  void open(GraphStore store, Slice vertex, long fromMs, long toMs, @Nullable EdgePosition after) {
    if (after == null || after.timestampMs() >= toMs) {
      cursor.open(store, vertex, direction, label, fromMs, toMs);
      return;
    }
    int order = after.compareList(direction, label);
    if (order == 0) {
      cursor.openAfter(
          store,
          vertex,
          direction,
          label,
          fromMs,
          after.timestampMs(),
          after.neighbor(),
          after.key());
    } else {
      cursor.open(
          store, vertex, direction, label, fromMs, after.timestampMs() + (order < 0 ? 1 : 0));
    }
  }

  boolean next() {
    return cursor.next();
  }

  EdgeCursor getCursor() {
    return cursor;
  }

  long getDegree() {
    return cursor.degree();
  }

  @Override
  public long timestampMs() {
    return cursor.timestampMs();
  }

  @Override
  public EdgeDirection direction() {
    return direction;
  }

  @Override
  public Slice label() {
    return label;
  }

  @Override
  public Slice neighbor() {
    return cursor.neighbor();
  }

  @Override
  public Slice key() {
    return cursor.key();
  }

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
    if (!projection.selectsNone()) {
      cursor.writeProperties(projection.getNameFilter(), output);
    }
  }

  @Override
  public int compareTo(ListCursor other) {
    int order = Long.compare(other.timestampMs(), timestampMs());
    if (order == 0) {
      order = direction.compareTo(other.direction);
    }
    return order != 0 ? order : label.compareTo(other.label);
  }
}
