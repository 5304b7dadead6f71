package io.raftgraph.graph.store;

import static java.util.Objects.requireNonNull;

import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over all rows of a view: each vertex in scan order, followed by its edge halves by
 * direction, label and list order. A position is logical, so it is valid for any view of the shard.
 * It contains user keys. One thread at a time uses a cursor; many cursors may share an immutable
 * view, which the caller keeps open.
 */
public final class RowCursor {
  private final GraphView view;
  private final VertexCursor vertices = new VertexCursor();
  private final EdgeCursor edges = new EdgeCursor();
  private final ArrayDeque<EdgeList> remainingLists = new ArrayDeque<>();
  private final byte[] startPosition;
  private final Predicate<EdgeList> listFilter;

  /** The list that {@link #edges} reads, or null on a vertex row. */
  private @Nullable EdgeList list;

  private boolean hasMoved;
  private boolean continuesList;

  /**
   * Starts after {@code position}, which is a result of {@link #getPosition} or empty for the
   * start.
   *
   * @throws MalformedDataException if {@code position} is neither
   */
  public RowCursor(GraphView view, byte[] position) {
    this(view, position, _ -> true);
  }

  /** Skips the lists that {@code listFilter} rejects, except one that contains {@code position}. */
  public RowCursor(GraphView view, byte[] position, Predicate<EdgeList> listFilter) {
    this.view = view;
    this.listFilter = listFilter;
    startPosition = position;
    vertices.openScan(view, null);
    if (position.length > 0) {
      resumeAfter(new WireReader(position));
    }
  }

  public boolean next() {
    hasMoved = true;
    continuesList = true;
    while (list == null || !edges.next()) {
      continuesList = false;
      list = remainingLists.poll();
      if (list != null) {
        edges.open(view, vertices.id(), list.direction(), list.label());
      } else if (!vertices.next()) {
        return false;
      } else {
        addEdgeLists();
        if (vertices.exists()) {
          return true;
        }
      }
    }
    return true;
  }

  /** Returns the position of the current row. Undefined once {@link #next} has returned false. */
  public byte[] getPosition() {
    if (!hasMoved) {
      return startPosition;
    }
    WireWriter position = new WireWriter();
    vertex().writeDelimited(position);
    if (!isVertex()) {
      position.writeBoolean(direction() == EdgeDirection.IN).writeLong(timestampMs());
      label().writeDelimited(position);
      neighbor().writeDelimited(position);
      key().writeDelimited(position);
    }
    return position.toByteArray();
  }

  /** Returns whether the current row is an edge of the same list as the row before it. */
  public boolean continuesList() {
    return continuesList;
  }

  public boolean isVertex() {
    return list == null;
  }

  /** Returns the id of the vertex, or of the vertex at which the edge half is stored. */
  public Slice vertex() {
    return vertices.id();
  }

  public long version() {
    return isVertex() ? vertices.version() : edges.version();
  }

  public Slice properties() {
    return isVertex() ? vertices.properties() : edges.properties();
  }

  void clearUsedPropertyIds(BitSet ids) {
    if (isVertex()) {
      vertices.clearUsedPropertyIds(ids);
    } else {
      edges.clearUsedPropertyIds(ids);
    }
  }

  /** This and the following accessors are for edge rows only. */
  public EdgeDirection direction() {
    return requireNonNull(list).direction();
  }

  public Slice label() {
    return requireNonNull(list).label();
  }

  public Slice neighbor() {
    return edges.neighbor();
  }

  public Slice source() {
    return direction() == EdgeDirection.OUT ? vertex() : neighbor();
  }

  public Slice target() {
    return direction() == EdgeDirection.OUT ? neighbor() : vertex();
  }

  public Slice key() {
    return edges.key();
  }

  public long timestampMs() {
    return edges.timestampMs();
  }

  private void addEdgeLists() {
    for (EdgeList candidate : vertices.edgeLists()) {
      if (listFilter.test(candidate)) {
        remainingLists.add(candidate);
      }
    }
  }

  private void resumeAfter(WireReader position) {
    vertices.openScan(view, readVertexId(position));
    addEdgeLists();
    if (!position.hasRemaining()) {
      return;
    }
    EdgeDirection direction = position.readBoolean() ? EdgeDirection.IN : EdgeDirection.OUT;
    long timestampMs = position.readLong();
    Slice label = Slice.of(position.readBytes());
    Slice neighbor = readVertexId(position);
    Slice key = Slice.of(position.readBytes());
    edges.openAfter(
        view, vertices.id(), direction, label, Long.MIN_VALUE, timestampMs, neighbor, key);
    EdgeList resumedList = new EdgeList(direction, label, edges.degree());
    remainingLists.removeIf(other -> EdgeList.ORDER.compare(other, resumedList) <= 0);
    list = resumedList;
  }

  /** Positions come back from clients, so the id is parsed and encoded again. */
  private static Slice readVertexId(WireReader position) {
    VertexId id = position.readMessage(VertexId.parser());
    return Slice.of(
        VertexId.newBuilder().setLabel(id.getLabel()).setKey(id.getKey()).build().toByteArray());
  }
}
