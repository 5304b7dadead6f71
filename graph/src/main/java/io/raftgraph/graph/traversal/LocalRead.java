package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.WindowSummaries;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Runs one operator over a list of items on one shard, in slices. Reusable; not thread-safe.
 *
 * <p>The request is the two limits, the operator's parameters, and the items. The output has one
 * record per completed item, after its length as a 32-bit integer. The read stops before the first
 * item that would exceed a limit. Each record reflects the store at one instant, even if the store
 * changes between slices.
 */
public final class LocalRead {
  /** The estimated cost of finding a vertex, in units of reading one edge. */
  public static final int ITEM_COST = 16;

  /** The estimated heap size of an instance with its cursors. */
  private static final int CURSOR_BYTES = 64 << 10;

  private static final int OUTPUT_BYTES_PER_COST_UNIT = 256;

  /**
   * An abort repeats the item, so after this many the item waits for its pages in the slice. The
   * read-ahead has then covered about 100 MiB of a list.
   */
  private static final int MAX_ABORT_COUNT = 32;

  private static final int MAX_RETAINED_OUTPUT_BYTES = 512 << 10;

  private final ExpandOperator expand = new ExpandOperator();
  private final GetVertexOperator getVertex = new GetVertexOperator();
  private final GetEdgeOperator getEdge = new GetEdgeOperator();
  private final ScanVerticesOperator scanVertices = new ScanVerticesOperator();
  private final WireReader request = new WireReader();
  private final WireReader parameters = new WireReader();
  private final Slice item = new Slice();
  private WireWriter output = new WireWriter();
  private LocalOperator operator = expand;
  private long maxEdgeCount;
  private int maxOutputBytes;
  private boolean isRecordOpen;
  private long edgeCount;

  private long completedEdgeCount;
  private int completedBytes;
  private boolean exceededEdgeLimit;

  /** The offset in {@link #request} of the first item that is not complete. */
  private int itemOffset;

  /** How often a page miss has aborted that item. */
  private int abortCount;

  private @Nullable MissingPages missingPages;

  /**
   * Starts a request. The operator's delimited parameters follow, and then {@link #writeItem} per
   * item.
   */
  public static void writeLimits(long maxEdgeCount, int maxOutputBytes, WireWriter output) {
    output.writeVarint(maxEdgeCount).writeVarint(maxOutputBytes);
  }

  public static void writeItem(Slice item, long argument, WireWriter output) {
    item.writeDelimited(output);
    output.writeBoolean(argument != Long.MIN_VALUE);
    if (argument != Long.MIN_VALUE) {
      output.writeLong(argument);
    }
  }

  public static long readArgument(WireReader request) {
    return request.readBoolean() ? request.readLong() : Long.MIN_VALUE;
  }

  /** Starts a read. {@code requestBytes} must stay unchanged until {@link #close}. */
  public void begin(byte[] requestBytes) {
    request.wrap(requestBytes, 0, requestBytes.length);
    maxEdgeCount = request.readVarint();
    maxOutputBytes = request.readVarint32();
    configureOperator(request);
    itemOffset = request.position();
    abortCount = 0;
    isRecordOpen = false;
    edgeCount = 0;
    completedEdgeCount = 0;
    completedBytes = 0;
    exceededEdgeLimit = false;
  }

  /**
   * Reads the operator's delimited parameters from {@code input}, whose bytes must stay unchanged
   * while it runs.
   */
  public void configureOperator(WireReader input) {
    int parametersLength = input.readVarint32();
    parameters.wrap(input.array(), input.skip(parametersLength), parametersLength);
    int operatorId = parameters.readByte();
    operator =
        switch (operatorId) {
          case LocalOperator.EXPAND -> expand;
          case LocalOperator.EXPAND_WITH_TOTAL -> new ExpandWithTotalOperator(expand);
          case LocalOperator.GET_VERTEX -> getVertex;
          case LocalOperator.GET_EDGE -> getEdge;
          case LocalOperator.SCAN_VERTICES -> scanVertices;
          case LocalOperator.FIND_MOVES -> new FindMovesOperator();
          default ->
              throw new RaftGraphException(
                  ErrorCode.UNAVAILABLE,
                  "a node does not support query operator "
                      + operatorId
                      + "; complete the upgrade");
        };
    operator.configure(parameters);
  }

  /** Returns whether {@link CacheReader} can run the configured operator. */
  public boolean readsCache() {
    return readsVertices()
        ? getVertex.readsOnlyRow()
        : operator instanceof ExpandOperator && expand.getParameters().readsListHead;
  }

  /**
   * Returns whether the read would scan, because a property index of {@code store} is incomplete.
   */
  public boolean lacksPropertyIndex(GraphStore store) {
    return operator instanceof ScanVerticesOperator scan && scan.lacksIndex(store);
  }

  boolean readsVertices() {
    return operator instanceof GetVertexOperator;
  }

  GetVertexOperator getVertexOperator() {
    return getVertex;
  }

  ExpandParameters getExpandParameters() {
    return expand.getParameters();
  }

  /** Starts the output of {@link #readItem}, and returns the offset of its record. */
  static int beginItem(WireWriter target) {
    return target.reserve(2 * Integer.BYTES) + 2 * Integer.BYTES;
  }

  static void endItem(int recordOffset, int examinedCount, WireWriter target) {
    target.setInt(recordOffset - 2 * Integer.BYTES, examinedCount);
    target.setInt(recordOffset - Integer.BYTES, target.size() - recordOffset);
  }

