package io.raftgraph.server.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.compact.CompactFormat;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.json.FieldSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of one {@code MultiReadRequest}, and joins their results. Each read is admitted,
 * limited and counted like a request of its own. Confined to one loop.
 */
final class MultiRead {
  private static final @Nullable ApiMethod[] METHODS_BY_FIELD_NUMBER =
      ApiMethods.indexAlternatives(ReadRequest.getDescriptor());

  /** Two tags and two lengths. */
  private static final int MAX_RESULT_HEADER_BYTES = 12;

  private final RequestDispatcher dispatcher;
  private final ApiCall call;
  private final List<Read> reads = new ArrayList<>();
  private int completedCount;
  private int responseBytes;
  private long reservedBytes;
  private boolean hasCompactResult;

  private MultiRead(RequestDispatcher dispatcher, ApiCall call) {
    this.dispatcher = dispatcher;
    this.call = call;
  }

  /** Starts the reads in {@code request}, or fails {@code call} if it is not a list of reads. */
  static void startReads(RequestDispatcher dispatcher, ApiCall call, WireReader request) {
    MultiRead multiRead = new MultiRead(dispatcher, call);
    try {
      multiRead.splitRequest(request);
    } catch (MalformedDataException e) {
      call.fail(RequestDispatcher.createInvalidRequestError(e));
      return;
    } catch (RaftGraphException e) {
      call.fail(e.getDetail());
      return;
    }
    for (Read read : multiRead.reads) {
      dispatcher.dispatch(read, request.array(), read.requestOffset, read.requestLength);
    }
  }

  private void splitRequest(WireReader request) {
    while (request.hasRemaining() && reads.size() <= Limits.MAX_READ_COUNT) {
      if (readMessageFieldNumber(request) != MultiReadRequest.READS_FIELD_NUMBER) {
        throw new MalformedDataException("MultiReadRequest has an unknown field");
      }
      long end = (long) request.readVarint32() + request.position();
      int fieldNumber = request.position() == end ? 0 : readMessageFieldNumber(request);
      ApiMethod method =
          fieldNumber < METHODS_BY_FIELD_NUMBER.length
              ? METHODS_BY_FIELD_NUMBER[fieldNumber]
              : null;
      int length = method == null ? 0 : request.readVarint32();
      int offset = request.skip(length);
      if (method == null || request.position() != end) {
        throw new MalformedDataException(
            "reads[" + reads.size() + "] needs exactly one request and no unknown field");
      }
      reads.add(new Read(method, fieldNumber, offset, length));
    }
    Limits.checkReadCount(reads.size());
  }

  /** Reads a tag, and returns its field number, or 0 if the field is not length-delimited. */
  private static int readMessageFieldNumber(WireReader input) {
    int tag = input.readVarint32();
    return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
        ? WireFormat.getTagFieldNumber(tag)
        : 0;
  }

  private void onResult(int resultBytes) {
    responseBytes += resultBytes;
    if (++completedCount < reads.size()) {
      reservedBytes += call.getSendBudget().reserve(resultBytes);
      return;
    }
    call.getSendBudget().release(reservedBytes);
    for (Read read : reads) {
      if (!read.selection.isAll()) {
        call.selection =
            FieldSelection.combineReads(reads.stream().map(other -> other.selection).toList());
        break;
      }
    }
    WireWriter response =
        dispatcher.joinBuffer.acquireWriter(
            responseBytes + (reads.size() + 1) * MAX_RESULT_HEADER_BYTES);
    if (hasCompactResult) {
      call.respondCompact(joinCompactResults(response));
    } else {
      for (Read read : reads) {
        byte[] result = requireNonNull(read.result);
        writeResultHeader(read.resultFieldNumber, result.length, response);
        response.writeRaw(result);
      }
      call.respond(response.array(), 0, response.size());
    }
    dispatcher.joinBuffer.releaseWriter(response);
  }

  private CompactMessage joinCompactResults(WireWriter response) {
    WireWriter literals = dispatcher.joinBuffer.literals;
    int decodedLength = 0;
    for (Read read : reads) {
      byte[] plain = read.result;
      CompactMessage compact =
          plain == null ? read.compactResult : dispatcher.compactResponse(plain, 0, plain.length);
      int length = plain == null ? requireNonNull(compact).decodedLength() : plain.length;
      writeResultHeader(read.resultFieldNumber, length, literals.clear());
      CompactFormat.writeLiterals(literals.array(), 0, literals.size(), response);
      decodedLength += literals.size() + length;
      if (compact != null) {
        response.writeRaw(compact.sequences(), 0, compact.length());
      } else {
        CompactFormat.writeLiterals(requireNonNull(plain), 0, length, response);
      }
    }
    return new CompactMessage(response.array(), response.size(), decodedLength);
  }

  /** Appends a {@code results} field up to the {@code length} bytes of its only message. */
  private static void writeResultHeader(int fieldNumber, int length, WireWriter output) {
    output
        .writeDelimitedTag(MultiReadResponse.RESULTS_FIELD_NUMBER)
        .writeVarint(CodedOutputStream.computeUInt32Size(fieldNumber, length) + length)
        .writeDelimitedTag(fieldNumber)
        .writeVarint(length);
  }

  private final class Read extends ApiCall {
    private final int requestOffset;
    private final int requestLength;
    private int resultFieldNumber;

    // A completed read has one of these.
    private byte @Nullable [] result;
    private @Nullable CompactMessage compactResult;

    Read(ApiMethod method, int fieldNumber, int requestOffset, int requestLength) {
      super(MultiRead.this.dispatcher, method, call.principal);
      inheritPriority(call);
      this.resultFieldNumber = fieldNumber;
      this.requestOffset = requestOffset;
      this.requestLength = requestLength;
    }

    @Override
    public boolean isCancelled() {
      return call.isCancelled();
    }

    @Override
    public boolean isRackLocal() {
      return call.isRackLocal();
    }

    @Override
    protected SendBudget getSendBudget() {
      return call.getSendBudget();
    }

    @Override
    protected @Nullable ErrorDetail findSizeError(int resultBytes) {
      return resultBytes > Limits.MAX_MULTI_READ_RESPONSE_BYTES - responseBytes
          ? Errors.MULTI_READ_TOO_LARGE
          : null;
    }

    @Override
    protected void sendResponse(byte[] encodedResponse, int offset, int length) {
      result = Arrays.copyOfRange(encodedResponse, offset, offset + length);
      onResult(length);
    }

    @Override
    protected void sendCompact(CompactMessage response) {
      if (!call.acceptsCompactResponse()) {
        super.sendCompact(response);
        return;
      }
      compactResult = response.copy();
      hasCompactResult = true;
      onResult(response.decodedLength());
    }

    @Override
    protected void sendError(ErrorDetail error) {
      resultFieldNumber = ReadResult.ERROR_FIELD_NUMBER;
      selection = FieldSelection.ALL;
      result = error.toByteArray();
      onResult(result.length);
    }
  }
}
