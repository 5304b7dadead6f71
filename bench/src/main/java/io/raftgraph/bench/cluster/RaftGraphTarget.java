package io.raftgraph.bench.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.bench.check.AnswerDecoder;
import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.load.PaymentTarget;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.client.CallType;
import io.raftgraph.client.EncodedRead;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.ResponseHandler;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/** Sends payments through one client, on the client's own I/O thread. */
public final class RaftGraphTarget implements PaymentTarget {
  private final RaftGraphClient client;
  private final RequestEncoder encoder;
  private final AnswerDecoder decoder;
  private final boolean setsRequestIds;
  private final boolean separatesReads;
  private final WireWriter request = new WireWriter();
  private final Violations violations;

  /** With {@code separatesReads}, each traversal of a check is a request of its own. */
  public RaftGraphTarget(
      RaftGraphClient client, Keys keys, boolean separatesReads, Violations violations) {
    this.separatesReads = separatesReads;
    this.client = client;
    this.violations = violations;
    encoder = new RequestEncoder(keys);
    decoder = new AnswerDecoder(keys);
    setsRequestIds = keys.getVariant().isProduction();
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return client.getExecutor();
  }

  @Override
  public void sendWrite(int payment, PaymentWrite write, Callback callback) {
    long routingHash = encoder.writePayment(request.clear(), payment, write);
    if (setsRequestIds) {
      encoder.appendWriteOptions(request, payment);
    }
    client.sendEncoded(
        CallType.WRITE,
        routingHash,
        request,
        new ResponseHandler() {
          @Override
          public void onResponse(byte[] bytes, int offset, int length) {
            try {
              callback.onWriteResult(
                  WriteResponse.parser().parseFrom(bytes, offset, length).getResults(0));
            } catch (InvalidProtocolBufferException | IndexOutOfBoundsException failure) {
              onError(reportMalformedResponse(failure));
            }
          }

          @Override
          public void onError(ErrorDetail error) {
            callback.onWriteFailure(error);
          }
        });
  }

  @Override
  public void sendCheck(RiskCheck check, Callback callback) {
    List<EncodedRead> reads = new ArrayList<>(RiskCheck.QUERY_COUNT);
    for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
      RiskQuery query = check.getQuery(queryIndex);
      CallType type = query == RiskQuery.TRANSFER_CYCLE ? CallType.FIND_PATHS : CallType.TRAVERSE;
      long routingHash = encoder.writeQuery(request.clear(), check, query);
      ResponseHandler handler = createAnswerHandler(query, queryIndex, callback);
      if (separatesReads) {
        client.sendEncoded(type, routingHash, request, handler);
      } else {
        reads.add(new EncodedRead(type, routingHash, request.toByteArray(), handler));
      }
    }
    if (!separatesReads) {
      client.sendEncodedReads(reads);
    }
  }

  private ResponseHandler createAnswerHandler(RiskQuery query, int queryIndex, Callback callback) {
    return new ResponseHandler() {
      @Override
      public void onResponse(byte[] bytes, int offset, int length) {
        try {
          AnswerDigest digest = decoder.decodeAnswer(query, bytes, offset, length);
          callback.onAnswer(queryIndex, digest, decoder.getEdgesExamined());
        } catch (MalformedDataException failure) {
          onError(reportMalformedResponse(failure));
        }
      }

      @Override
      public void onError(ErrorDetail error) {
        callback.onQueryFailure(error);
      }
    };
  }

  private ErrorDetail reportMalformedResponse(Exception failure) {
    String message = "a response is malformed: " + failure.getMessage();
    violations.addViolation(message);
    return Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, message);
  }
}
