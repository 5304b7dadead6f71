package io.raftgraph.engine.query.page;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.store.PropertyKeyRange;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.LookupPlanner;
import io.raftgraph.graph.traversal.ScanVerticesOperator;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link ScanVerticesRequest} by reading bounded parts of one shard after another. A scan
 * that a property index covers expects few matches, so it reads the first parts of all remaining
 * shards ahead, in parallel.
 */
public final class VertexScan {
  private static final int DEFAULT_PAGE_SIZE = 1000;

  /** Bounds the time of a page whose label or filter matches few vertices. */
  private static final int MAX_PARTS_PER_PAGE = 128;

  /** A prefetched part may return this many vertices more than twice its share of the page. */
  private static final int PREFETCH_MARGIN = 16;

  /** A page ends once it exceeds this fraction of the request's memory limit. */
  private static final int PAGE_BUDGET_DIVISOR = 16;

  /**
   * The prefetched parts have equal shares of this fraction of the request's memory limit. A larger
   * part is read when the scan reaches its shard.
   */
  private static final int PREFETCH_BUDGET_DIVISOR = 8;

  /**
   * The scan continues in {@code shard} after {@code lastId}, or at its beginning if that is empty.
   */
  private record Position(int shard, Slice lastId) {}

  private final QueryExecution execution;
  private final ScanVerticesRequest request;
  private final List<List<PropertyKeyRange>> covers;
  private final int shardCount;
  private long remainingVertexCount;
  private int partCount;
  private long examinedCount;
  private boolean usedOnlyIndexes = true;

  /** The first parts of the shards from {@link #firstPrefetchedShard} on. */
  private @Nullable Records prefetchedParts;

  private int firstPrefetchedShard;

  private VertexScan(QueryExecution execution, ScanVerticesRequest request, CompiledSchema schema) {
    this.covers =
        LookupPlanner.findCovers(
            request.getFilter(),
            schema.getPropertyIndexes().getOrDefault(Slice.of(request.getLabel()), List.of()));
    this.execution = execution;
    this.request = request;
    this.shardCount = execution.getResources().loop.getTopology().getShardCount();
    this.remainingVertexCount =
        request.getPageSize() == 0
            ? DEFAULT_PAGE_SIZE
            : Integer.toUnsignedLong(request.getPageSize());
  }

  public static void start(
      QueryExecution execution, ScanVerticesRequest request, CompiledSchema schema) {
    QueryValidator.validate(request);
    VertexScan scan = new VertexScan(execution, request, schema);
    String token = request.getPageToken();
    scan.readPart(
        token.isEmpty()
            ? new Position(0, new Slice())
            : PageToken.decode(token, scan.getQuery(), scan::readPosition));
  }

  private void readPart(Position position) {
    if (!covers.isEmpty() && prefetchedParts == null && position.lastId().isEmpty()) {
      prefetchParts(position);
      return;
    }
    execution.runAsLargeRead(
        () ->
            callShards(
                position,
                position.shard() + 1,
                remainingVertexCount,
                Integer.MAX_VALUE,
                records -> {
                  partCount++;
                  Position next =
                      addPart(
                          position.shard(),
                          requireNonNull(ScanVerticesOperator.readPart(records.get(0))));
                  records.release(execution.getBudget());
                  continueAt(next);
                }));
  }

  private void prefetchParts(Position start) {
    int remainingShardCount = shardCount - start.shard();
    long share = Math.ceilDiv(remainingVertexCount, remainingShardCount);
    callShards(
        start,
        shardCount,
        Math.min(remainingVertexCount, 2 * share + PREFETCH_MARGIN),
        execution.getResources().maxQueryBytes / PREFETCH_BUDGET_DIVISOR / remainingShardCount,
        records -> {
          prefetchedParts = records;
          firstPrefetchedShard = start.shard();
          continueAt(start);
        });
  }

  /** Reads one part of each shard from that of {@code start} to before {@code endShard}. */
  private void callShards(
      Position start,
      int endShard,
      long maxVertexCount,
      int maxVertexBytes,
      Consumer<Records> onComplete) {
    SliceTable items = execution.getBudget().createTable(endShard - start.shard());
    for (int shard = start.shard(); shard < endShard; shard++) {
      items.setValue(items.intern(Scatter.createShardItem(shard, start.lastId())), maxVertexCount);
    }
    Scatter scatter =
        new Scatter(
            execution,
            items,
            true,
            output ->
                ScanVerticesOperator.writeParameters(
                    request,
                    covers,
                    execution.getResources().sliceEdgeCount,
                    maxVertexBytes,
                    output),
            records -> {
              execution.getBudget().releaseTable(items);
              onComplete.accept(records);
            });
    scatter.start(Scatter.SHARD_IN_ITEM);
  }

  /** Returns the prefetched part at {@code position}, if there is one that fits in the page. */
  private ScanVerticesOperator.@Nullable Part findPrefetchedPart(Position position) {
    if (prefetchedParts == null || !position.lastId().isEmpty()) {
      return null;
    }
    ScanVerticesOperator.Part part =
        ScanVerticesOperator.readPart(prefetchedParts.get(position.shard() - firstPrefetchedShard));
    return part != null && part.vertexCount() <= remainingVertexCount ? part : null;
  }

  private Position addPart(int shard, ScanVerticesOperator.Part part) {
    part.vertexFields().writeTo(execution.getResponse());
    remainingVertexCount -= part.vertexCount();
    examinedCount += part.examinedCount();
    usedOnlyIndexes &= part.usedIndex();
    return new Position(part.lastId().isEmpty() ? shard + 1 : shard, part.lastId().copy());
  }

  private void continueAt(Position start) {
    Position position = start;
    while (position.shard() < shardCount) {
      ScanVerticesOperator.Part part = findPrefetchedPart(position);
      // A full page still passes shards without matches, so that a last page has no token.
      if (isPageFull() && (part == null || part.vertexCount() > 0)) {
        WireWriter encoded = new WireWriter().writeVarint(position.shard());
        position.lastId().writeDelimited(encoded);
        PageToken.writeField(getQuery(), encoded, execution.getResponse());
        break;
      }
      if (part == null) {
        readPart(position);
        return;
      }
      position = addPart(position.shard(), part);
    }
    respond();
  }

  private void respond() {
    execution
        .getResponse()
        .writeVarintField(ScanVerticesResponse.VERTICES_EXAMINED_FIELD_NUMBER, examinedCount);
    if (usedOnlyIndexes) {
      execution
          .getResponse()
          .writeVarintField(ScanVerticesResponse.USED_PROPERTY_INDEX_FIELD_NUMBER, 1);
    }
    execution.respond();
  }

  private boolean isPageFull() {
    return remainingVertexCount == 0
        || partCount == MAX_PARTS_PER_PAGE
        || execution.getResponse().size()
            > execution.getResources().maxQueryBytes / PAGE_BUDGET_DIVISOR;
  }

  private Position readPosition(WireReader input) {
    Position position = new Position(input.readVarint32(), new Slice().readDelimited(input));
    if (position.shard() >= shardCount) {
      throw new MalformedDataException("shard " + position.shard() + " does not exist");
    }
    if (!position.lastId().isEmpty()) {
      PageToken.validateVertex(position.lastId());
    }
    return position;
  }

  private ScanVerticesRequest getQuery() {
    return ScanVerticesRequest.newBuilder()
        .setLabel(request.getLabel())
        .setFilter(request.getFilter())
        .build();
  }
}
