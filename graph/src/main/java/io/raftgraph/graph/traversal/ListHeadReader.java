package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeRun;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Answers expansions from list heads: the neighbors and timestamps of a list's newest edges. A head
 * serves every smaller limit, and every window that ends after its newest edge. Not thread-safe.
 *
 * <pre>
 * head = edge*, key, (timestamp:i64, end offset of the edge:u24)*, padding, offset of the key:i32
 * edge = as in {@link EdgeListReader}, without details
 * key  = id of the StoreCache:i64, direction:i8, delimited label, delimited vertex, degree:i64, edge count:i8
 * </pre>
 *
 * <p>Most results are therefore a prefix of a head, which is copied to the output and truncated.
 */
final class ListHeadReader {
  /** The largest limit of a step that reads heads. */
  static final int MAX_LIMIT = 128;

  private static final int POSITION_BYTES = Long.BYTES + 3;

  /** Bounds the time in which {@link #loadItem} counts a window without yielding. */
  private static final int MAX_COUNTED_EDGES = 2048;

  private final LocalRead read;
  private final OffHeapCache cache;
  private final OffHeapCache.Writer cacheWriter;
  private final ExpandParameters parameters;
  private final WireWriter head = new WireWriter(1 << 13);
  private final byte[] positions = new byte[(MAX_LIMIT + 1) * POSITION_BYTES];
  private final WireReader input = new WireReader();
  private final Slice field = new Slice();
  private final EdgeCursor cursor = new EdgeCursor();
  private final VertexCursor vertexCursor = new VertexCursor();
  private final EdgeRun run = new EdgeRun();

  ListHeadReader(LocalRead read, OffHeapCache cache, OffHeapCache.Writer cacheWriter) {
    this.parameters = read.getExpandParameters();
    this.read = read;
    this.cache = cache;
    this.cacheWriter = cacheWriter;
  }

  int readCachedItem(
      StoreCache heads, Slice vertex, long vertexHash, long argument, WireWriter output) {
    int start = beginRecord(output);
    return cache.appendEntry(parameters.hashList(vertexHash), output)
        ? selectEdges(heads, vertex, argument, start, output)
        : -1;
  }

  int loadItem(StoreCache heads, Slice vertex, long vertexHash, long argument, WireWriter output) {
    Slice label = parameters.labels.get(0);
    cursor.setExpectedEdgeCount(parameters.limit);
    cursor.open(heads.store, vertex, parameters.getFirstDirection(), label);
    long degree = cursor.degree();
    if (degree == 0 && parameters.checksExistence) {
      // No head tells whether its vertex exists.
      int recordOffset = LocalRead.beginItem(output);
      boolean exists = vertexCursor.find(heads.store, vertex);
      LocalRead.endItem(
          recordOffset,
          0,
          output.writeByte(exists ? EdgeListReader.COMPLETE : EdgeListReader.MISSING));
      return 0;
    }
    if (parameters.needsWindowCount(degree)
        || (cursor.next() && cursor.timestampMs() >= parameters.toMs)) {
      return read.readItem(
          heads.store, vertex, argument, MAX_COUNTED_EDGES, Integer.MAX_VALUE, output);
    }
    // The edge after the limit tells whether the limit drops a match.
    int edgeCount = loadEdges((int) Math.min(degree, parameters.limit + 1));
    int keyOffset = head.size();
    label.writeDelimited(head.writeLong(heads.id).writeBoolean(parameters.followsOut));
    vertex.writeDelimited(head);
    head.writeLong(degree).writeByte(edgeCount).writeRaw(positions, 0, edgeCount * POSITION_BYTES);
    heads.putEntry(cacheWriter, parameters.hashList(vertexHash), head, keyOffset);
    int start = beginRecord(output);
    return selectEdges(
        heads, vertex, argument, start, output.writeRaw(head.array(), 0, head.size()));
  }

  /** Returns the offset of the record's first edge. */
  private static int beginRecord(WireWriter output) {
    LocalRead.beginItem(output);
    return output.writeByte(EdgeListReader.COMPLETE).size();
  }

  /**
   * Fills {@link #head} and {@link #positions} from the cursor's current edge on, and returns the
   * number of edges.
   */
  private int loadEdges(int maxCount) {
    head.clear();
    int count = 0;
    while (count < maxCount && (count == 0 || cursor.next())) {
      cursor.neighbor().writeDelimited(head);
      ShortRanges.setLong(positions, count * POSITION_BYTES, cursor.timestampMs());
      endEdge(count++);
      if (count < maxCount) {
        cursor.beginRun(run, Long.MIN_VALUE);
        while (count < maxCount && run.next()) {
          int offset = head.reserve(2 * EdgeRun.MAX_FIELD_BYTES);
          head.truncate(run.writeNeighbor(head.array(), offset));
          run.writeTimestamp(positions, count * POSITION_BYTES);
          endEdge(count++);
        }
        cursor.endRun(run);
      }
    }
    return count;
  }

