package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.CandidateHashes;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertyKeyRange;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one bounded part of a shard's vertices. The item is the id after which the part begins, or
 * empty; its argument is the maximum number of vertices to return.
 *
 * <p>A property index only skips vertices that cannot match. The order and the positions are those
 * of a plain scan, so each part may come from a replica with or without the index.
 */
public final class ScanVerticesOperator implements LocalOperator {
  /**
   * The decoded record.
   *
   * @param vertexFields the {@code vertices} fields of a {@link ScanVerticesResponse}
   * @param lastId the item for the next part; empty at the end of the shard
   */
  public record Part(
      Slice vertexFields, int vertexCount, int examinedCount, boolean usedIndex, Slice lastId) {}

  /** A part ends once it has read or returned this many bytes. */
  private static final int MAX_PART_BYTES = 128 << 10;

  private final VertexCursor cursor = new VertexCursor();
  private final Projection projection = new Projection();
  private final Slice label = new Slice();
  private final PropertyFilter filter = new PropertyFilter();
  private final List<List<PropertyKeyRange>> covers = new ArrayList<>();
  private int maxRowCount;
  private int maxVertexBytes;

  // The totals of the current part.
  private int rowCount;
  private int vertexCount;
  private int examinedCount;
  private int propertyBytes;

  ScanVerticesOperator() {}

  /**
   * Encodes the parameters. One part examines at most {@code maxRowCount} vertices.
   *
   * @param covers from {@link LookupPlanner#findCovers}
   * @param maxVertexBytes a part whose encoded vertices exceed this is omitted from its record
   */
  public static void writeParameters(
      ScanVerticesRequest request,
      List<List<PropertyKeyRange>> covers,
      int maxRowCount,
      int maxVertexBytes,
      WireWriter output) {
    output.writeByte(SCAN_VERTICES).writeString(request.getLabel());
    FilterCompiler.writeProgram(request.hasFilter() ? request.getFilter() : null, output);
    Projection.write(Projection.selectNamedOrAll(request.getPropertiesList()), output);
    output.writeVarint(maxRowCount).writeVarint(maxVertexBytes).writeVarint(covers.size());
    for (List<PropertyKeyRange> cover : covers) {
      output.writeVarint(cover.size());
      cover.forEach(range -> range.encode(output));
    }
  }

  /** Returns null if the part exceeded {@code maxVertexBytes}. */
  public static @Nullable Part readPart(Slice record) {
    WireReader input = new WireReader(record.array(), record.offset(), record.length());
    if (!input.readBoolean()) {
      return null;
    }
    return new Part(
        new Slice().readDelimited(input),
        input.readVarint32(),
        input.readVarint32(),
        input.readBoolean(),
        new Slice().readDelimited(input));
  }

  @Override
  public void configure(WireReader parameters) {
    label.readDelimited(parameters);
    filter.readProgram(parameters);
    projection.read(parameters);
    maxRowCount = Math.ceilDiv(parameters.readVarint32(), 1 + filter.getCost());
    maxVertexBytes = parameters.readVarint32();
    covers.clear();
    for (int coverCount = parameters.readVarint32(); coverCount > 0; coverCount--) {
      int rangeCount = parameters.readVarint32();
      covers.add(
          IntStream.range(0, rangeCount)
              .mapToObj(_ -> PropertyKeyRange.decode(parameters))
              .toList());
    }
  }

  /** Returns whether the scan has covers, and {@code store} has complete indexes for none. */
  boolean lacksIndex(GraphStore store) {
    return !covers.isEmpty()
        && covers.stream()
            .noneMatch(cover -> store.getPropertyIndexes().coversRanges(label, cover));
  }

  @Override
  public void beginRecord(GraphStore store, Slice afterId, long maxVertexCount, WireWriter output) {
    rowCount = 0;
    vertexCount = 0;
    examinedCount = 0;
    propertyBytes = 0;
    // The first candidate may be the hash of afterId, which yields no further vertex.
    CandidateHashes candidates =
        store.getPropertyIndexes().findCandidates(label, covers, afterId, maxRowCount + 1);
    int recordStart = output.size();
    int start = output.writeBoolean(true).beginDelimited();
    BooleanSupplier isPartFull =
        () ->
            rowCount == maxRowCount
                || vertexCount == maxVertexCount
                || output.size() - start > maxVertexBytes
                || Math.max(propertyBytes, output.size() - start) > MAX_PART_BYTES;
    Slice lastId =
        candidates == null
            ? scanRows(store, afterId, isPartFull, output)
            : readCandidates(store, candidates, afterId, isPartFull, output);
    if (output.size() - start > maxVertexBytes) {
      output.truncate(recordStart);
      output.writeBoolean(false);
      return;
    }
    output.endDelimited(start);
    output.writeVarint(vertexCount).writeVarint(examinedCount).writeBoolean(candidates != null);
    lastId.writeDelimited(output);
  }

  /** Returns the last id, or an empty one at the end of the shard. */
  private Slice scanRows(
      GraphStore store, Slice afterId, BooleanSupplier isPartFull, WireWriter output) {
    cursor.openScan(store, afterId.isEmpty() ? null : afterId);
    while (cursor.next()) {
      examineRow(output);
      if (isPartFull.getAsBoolean()) {
        return cursor.id();
      }
    }
    return new Slice();
  }

  /** Like {@link #scanRows}, for the vertices with the hashes of {@code candidates}. */
  private Slice readCandidates(
      GraphStore store,
      CandidateHashes candidates,
      Slice afterId,
      BooleanSupplier isPartFull,
      WireWriter output) {
    Slice lastId = afterId;
    for (int index = 0; index < candidates.getCount(); index++) {
      int hash = candidates.getHash(index);
      boolean isResumedHash =
          index == 0 && !afterId.isEmpty() && cursor.openScan(store, afterId).getScanHash() == hash;
      if (!isResumedHash) {
        cursor.openScanAtHash(store, hash);
      }
      while (cursor.next() && cursor.getScanHash() == hash) {
        if (isPartFull.getAsBoolean()) {
          return lastId;
        }
        examineRow(output);
        lastId = cursor.id().copy();
      }
    }
    return candidates.isComplete() ? new Slice() : lastId;
  }

  private void examineRow(WireWriter output) {
    rowCount++;
    examinedCount += cursor.exists() ? 1 : 0;
    if (cursor.exists() && (label.isEmpty() || cursor.label().equals(label))) {
      propertyBytes += cursor.getStoredPropertyBytes();
      if (filter.matches(cursor)) {
        writeVertex(output);
        vertexCount++;
      }
    }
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
