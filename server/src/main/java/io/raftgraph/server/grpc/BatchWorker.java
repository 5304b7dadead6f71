package io.raftgraph.server.grpc;

import com.google.protobuf.CodedOutputStream;
import io.grpc.ServerCall;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.ResponseSizeHeader;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.api.ApiCall;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.security.Principal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of one batch stream on one loop, and collects their results until the end of the
 * loop's cycle. Confined to that loop.
 *
 * <p>A message costs as much as several reads. So a busy node briefly holds a few small results for
 * the other reads that arrived with them; see journal/small-clients.md.
 */
final class BatchWorker {
  /** Receives encoded {@code BatchResponse.results} fields on the worker's loop. */
  interface ResultSink {
    /** The first {@code length} bytes of {@code results} are valid only during the call. */
    void acceptResults(byte[] results, int length, int resultCount);
  }

  /** Results are passed on before the cycle ends once they reach this size. */
  static final int FLUSH_BYTES = 256 << 10;

  /** A larger result gets a message of its own, so that only its own size can exceed the limit. */
  static final int MAX_SHARED_BYTES = 1 << 20;

  /** An upper bound of the bytes of a {@code BatchResponse} around its only response. */
  private static final int ENVELOPE_BYTES = 64;

  /** No result is held beyond this time after its read started, so no slow read gets slower. */
  private static final long MAX_HOLD_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_HELD_BYTES = 8 << 10;

  private static final ErrorDetail INVALID_CALL =
      Errors.createDetail(
          ErrorCode.INVALID_ARGUMENT, "a BatchCall needs exactly one request and no unknown field");

  /** With retries, a saturated node sends more refusals than answers. */
  private static final byte[] ENCODED_OVERLOADED = RequestDispatcher.OVERLOADED.toByteArray();

  private final ServerLoop loop;
  private final RequestDispatcher dispatcher;
  private final ServerCall<?, ?> stream;
  private final Principal principal;
  private final SendBudget budget;
  private final int maxMessageBytes;
  private final boolean isRackLocal;
  private final ResultSink sink;

  private final Runnable cycleEndTask = this::onCycleEnd;
  private WireWriter results = new WireWriter();
  private int resultCount;

  /** When the first of {@link #results} is due. */
  private long dueNs;

  private boolean isCycleEndScheduled;

  BatchWorker(
      ServerLoop loop,
      RequestDispatcher dispatcher,
      ServerCall<?, ?> stream,
      SendBudget budget,
      int maxMessageBytes,
      boolean isRackLocal,
      ResultSink sink) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.stream = stream;
    this.principal = GuardedCall.getPrincipal(stream);
    this.budget = budget;
    this.maxMessageBytes = maxMessageBytes;
    this.isRackLocal = isRackLocal;
    this.sink = sink;
  }

  /**
   * Starts the calls at the given offsets of a well-formed {@code batch}: the writes at once, and
   * the reads after the cycle's output.
   */
  void startCalls(byte[] batch, int[] writeOffsets, int[] readOffsets, Runnable onStarted) {
    if (writeOffsets.length > 0) {
      startCalls(batch, writeOffsets, 0);
    }
    if (readOffsets.length == 0) {
      onStarted.run();
      return;
    }
    loop.runAfterOutput(
        () -> {
          startCalls(batch, readOffsets, MAX_HOLD_NS);
          onStarted.run();
        });
  }

  private void startCalls(byte[] batch, int[] callOffsets, long maxHoldNs) {
    CallGroup group = new CallGroup(callOffsets.length, System.nanoTime(), maxHoldNs);
    BatchCallReader reader = new BatchCallReader();
    dispatcher.beginRequests();
    for (int offset : callOffsets) {
      reader.seek(batch, offset);
      reader.readNext();
      ApiMethod method = BatchMethods.findMethod(reader.requestField);
      if (method == null) {
        addError(group, reader.id, INVALID_CALL);
      } else {
        dispatcher.dispatch(
            new Call(method, group, reader.id, reader.requestField),
            batch,
            reader.requestOffset,
            reader.requestLength);
      }
    }
  }

  private void addError(CallGroup group, long id, ErrorDetail error) {
    byte[] encoded =
        error.equals(RequestDispatcher.OVERLOADED) ? ENCODED_OVERLOADED : error.toByteArray();
    addResult(group, id, BatchResult.ERROR_FIELD_NUMBER, encoded, 0, encoded.length);
  }

  private void addResult(
      CallGroup group, long id, int fieldNumber, byte[] bytes, int offset, int length) {
    if (length > MAX_SHARED_BYTES) {
      flushResults();
    }
    int resultLength =
        CodedOutputStream.computeUInt64Size(BatchResult.ID_FIELD_NUMBER, id)
            + CodedOutputStream.computeUInt32Size(fieldNumber, length)
            + length;
    results.writeDelimitedTag(BatchResponse.RESULTS_FIELD_NUMBER).writeVarint(resultLength);
    results.writeVarintField(BatchResult.ID_FIELD_NUMBER, id);
    results.writeDelimitedTag(fieldNumber).writeVarint(length).writeRaw(bytes, offset, length);
    long resultDueNs = group.completeCall();
    if (resultCount++ == 0 || resultDueNs - dueNs < 0) {
      dueNs = resultDueNs;
    }
    if (!isCycleEndScheduled) {
      isCycleEndScheduled = true;
      loop.runAfterCycle(cycleEndTask);
    }
    if (results.size() >= FLUSH_BYTES) {
      flushResults();
    }
  }

  private void onCycleEnd() {
    isCycleEndScheduled =
        loop.isBusy() && results.size() < MAX_HELD_BYTES && System.nanoTime() - dueNs < 0;
    if (isCycleEndScheduled) {
      loop.runAfterNextCycle(cycleEndTask);
    } else {
      flushResults();
    }
  }

  private void flushResults() {
    if (resultCount > 0) {
      sink.acceptResults(results.array(), results.size(), resultCount);
      results = results.size() > 2 * FLUSH_BYTES ? new WireWriter() : results.clear();
      resultCount = 0;
    }
  }

  private final class Call extends ApiCall {
    private final CallGroup group;
    private final long id;
    private final int fieldNumber;

    Call(ApiMethod method, CallGroup group, long id, int fieldNumber) {
      super(BatchWorker.this.dispatcher, method, BatchWorker.this.principal);
      this.group = group;
      this.id = id;
      this.fieldNumber = fieldNumber;
    }

    @Override
    public boolean isCancelled() {
      return stream.isCancelled();
    }

    @Override
    public boolean isRackLocal() {
      return isRackLocal;
    }

    @Override
    protected SendBudget getSendBudget() {
      return budget;
    }

    @Override
    protected @Nullable ErrorDetail findSizeError(int responseBytes) {
      return responseBytes <= maxMessageBytes - ENVELOPE_BYTES
          ? null
          : Errors.createDetail(
              ErrorCode.LIMIT_EXCEEDED,
              "the response has "
                  + responseBytes
                  + " bytes, and this stream accepts messages of "
                  + maxMessageBytes
                  + "; narrow or page the request, or raise the client's limit and send it in the header "
                  + ResponseSizeHeader.KEY.name());
    }

    @Override
    protected void sendResponse(byte[] encodedResponse, int offset, int length) {
      addResult(group, id, fieldNumber, encodedResponse, offset, length);
    }

    @Override
    protected void sendError(ErrorDetail error) {
      addError(group, id, error);
    }
  }
}