  /**
   * Runs the configured operator on one item without slicing. Appends the number of examined edges
   * and the record's length, as 32-bit integers, and the record.
   *
   * @return the cost, or -1 if it exceeds {@code maxCost} or {@code target} exceeds {@code
   *     maxTargetBytes}, or if the item needs window summaries that are not built; the appended
   *     bytes are then incomplete
   */
  public int readItem(
      GraphStore store,
      Slice singleItem,
      long argument,
      int maxCost,
      int maxTargetBytes,
      WireWriter target) {
    int recordOffset = beginItem(target);
    try {
      operator.beginRecord(store, singleItem, argument, target);
      if (operator.needsSummaries()) {
        return -1;
      }
      int cost = 0;
      for (int examinedCount = 0; cost <= maxCost; examinedCount++) {
        int edgeCost = operator.examineEdge(target);
        if (target.size() > maxTargetBytes) {
          break;
        }
        if (edgeCost == 0) {
          endItem(recordOffset, examinedCount, target);
          return ITEM_COST + operator.getBeginCost() + cost;
        }
        int runCount = operator.examineRun((maxCost - cost) / edgeCost, target);
        examinedCount += runCount;
        cost += edgeCost * (1 + runCount);
      }
      return -1;
    } finally {
      operator.closeRecord();
    }
  }

  /**
   * Continues the read on {@code store}, which must be the same for all slices.
   *
   * @param maxCost the work of this slice, in units of reading one edge
   * @return whether the read has ended; if not, see {@link #getMissingPages}
   */
  public boolean runSlice(GraphStore store, int maxCost) {
    if (!store.getSnapshot().isPartiallyCached() || abortCount >= MAX_ABORT_COUNT) {
      return readItems(store, maxCost);
    }
    if (missingPages == null) {
      missingPages = new MissingPages();
    }
    int result = missingPages.tryRead(() -> readItems(store, maxCost) ? 1 : 0);
    if (result == MissingPages.ABORTED) {
      abortCount++;
      operator.closeRecord();
      rewindItem();
    }
    return result > 0;
  }

  /** Returns the pages to load before the next slice, or null if the last one missed none. */
  public @Nullable MissingPages getMissingPages() {
    return missingPages == null || missingPages.isEmpty() ? null : missingPages;
  }

  private boolean readItems(GraphStore store, int maxCost) {
    operator.resume();
    long sliceEndBytes = output.size() + (long) maxCost * OUTPUT_BYTES_PER_COST_UNIT;
    int cost = 0;
    while (isRecordOpen || request.hasRemaining()) {
      if (cost >= maxCost || output.size() > sliceEndBytes) {
        operator.suspend(store);
        return false;
      }
      if (!isRecordOpen) {
        cost += tryBeginRecord(store);
        if (!isRecordOpen) {
          continue;
        }
      }
      int edgeCost = operator.examineEdge(output);
      cost += edgeCost;
      exceededEdgeLimit = edgeCost > 0 && ++edgeCount > maxEdgeCount;
      int runCount =
          operator.examineRun(
              Math.min(
                  Math.max(0, maxCost - cost) / Math.max(1, edgeCost), maxEdgeCount - edgeCount),
              output);
      cost += edgeCost * runCount;
      edgeCount += runCount;
      if (exceededEdgeLimit || output.size() > maxOutputBytes) {
        output.truncate(completedBytes);
        return true;
      }
      if (edgeCost == 0) {
        completeRecord();
      }
    }
    return true;
  }

  /** Returns the records; complete once {@link #runSlice} returned true. */
  public WireWriter getOutput() {
    return output;
  }

  /** Returns the number of edges that the completed items examined. */
  public long getExaminedEdgeCount() {
    return completedEdgeCount;
  }

  /**
   * Returns whether the read stopped at its edge limit, as opposed to its byte limit or its end.
   */
  public boolean hasExceededEdgeLimit() {
    return exceededEdgeLimit;
  }

  public long getMemoryBytes() {
    return CURSOR_BYTES + output.size() + operator.getMemoryBytes();
  }

  /** Ends the read, finished or not, and discards its output. */
  public void close() {
    missingPages = null;
    operator.closeRecord();
    if (output.clear().array().length > MAX_RETAINED_OUTPUT_BYTES) {
      output = new WireWriter();
    }
  }

  /**
   * Opens the next item's record, or instead builds a part of the summaries that it lacks. Returns
   * the cost.
   */
  private int tryBeginRecord(GraphStore store) {
    item.readDelimited(request);
    output.reserve(Integer.BYTES);
    operator.beginRecord(store, item, readArgument(request), output);
    if (!operator.needsSummaries()) {
      isRecordOpen = true;
      return ITEM_COST + operator.getBeginCost();
    }
    operator.closeRecord();
    operator.extendSummaries(store);
    rewindItem();
    return WindowSummaries.BUILD_STEP_COST;
  }

  /** Discards the progress of the current item, whose record is closed. */
  private void rewindItem() {
    isRecordOpen = false;
    edgeCount = completedEdgeCount;
    exceededEdgeLimit = false;
    output.truncate(completedBytes);
    request.wrap(request.array(), itemOffset, request.array().length - itemOffset);
  }

  private void completeRecord() {
    output.setInt(completedBytes, output.size() - completedBytes - Integer.BYTES);
    isRecordOpen = false;

    completedEdgeCount = edgeCount;
    completedBytes = output.size();
    itemOffset = request.position();
    abortCount = 0;
  }
}