  private void endEdge(int index) {
    int endOffset = head.writeByte(0).size();
    positions[index * POSITION_BYTES + Long.BYTES] = (byte) endOffset;
    positions[index * POSITION_BYTES + Long.BYTES + 1] = (byte) (endOffset >>> Byte.SIZE);
    positions[index * POSITION_BYTES + Long.BYTES + 2] = (byte) (endOffset >>> Short.SIZE);
  }

  /**
   * Reduces the head from {@code start} to the end of {@code output} to the selected edges. Returns
   * their number, or -1 if the head belongs to another list or is too short.
   */
  private int selectEdges(
      StoreCache heads, Slice vertex, long argument, int start, WireWriter output) {
    byte[] bytes = output.array();
    int keyOffset = start + ShortRanges.getInt(bytes, output.size() - Integer.BYTES);
    if (keyOffset == start + StoreCache.ROW_TRAILER
        || input.wrap(bytes, keyOffset, output.size() - keyOffset).readLong() != heads.id
        || input.readBoolean() != parameters.followsOut
        || !field.readDelimited(input).equals(parameters.labels.get(0))
        || !field.readDelimited(input).equals(vertex)) {
      return -1;
    }
    long degree = input.readLong();
    if (parameters.needsWindowCount(degree)) {
      return -1;
    }
    int edgeCount = input.readByte();
    int positionsOffset = input.position();
    if (edgeCount > 0 && ShortRanges.getLong(bytes, positionsOffset) >= parameters.toMs) {
      return -1;
    }
    int count =
        countMatches(bytes, positionsOffset, edgeCount, Math.max(parameters.fromMs, argument));
    if (degree > parameters.maxDegree) {
      bytes[start - 1] = EdgeListReader.SKIPPED;
      count = 0;
    } else if (count > parameters.limit) {
      bytes[start - 1] = EdgeListReader.LIMITED;
      count = (int) parameters.limit;
    } else if ((count == edgeCount && edgeCount < degree)
        || (degree == 0 && parameters.checksExistence)) {
      return -1;
    }
    if (count == 0) {
      output.truncate(start);
    } else if (parameters.returnsTimestamps || !parameters.onlyNeighbor.isEmpty()) {
      rewriteEdges(start, positionsOffset, count, output);
    } else {
      int endOffset =
          ShortRanges.getInt(bytes, positionsOffset + count * POSITION_BYTES - Integer.BYTES)
              >>> Byte.SIZE;
      output.truncate(start + endOffset);
    }
    LocalRead.endItem(start - 1, count, output);
    return count;
  }

  private static int countMatches(byte[] bytes, int positionsOffset, int edgeCount, long fromMs) {
    int count = edgeCount;
    while (count > 0
        && ShortRanges.getLong(bytes, positionsOffset + (count - 1) * POSITION_BYTES) < fromMs) {
      count--;
    }
    return count;
  }

  /**
   * Adds the timestamps to the first {@code count} edges, and drops those to other neighbors, as
   * requested.
   */
  private void rewriteEdges(int start, int positionsOffset, int count, WireWriter output) {
    int detailsBytes = parameters.returnsTimestamps ? Long.BYTES : 0;
    boolean selectsAll = parameters.onlyNeighbor.isEmpty();
    int targetOffset = head.clear().reserve(output.size() - start);
    byte[] source = output.array();
    byte[] target = head.array();
    for (int index = 0, offset = start; index < count; index++) {
      int neighborEnd = Varints.skipDelimited(source, offset);
      if (selectsAll
          || Varints.wrapDelimited(source, offset, field).equals(parameters.onlyNeighbor)) {
        targetOffset =
            ShortRanges.appendRange(source, offset, neighborEnd - offset, target, targetOffset);
        target[targetOffset] = (byte) detailsBytes;
        ShortRanges.setLong(
            target,
            targetOffset + 1,
            ShortRanges.getLong(source, positionsOffset + index * POSITION_BYTES));
        targetOffset += 1 + detailsBytes;
      }
      offset = neighborEnd + 1;
    }
    output.truncate(start);
    output.writeRaw(target, 0, targetOffset);
  }
}
