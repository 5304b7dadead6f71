package io.raftgraph.engine.query.page;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.FindMovesOperator;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a vertex's edges. The next page begins with a seek, not with a scan.
 *
 * <p>An edge that exists throughout is missed or repeated only if it crosses the end of a page
 * before the next one is read. So each later page asks the shard for such a move after its read.
 */
public final class EdgePage {
  /**
   * The content of a page token.
   *
   * @param minIndex a lower bound of the log index at which the page was read
   * @param maxIndex an upper bound of it
   * @param isListChanged whether this page or an earlier one reported {@code list_changed}
   * @param historyId changes with a restore or a rebuild, after which log indexes are reused
   */
  private record PageEnd(
      EdgePosition position, long minIndex, long maxIndex, boolean isListChanged, long historyId) {
    /** A token of release 0.3.0 or earlier has only the position. */
    static PageEnd readFrom(WireReader input) {
      EdgePosition position = EdgePosition.readFrom(input);
      PageToken.validateVertex(position.neighbor());
      return input.hasRemaining()
          ? new PageEnd(
              position,
              input.readVarint(),
              input.readVarint(),
              input.readBoolean(),
              input.readLong())
          : new PageEnd(position, 0, 0, true, 0);
    }

    WireWriter encode() {
      WireWriter output = new WireWriter();
      position.writeTo(output);
      return output
          .writeVarint(minIndex)
          .writeVarint(maxIndex)
          .writeBoolean(isListChanged)
          .writeLong(historyId);
    }
  }

  private final QueryExecution execution;
  private final TraverseRequest query;
  private final SliceTable start;
  private final @Nullable PageEnd previousEnd;
  private final Consumer<Hop> onComplete;
  private final long historyId;
  private long minIndex;
  private long maxIndex;

  private EdgePage(
      QueryExecution execution,
      TraverseRequest request,
      SliceTable start,
      Consumer<Hop> onComplete) {
    this.execution = execution;
    this.query =
        TraverseRequest.newBuilder()
            .addStart(request.getStart(0))
            .addSteps(request.getSteps(0))
            .build();
    this.start = start;
    this.previousEnd =
        request.getPageToken().isEmpty()
            ? null
            : PageToken.decode(request.getPageToken(), query, PageEnd::readFrom);
    this.onComplete = onComplete;
    this.historyId = execution.getResources().loop.getTopology().getBookmarkHistoryId();
  }

  /** Expands {@code start} by one page, and writes {@code next_page_token} if there is another. */
  public static void read(
      QueryExecution execution,
      TraverseRequest request,
      SliceTable start,
      ExpandOutput output,
      Consumer<Hop> onComplete) {
    new EdgePage(execution, request, start, onComplete)
        .selectEdges(Integer.toUnsignedLong(request.getPageSize()), output);
  }

  private void selectEdges(long pageSize, ExpandOutput output) {
    EdgePosition after = previousEnd == null ? null : previousEnd.position();
    execution.beginStep(1);
    new Expansion(query.getSteps(0), pageSize, after, output, Expansion.Input.START, List.of())
        .selectEdges(execution, start, this::findMoves);
  }

  private void findMoves(Hop hop) {
    int shardCount = execution.getResources().loop.getTopology().getShardCount();
    int shard = ShardRouting.getShard(start.get(0).hash64(), shardCount);
    minIndex = execution.getMinReadIndex(shard);
    maxIndex = Math.max(minIndex, execution.getObservedIndexes().getMaxIndex(shard));
    PageEnd end = previousEnd;
    if (end == null || end.isListChanged() || end.historyId() != historyId) {
      finishPage(hop, end != null);
      return;
    }
    // A leader read has every change of the vertex that either page can have seen.
    long minAppliedIndex =
        execution.getOptions().consistency() == Consistency.LEADER
            ? 0
            : Math.max(maxIndex, end.maxIndex());
    execution.setPreferredFollowerIndex(minAppliedIndex);
    new Scatter(
            execution,
            start,
            false,
            output ->
                FindMovesOperator.writeParameters(
                    query.getSteps(0),
                    end.position().timestampMs(),
                    Math.min(minIndex, end.minIndex()),
                    minAppliedIndex,
                    output),
            records -> finishPage(hop, FindMovesOperator.readRecord(records.get(0))))
        .start(Scatter.SHARD_OF_ITEM);
  }

  private void finishPage(Hop hop, boolean isListChanged) {
    byte status = EdgeListReader.getStatus(hop.edgeLists().get(0));
    hop.reportStatuses(execution, false);
    if (isListChanged) {
      execution.markTruncated();
      execution.getResponse().writeVarintField(TraverseResponse.LIST_CHANGED_FIELD_NUMBER, 1);
    }
    hop.forEachEdge(
        execution,
        (_, edge) -> {
          if (status == EdgeListReader.LIMITED && !edge.hasNext()) {
            PageEnd end =
                new PageEnd(edge.getPosition(), minIndex, maxIndex, isListChanged, historyId);
            PageToken.writeField(query, end.encode(), execution.getResponse());
          }
        },
        () -> onComplete.accept(hop));
  }
}
