package io.raftgraph.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.ListCursor;
import io.raftgraph.index.list.RunFilter;
import io.raftgraph.index.list.SelectedEdges;
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.index.record.StoredProperties;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over one edge list, in edge order. The accessors of an edge may be called after
 * {@link #next} has returned true, until the read ends. Slices are valid until the cursor moves.
 */
public final class IndexedEdgeCursor extends IndexedElement {
  private final IndexReader reader;
  private final ListCursor list = new ListCursor();
  private final OmittedEdges omitted = new OmittedEdges();
  private final Slice entries = new Slice();

  private @Nullable IndexedLabel label;
  private int integerMask;
  private long readNumber = -1;
  private long fromMs;
  private long timestampMs;

  /** The ranks of the remaining edges, of which those before {@link #fromMs} do not count. */
  private int nextRank;

  private int endRank;

  /** Whether {@link #moveTo}, and not {@link #open}, has opened {@link #list}. */
  private boolean isOpenAtLeaf;

  public IndexedEdgeCursor(IndexReader reader) {
    this.reader = reader;
  }

  public IndexedEdgeCursor open(int vertex, IndexedLabel edgeLabel, EdgeDirection direction) {
    return open(vertex, edgeLabel, direction, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /**
   * Opens the window {@code windowFromMs <= t < toMs}. {@code Long.MAX_VALUE} means no upper bound.
   * {@code vertex} may be NO_VERTEX.
   */
  public IndexedEdgeCursor open(
      int vertex, IndexedLabel edgeLabel, EdgeDirection direction, long windowFromMs, long toMs) {
    if (!edgeLabel.hasDirection(direction)) {
      throw new IllegalArgumentException("the index lacks the direction " + direction);
    }
    long record = reader.findRecord(vertex);
    int sectionId = VertexRecords.getListSection(edgeLabel, direction);
    list.open(
        VertexRecords.findSection(record, sectionId), VertexRecords.getColumnCount(edgeLabel));
    if (edgeLabel.getMaxEdgeCount(direction) == IndexedLabel.ALL_EDGES) {
      omitted.clear();
    } else {
      omitted.readEntry(record, sectionId);
    }
    label = edgeLabel;
    integerMask = edgeLabel.getIntegerMask();
    readNumber = reader.getReadNumber();
    isOpenAtLeaf = false;
    fromMs = windowFromMs;
    nextRank = toMs == Long.MAX_VALUE ? 0 : list.countEdgesFrom(toMs);
    endRank = list.getDegree();
    return this;
  }

  /**
   * Opens the edges that follow the position ({@code afterTimestampMs}, {@code afterNeighbor},
   * {@code afterKey}), which need not exist, and that are not older than {@code windowFromMs}.
   */
  public IndexedEdgeCursor openAfter(
      int vertex,
      IndexedLabel edgeLabel,
      EdgeDirection direction,
      long windowFromMs,
      long afterTimestampMs,
      Slice afterNeighbor,
      Slice afterKey) {
    open(vertex, edgeLabel, direction, windowFromMs, Long.MAX_VALUE);
    int position = list.searchPosition(afterTimestampMs, afterNeighbor, afterKey, reader.ids);
    nextRank = position >= 0 ? position + 1 : ~position;
    return this;
  }

  /** Returns what the list that was last opened lacks. No other method includes those edges. */
  public OmittedEdges getOmittedEdges() {
    return omitted;
  }

  /** Returns the number of stored edges in the whole list, regardless of the window. */
  public long degree() {
    return list.getDegree();
  }

  /** Returns the number of edges of the window after the current one, without reading them. */
  public int countRemaining() {
    reader.checkReadNumber(readNumber);
    int count = Math.max(0, Math.min(endRank, list.countEdgesFrom(fromMs)) - nextRank);
    if (nextRank > 0) {
      list.moveTo(nextRank - 1);
    }
    return count;
  }

  public boolean next() {
    reader.checkReadNumber(readNumber);
    if (nextRank >= endRank) {
      return false;
    }
    list.moveTo(nextRank);
    timestampMs = list.getTimestampMs();
    if (timestampMs < fromMs) {
      endRank = nextRank;
      return false;
    }
    nextRank++;
    return true;
  }

  /**
   * Moves over some following edges, and appends up to {@code maxCount} of them that {@code filter}
   * accepts, each with {@code tag}. Returns the number of edges that it has passed. If that is 0,
   * only {@link #next} can continue. No edge is current afterwards.
   */
  public int selectRun(RunFilter filter, int maxCount, long tag, SelectedEdges output) {
    reader.checkReadNumber(readNumber);
    if (nextRank >= endRank) {
      return 0;
    }
    list.moveTo(nextRank);
    int readCount = list.selectRun(filter, fromMs, maxCount, tag, output);
    nextRank += readCount;
    return readCount;
  }

  /** Returns what {@link #moveTo} needs to find the current edge again in the same read. */
  public long getPosition() {
    return list.getPosition();
  }

  /**
   * Moves to an edge with {@code edgeLabel} whose {@link #getPosition} any cursor has returned in
   * this read. No edge follows it.
   */
  public void moveTo(IndexedLabel edgeLabel, long position) {
    if (!isOpenAtLeaf || readNumber != reader.getReadNumber() || !list.isInLeaf(position)) {
      isOpenAtLeaf = true;
      list.openLeafAt(position, VertexRecords.getColumnCount(edgeLabel));
      label = edgeLabel;
      integerMask = edgeLabel.getIntegerMask();
      readNumber = reader.getReadNumber();
    }
    list.moveToPosition(position);
    timestampMs = list.getTimestampMs();
    endRank = 0;
  }

  public long timestampMs() {
    return timestampMs;
  }

  public int neighbor() {
    return list.getNeighbor();
  }

  public Slice key() {
    return list.getKey();
  }

  /** Only a label with whole edges has versions. */
  public long version() {
    if (!getStoredLabel().isWhole()) {
      throw new IllegalStateException("the index lacks the versions of this label's edges");
    }
    byte[] tail = list.getTail().array();
    return Varints.readLong(tail, KeyCodec.skipKey(tail, 0));
  }

  /** Returns whether {@link #getInteger} has the value. If not, it may be absent or of any type. */
  public boolean hasInteger(int propertyIndex) {
    return ((integerMask & ~list.getEmptyMask()) & (1 << propertyIndex)) != 0;
  }

  public long getInteger(int propertyIndex) {
    return CodedInputStream.decodeZigZag64(list.getValue(Columns.FIRST_PROPERTY + propertyIndex));
  }

  @Override
  public int getStoredPropertyBytes() {
    return list.getTailLength();
  }

  @Override
  IndexedLabel getStoredLabel() {
    return requireNonNull(label);
  }

  @Override
  Slice readEntries() {
    Slice tail = list.getTail();
    int offset = KeyCodec.skipKey(tail.array(), 0);
    if (getStoredLabel().isWhole()) {
      offset = Varints.skip(tail.array(), offset);
    }
    return entries.wrap(tail.array(), offset, tail.end() - offset);
  }

  /** Its first bytes are the stored key. */
  @Override
  byte[] getEntryArray() {
    return list.getTail().array();
  }

  @Override
  int writeColumnField(int propertyIndex, byte[] array, int offset) {
    int kind = StoredProperties.getColumnKind(getStoredLabel().getPropertyType(propertyIndex));
    long value = list.getValue(Columns.FIRST_PROPERTY + propertyIndex);
    if (kind == Property.DOUBLE_VALUE_FIELD_NUMBER) {
      array[offset] = (byte) (kind << 3 | WireFormat.WIRETYPE_FIXED64);
      ShortRanges.setLong(array, offset + 1, value);
      return offset + 1 + Long.BYTES;
    }
    array[offset] = (byte) (kind << 3);
    return WireWriter.setVarint(array, offset + 1, value);
  }

  @Override
  int getFilledColumnMask() {
    return getStoredLabel().getColumnMask() & ~list.getEmptyMask();
  }

  @Override
  boolean readColumn(int propertyIndex, PropertyReader result) {
    int kind = StoredProperties.getColumnKind(getStoredLabel().getPropertyType(propertyIndex));
    if (kind == 0 || !isColumnFilled(propertyIndex)) {
      return false;
    }
    result.setWireValue(kind, list.getValue(Columns.FIRST_PROPERTY + propertyIndex));
    return true;
  }

  private boolean isColumnFilled(int propertyIndex) {
    return (list.getEmptyMask() & (1 << propertyIndex)) == 0;
  }
}
