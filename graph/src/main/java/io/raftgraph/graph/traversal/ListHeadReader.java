package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeRun;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Answers expansions from list heads: the neighbors and timestamps of a list's newest edges. A head
 * does not depend on the step's window, and serves every smaller limit. Not thread-safe.
 *
 * <pre>
 * head = id of the ListHeads:i64, degree:i64, size:i32, direction:i8, delimited label,
 *        delimited vertex, edge*
 * edge = as in {@link EdgeListReader}, with only the timestamp as its details
 * </pre>
 */
public final class ListHeadReader {
  /** The largest limit of a step that reads heads. */
  static final int MAX_LIMIT = 64;

  private static final int DETAILS_BYTES = 1 + Long.BYTES;

  private final OffHeapCache cache;
  private final OffHeapCache.Writer cacheWriter;
  private final ExpandParameters parameters;
  private final WireWriter head = new WireWriter(1 << 13);
  private final WireReader input = new WireReader();
  private final Slice field = new Slice();
  private final EdgeCursor cursor = new EdgeCursor();
  private final EdgeRun run = new EdgeRun();

  /** Creates a reader for the operators that {@code read} is configured with. */
  public ListHeadReader(LocalRead read, OffHeapCache cache, int writerIndex) {
    this.parameters = read.getExpandParameters();
    this.cache = cache;
    this.cacheWriter = cache.createWriter(writerIndex);
  }

  /**
   * Appends what {@link LocalRead#readItem} does, without using the store. Returns the number of
   * examined edges, or -1 if no sufficient head is cached; the appended bytes are then incomplete.
   */
  public int readCachedItem(ListHeads heads, Slice vertex, long argument, WireWriter output) {
    return cache.readEntry(parameters.hashList(vertex), head)
        ? selectEdges(heads, vertex, argument, output)
        : -1;
  }

  /** Like {@link #readCachedItem}, but loads and caches the head. Requires a shared read. */
  public int loadItem(ListHeads heads, Slice vertex, long argument, WireWriter output) {
    Slice label = parameters.labels.get(0);
    cursor.setExpectedEdgeCount(parameters.limit);
    cursor.open(heads.store, vertex, parameters.getFirstDirection(), label);
    int sizeOffset =
        head.clear().writeLong(heads.id).writeLong(cursor.degree()).reserve(Integer.BYTES);
    label.writeDelimited(head.writeBoolean(parameters.followsOut));
    vertex.writeDelimited(head);
    // The edge after the limit tells whether the limit drops a match.
    loadEdges((int) Math.min(cursor.degree(), parameters.limit + 1));
    head.setInt(sizeOffset, head.size());
    heads.markUsed();
    cacheWriter.putEntry(parameters.hashList(vertex), head);
    return selectEdges(heads, vertex, argument, output);
  }

  private void loadEdges(int edgeCount) {
    int remainingCount = edgeCount;
    while (remainingCount > 0 && cursor.next()) {
      cursor.neighbor().writeDelimited(head);
      head.writeByte(Long.BYTES).writeLong(cursor.timestampMs());
      if (--remainingCount > 0) {
        remainingCount -= loadRun(remainingCount);
      }
    }
  }

  private int loadRun(int maxCount) {
    cursor.beginRun(run);
    int offset = head.reserve((maxCount + 1) * EdgeRun.MAX_FIELD_BYTES);
    byte[] target = head.array();
    int count = 0;
    for (; count < maxCount && run.next(); count++) {
      offset = run.writeNeighbor(target, offset);
      target[offset] = Long.BYTES;
      offset = run.writeTimestamp(target, offset + 1);
    }
    head.truncate(offset);
    cursor.endRun(run);
    return count;
  }

  private int selectEdges(ListHeads heads, Slice vertex, long argument, WireWriter output) {
    long id = input.wrap(head.array(), 0, head.size()).readLong();
    long degree = input.readLong();
    int end = input.readInt();
    if (id != heads.id
        || input.readBoolean() != parameters.followsOut
        || !field.readDelimited(input).equals(parameters.labels.get(0))
        || !field.readDelimited(input).equals(vertex)) {
      return -1;
    }
    int statusOffset = LocalRead.beginItem(output);
    int edgeCount = 0;
    if (degree > parameters.maxDegree) {
      output.writeByte(EdgeListReader.SKIPPED);
    } else {
      edgeCount = copyEdges(input.position(), end, degree, argument, output);
    }
    LocalRead.endItem(statusOffset, edgeCount, output);
    return edgeCount;
  }

  /** Appends the record. Returns the number of selected edges, or -1 if the head is too short. */
  private int copyEdges(int start, int end, long degree, long argument, WireWriter output) {
    long fromMs = Math.max(parameters.fromMs, argument);
    int limit = (int) parameters.limit;
    int detailsBytes = parameters.returnsEdges ? Long.BYTES : 0;
    boolean selectsAll = parameters.onlyNeighbor.isEmpty();
    int statusOffset = output.reserve(end);
    byte[] source = head.array();
    byte[] target = output.array();
    int targetOffset = statusOffset + 1;
    int offset = start;
    int count = 0;
    byte status = EdgeListReader.COMPLETE;
    for (; offset < end; count++) {
      int neighborEnd = Varints.skipDelimited(source, offset);
      if (ShortRanges.getLong(source, neighborEnd + 1) < fromMs) {
        break;
      }
      if (count == limit) {
        status = EdgeListReader.LIMITED;
        break;
      }
      if (selectsAll
          || Varints.wrapDelimited(source, offset, field).equals(parameters.onlyNeighbor)) {
        targetOffset =
            ShortRanges.appendRange(source, offset, neighborEnd - offset, target, targetOffset);
        target[targetOffset] = (byte) detailsBytes;
        ShortRanges.setLong(target, targetOffset + 1, ShortRanges.getLong(source, neighborEnd + 1));
        targetOffset += 1 + detailsBytes;
      }
      offset = neighborEnd + DETAILS_BYTES;
    }
    target[statusOffset] = status;
    output.truncate(targetOffset);
    return offset < end || count == degree ? count : -1;
  }
}
