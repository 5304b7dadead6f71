package io.raftgraph.engine.query.page;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ScanVerticesOperator;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Answers a {@link ScanVerticesRequest} by reading bounded parts of one shard after another. */
public final class VertexScan {
  private static final int DEFAULT_PAGE_SIZE = 1000;

  /** Bounds the time of a page whose label or filter matches few vertices. */
  private static final int MAX_PARTS_PER_PAGE = 128;

  /** A page ends once it exceeds this fraction of the request's memory limit. */
  private static final int PAGE_BUDGET_DIVISOR = 16;

  /**
   * The scan continues in {@code shard} after {@code lastId}, or at its beginning if that is empty.
   */
  private record Position(int shard, Slice lastId) {}

  private final QueryExecution execution;
  private final ScanVerticesRequest request;
  private final int shardCount;
  private long remainingVertexCount;
  private int partCount;
  private long examinedCount;

  private VertexScan(QueryExecution execution, ScanVerticesRequest request) {
    this.execution = execution;
    this.request = request;
    this.shardCount = execution.getResources().loop.getTopology().getShardCount();
    this.remainingVertexCount =
        request.getPageSize() == 0
            ? DEFAULT_PAGE_SIZE
            : Integer.toUnsignedLong(request.getPageSize());
  }

  public static void start(QueryExecution execution, ScanVerticesRequest request) {
    QueryValidator.validate(request);
    execution.runAsLargeRead(new VertexScan(execution, request)::readFirstPart);
  }

  private void readFirstPart() {
    String token = request.getPageToken();
    readPart(
        token.isEmpty()
            ? new Position(0, new Slice())
            : PageToken.decode(token, getQuery(), this::readPosition));
  }

  private void readPart(Position position) {
    SliceTable item = execution.getBudget().createTable(1);
    item.setValue(item.intern(position.lastId()), remainingVertexCount);
    Scatter scatter =
        new Scatter(
            execution,
            item,
            true,
            output ->
                ScanVerticesOperator.writeParameters(
                    request, execution.getResources().sliceEdgeCount, output),
            records -> {
              Position next =
                  addPart(position.shard(), ScanVerticesOperator.readPart(records.get(0)));
              execution.getBudget().releaseTable(item);
              records.release(execution.getBudget());
              continueAt(next);
            });

    scatter.start(position.shard());
  }

  private Position addPart(int shard, ScanVerticesOperator.Part part) {
    part.vertexFields().writeTo(execution.getResponse());
    remainingVertexCount -= part.vertexCount();
    partCount++;
    examinedCount += part.examinedCount();
    return new Position(part.lastId().isEmpty() ? shard + 1 : shard, part.lastId().copy());
  }

  private void continueAt(Position position) {
    if (position.shard() == shardCount) {
      respond();
    } else if (isPageFull()) {
      WireWriter encoded = new WireWriter().writeVarint(position.shard());
      position.lastId().writeDelimited(encoded);
      PageToken.writeField(getQuery(), encoded, execution.getResponse());
      respond();
    } else {
      readPart(position);
    }
  }

  private void respond() {
    execution
        .getResponse()
        .writeVarintField(ScanVerticesResponse.VERTICES_EXAMINED_FIELD_NUMBER, examinedCount);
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
