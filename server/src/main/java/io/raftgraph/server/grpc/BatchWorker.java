package io.raftgraph.server.grpc;

import com.google.protobuf.CodedOutputStream;
import io.grpc.ServerCall;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.ResponseSizeHeader;
import io.raftgraph.protocol.compact.CompactEncoder;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.api.ApiCall;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.security.Principal;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of one batch stream on one loop, and collects their results until the end of the
 * loop's cycle. Confined to that loop.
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
  private final BatchOptions options;
  private final ResultSink sink;

  private final Runnable flushTask = this::flushResults;
  private WireWriter results = new WireWriter();
  private int resultCount;

  BatchWorker(
      ServerLoop loop,
      RequestDispatcher dispatcher,
      ServerCall<?, ?> stream,
      SendBudget budget,
      BatchOptions options,
      ResultSink sink) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.stream = stream;
    this.principal = GuardedCall.getPrincipal(stream);
    this.budget = budget;
    this.options = options;
    this.sink = sink;
  }

  /**
   * Starts the calls at the given offsets of a well-formed batch: the writes at once, and the reads
   * after the cycle's output. It then subtracts the batch's length from {@code queuedBytes}.
   */
  final class CallGroup implements Runnable {
    private final byte[] batch;
    private final int[] writeOffsets;
    private final int[] readOffsets;
    private final AtomicLong queuedBytes;
    private boolean isAfterOutput;

    CallGroup(byte[] batch, int[] writeOffsets, int[] readOffsets, AtomicLong queuedBytes) {
      this.batch = batch;
      this.writeOffsets = writeOffsets;
      this.readOffsets = readOffsets;
      this.queuedBytes = queuedBytes;
    }

    @Override
    public void run() {
      startCalls(batch, isAfterOutput ? readOffsets : writeOffsets);
      if (isAfterOutput || readOffsets.length == 0) {
        queuedBytes.addAndGet(-batch.length);
      } else {
        isAfterOutput = true;
        loop.runAfterOutput(this);
      }
    }
  }

  private void startCalls(byte[] batch, int[] callOffsets) {
    if (callOffsets.length == 0) {
      return;
    }
    BatchCallReader reader = new BatchCallReader();
    dispatcher.beginRequests();
    for (int offset : callOffsets) {
      reader.seek(batch, offset);
      reader.readNext();
      ApiMethod method = BatchMethods.findMethod(reader.requestField);
      if (method == null) {
        addError(reader.id, INVALID_CALL);
      } else {
        Call call = new Call(method, reader.id, reader.requestField);
        call.setPriority(
            RequestPriority.of(GuardedCall.isBulk(stream), reader.wasRefused), reader.rank);
        dispatcher.dispatch(call, batch, reader.requestOffset, reader.requestLength);
      }
    }
  }

  private void addError(long id, ErrorDetail error) {
    byte[] encoded =
        error.equals(RequestDispatcher.OVERLOADED) ? ENCODED_OVERLOADED : error.toByteArray();
    addResult(id, BatchResult.ERROR_FIELD_NUMBER, encoded, 0, encoded.length);
  }

  /**
   * Only an index node compacts its responses. It saves network bandwidth at a small cost in CPU,
   * and without an index all nodes share that traffic.
   */
  private void addResponse(long id, int fieldNumber, byte[] bytes, int offset, int length) {
    CompactMessage compact =
        options.acceptsCompactResults()
                && loop.getEngineLoop().getNode().getIndexNodes().isOwnIndexReady()
            ? dispatcher.compactResponse(bytes, offset, length)
            : null;
    if (compact != null) {
      addCompactResult(id, compact);
    } else {
      addResult(id, fieldNumber, bytes, offset, length);
    }
  }

  private void addCompactResult(long id, CompactMessage response) {
    beginResult(id, BatchResult.COMPACT_FIELD_NUMBER, response.getEncodingSize());
    response.writeEncoding(results);
    endResult();
  }

  private void addResult(long id, int fieldNumber, byte[] bytes, int offset, int length) {
    beginResult(id, fieldNumber, length);
    results.writeRaw(bytes, offset, length);
    endResult();
  }

  private void beginResult(long id, int fieldNumber, int length) {
    if (length > MAX_SHARED_BYTES) {
      flushResults();
    }
    int resultLength =
        CodedOutputStream.computeUInt64Size(BatchResult.ID_FIELD_NUMBER, id)
            + CodedOutputStream.computeUInt32Size(fieldNumber, length)
            + length;
    results.writeDelimitedTag(BatchResponse.RESULTS_FIELD_NUMBER).writeVarint(resultLength);
    results.writeVarintField(BatchResult.ID_FIELD_NUMBER, id);
    results.writeDelimitedTag(fieldNumber).writeVarint(length);
  }

  private void endResult() {
    if (resultCount++ == 0) {
      loop.runAfterInput(flushTask);
    }
    if (results.size() >= FLUSH_BYTES) {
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
    private final long id;
    private final int fieldNumber;

    Call(ApiMethod method, long id, int fieldNumber) {
      super(BatchWorker.this.dispatcher, method, BatchWorker.this.principal);
      this.id = id;
      this.fieldNumber = fieldNumber;
    }

    @Override
    protected boolean hasUnreadBacklog() {
      return budget.getUsedBytes() >= MAX_SHARED_BYTES;
    }

    @Override
    public boolean isCancelled() {
      return stream.isCancelled();
    }

    @Override
    public boolean isRackLocal() {
      return options.isRackLocal();
    }

    @Override
    protected AuditCaller describeConnection() {
      return GuardedCall.describeConnection(stream);
    }

    @Override
    protected SendBudget getSendBudget() {
      return budget;
    }

    @Override
    protected @Nullable ErrorDetail findSizeError(int responseBytes) {
      return responseBytes <= options.maxMessageBytes() - ENVELOPE_BYTES
          ? null
          : Errors.createDetail(
              ErrorCode.LIMIT_EXCEEDED,
              "the response has "
                  + responseBytes
                  + " bytes, and this stream accepts messages of "
                  + options.maxMessageBytes()
                  + "; narrow or page the request, or raise the client's limit and send it in the header "
                  + ResponseSizeHeader.KEY.name());
    }

    @Override
    protected void sendResponse(byte[] encodedResponse, int offset, int length) {
      addResponse(id, fieldNumber, encodedResponse, offset, length);
    }

    @Override
    protected boolean acceptsCompactResponse() {
      return options.acceptsRuns();
    }

    @Override
    protected void sendCompact(CompactMessage response) {
      if (acceptsCompactResponse() && response.decodedLength() <= CompactEncoder.MAX_INPUT_BYTES) {
        addCompactResult(id, response);
      } else {
        super.sendCompact(response);
      }
    }

    @Override
    protected void sendError(ErrorDetail error) {
      addError(id, error);
    }
  }
}
