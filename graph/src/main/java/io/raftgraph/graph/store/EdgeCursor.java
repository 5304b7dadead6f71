package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor over one edge list. Edges come by descending timestamp, then by ascending
 * neighbor label, neighbor key and edge key, each compared by its UTF-8 bytes.
 *
 * <p>If the view changes between two calls of {@link #next}, the cursor continues after its current
 * position in the new state. Returned slices are valid until the cursor moves. Not thread-safe.
 */
public final class EdgeCursor implements PropertySource {
  private final MergedListReader reader = new MergedListReader();
  private final ListId listId = new ListId();
  private final PositionEncoder positionEncoder = new PositionEncoder();
  private final WireWriter idBuffer = new WireWriter();
  private final WireWriter neighborBuffer = new WireWriter();
  private final WireWriter neighborKeyBuffer = new WireWriter(0);
  private final WireWriter keyBuffer = new WireWriter(0);
  private final WireWriter propertiesBuffer = new WireWriter();

  private final Slice neighbor = new Slice();
  private final Slice neighborLabel = new Slice();
  private final Slice neighborKey = new Slice();
  private final Slice key = new Slice();
  private final Slice properties = new Slice();
  private GraphView view = Snapshot.EMPTY;
  private long modificationCount;
  private long fromMs;
  private long degree;
  private long expectedEdgeCount = Long.MAX_VALUE;
  private @Nullable EdgeRecord startPosition;
  private EdgeRecord record = new EdgeRecord();
  private boolean started;
  private boolean finished = true;

  public EdgeCursor open(GraphView source, Slice vertex, EdgeDirection direction, Slice label) {
    return open(source, vertex, direction, label, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Opens the window {@code fromMs <= t < toMs}. {@code Long.MAX_VALUE} means no upper bound. */
  public EdgeCursor open(
      GraphView source,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      long fromMs,
      long toMs) {
    startPosition = toMs == Long.MAX_VALUE ? null : positionEncoder.encodeTimestamp(toMs - 1);
    openList(source, vertex, direction, label, fromMs);
    finished = toMs == Long.MIN_VALUE;
    return this;
  }

  /**
   * Opens the edges that follow the position ({@code timestampMs}, {@code afterNeighbor}, {@code
   * afterKey}), which need not exist, and that are not older than {@code fromMs}.
   */
  public EdgeCursor openAfter(
      GraphView source,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      long fromMs,
      long timestampMs,
      Slice afterNeighbor,
      Slice afterKey) {
    startPosition = positionEncoder.encodePosition(source, timestampMs, afterNeighbor, afterKey);
    openList(source, vertex, direction, label, fromMs);
    return this;
  }

  /** Opens the edges that follow {@code position}, which must not change; null opens all. */
  void openAfter(
      GraphView source,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      @Nullable EdgeRecord position) {
    startPosition = position;
    openList(source, vertex, direction, label, Long.MIN_VALUE);
  }

  EdgeRecord getRecord() {
    return record;
  }

  /** Moves to one edge half, if it exists. {@link #next} then returns false. */
  public boolean find(
      GraphView source,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice edgeNeighbor,
      Slice edgeKey) {

    view = source;
    locateList(vertex, direction, label);
    finished = true;
    EdgeRecord found =
        reader.findIdentity(positionEncoder.encodePosition(source, 0, edgeNeighbor, edgeKey));
    if (found != null) {
      record = found;
    }
    return found != null;
  }

  /** Sets how many edges the caller usually reads of a list. Only performance depends on it. */
  public void setExpectedEdgeCount(long edgeCount) {
    expectedEdgeCount = edgeCount;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean next() {
    if (finished) {
      return false;
    }
    if (!started || modificationCount != view.modificationCount) {
      seek();
    }
    EdgeRecord next = reader.next();
    if (next == null || next.timestampMs < fromMs) {
      finished = true;
      return false;
    }
    if (record != next) {
      record = next;
    }
    return true;
  }

  /**
   * Starts {@code run} after the current edge, for edges newer than {@code excludedMs}. {@link
   * #endRun} must follow before the view changes.
   */
  public void beginRun(EdgeRun run, long excludedMs) {
    reader.openRun(run, fromMs > excludedMs ? fromMs - 1 : excludedMs);
  }

  /** Moves to the last edge that {@code run} has read. */
  public void endRun(EdgeRun run) {
    record.moveTo(run.getRecordOffset());
  }

  /** Returns the number of edges in the whole list, regardless of the window. */
  public long degree() {
    return degree;
  }

  public long timestampMs() {
    return record.timestampMs;
  }

  public long version() {
    return Varints.readLong(record.array, record.versionOffset());
  }

  /** Returns the encoded id of the vertex at the other end. */
  public Slice neighbor() {
    VertexIds.write(neighborLabel(), neighborKey(), neighborBuffer.clear());
    return neighbor.wrap(neighborBuffer);
  }

  public Slice neighborLabel() {
    return view.labels.resolveSymbol(record.array, record.identityOffset, neighborLabel);
  }

  public Slice neighborKey() {
    return KeyCodec.decodeKey(
        record.array, record.neighborKeyOffset(), neighborKeyBuffer, neighborKey);
  }

  public Slice key() {
    return KeyCodec.decodeKey(record.array, record.keyOffset(), keyBuffer, key);
  }

  /** Returns the encoded {@code PropertyMap}. */
  public Slice properties() {
    writeProperties(null, propertiesBuffer.clear());
    return properties.wrap(propertiesBuffer);
  }

  public int getStoredPropertyBytes() {
    return record.end - record.propertiesOffset();
  }

  void clearUsedPropertyIds(BitSet ids) {
    PropertyCodec.clearUsedIds(
        record.array, record.propertiesOffset(), record.end, view.propertyPrefixes, ids);
  }

  /** Appends the properties that {@code nameFilter} accepts, or all, as a {@code PropertyMap}. */
  public void writeProperties(@Nullable Predicate<Slice> nameFilter, WireWriter output) {
    PropertyCodec.expand(
        record.array,
        record.propertiesOffset(),
        record.end,
        view.propertyPrefixes,
        nameFilter,
        output);
  }

  /** Points {@code result} at one property, without decoding the others. */
  @Override
  public boolean findProperty(Slice name, PropertyReader result) {
    return PropertyCodec.findProperty(
        record.array, record.propertiesOffset(), record.end, name, view.propertyPrefixes, result);
  }

  private void openList(
      GraphView source, Slice vertex, EdgeDirection direction, Slice label, long fromMs) {
    // Otherwise a lookup of a neighbor could apply the queue during a run.
    source.applyQueue();
    this.fromMs = fromMs;
    view = source;
    started = false;
    finished = false;
    locateList(vertex, direction, label);
  }

  private void locateList(Slice vertex, EdgeDirection direction, Slice label) {
    ListId.writeId(vertex, direction, view.labels.findId(label), label, idBuffer.clear());
    view.applyQueueFor(listId.wrap(idBuffer.array(), 0).vertexHash, true);
    degree = reader.locate(view, listId);
    modificationCount = view.modificationCount;
  }

  private void seek() {
    if (modificationCount != view.modificationCount) {
      if (started) {
        startPosition = record.copySortKey();
      }
      // The label is encoded again because it may have entered the dictionary meanwhile.
      Slice label = ListId.getLabel(listId.listKey(), view.labels, new Slice()).copy();
      locateList(listId.vertex().copy(), ListId.getDirection(listId.listKey()), label);
    }
    reader.seek(startPosition, fromMs, expectedEdgeCount);
    started = true;
  }
}
