package io.raftgraph.testing.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.raftgraph.protocol.BytesMarshaller;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.testing.process.TestCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** A plain gRPC connection to one node, without the Java client's validation and retries. */
final class RawGrpcClient implements AutoCloseable {
  /** Fixed, so that a response that the test does not read stays on the node. */
  private static final int WINDOW_BYTES = 64 << 10;

  final ManagedChannel channel;
  final Metadata headers = new Metadata();

  /** Connects without TLS or a token. */
  RawGrpcClient(String address) {
    this(address, InsecureChannelCredentials.create(), null);
  }

  RawGrpcClient(String address, ChannelCredentials credentials, String token) {
    if (token != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    channel =
        NettyChannelBuilder.forTarget(address, credentials)
            .flowControlWindow(WINDOW_BYTES)
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
  }

  /** Sends one encoded message, and returns "OK" after the first response, or the error code. */
  String sendRequest(MethodDescriptor<?, ?> method, byte[] request) {
    BlockingClientCall<byte[], byte[]> call =
        openStream(
            method.toBuilder(BytesMarshaller.INSTANCE, BytesMarshaller.INSTANCE)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build());
    try {
      call.write(request);
      call.halfClose();
      call.read();
      return "OK";
    } catch (StatusException | InterruptedException e) {
      return getErrorCode(e);
    } finally {
      call.cancel("done", null);
    }
  }

  <Q, R> BlockingClientCall<Q, R> openStream(MethodDescriptor<Q, R> method) {
    return ClientCalls.blockingBidiStreamingCall(
        channel, method, CallOptions.DEFAULT.withDeadlineAfter(TestCluster.TIMEOUT));
  }

  /**
   * Sends {@code calls} as one message, with their indexes as ids, and returns the results in that
   * order.
   */
  static List<BatchResult> sendBatch(
      BlockingClientCall<BatchRequest, BatchResponse> stream, List<BatchCall.Builder> calls)
      throws Exception {
    BatchRequest.Builder batch = BatchRequest.newBuilder();
    calls.forEach(call -> batch.addCalls(call.setId(batch.getCallsCount())));
    stream.write(batch.build());
    List<BatchResult> results = new ArrayList<>();
    while (results.size() < calls.size()) {
      results.addAll(stream.read().getResultsList());
    }
    results.sort(Comparator.comparingLong(BatchResult::getId));
    assertThat(results)
        .extracting(BatchResult::getId)
        .isEqualTo(LongStream.range(0, calls.size()).boxed().toList());
    return results;
  }

  static String getErrorCode(Throwable failure) {
    ErrorDetail detail = GrpcErrors.findDetail(failure);
    return detail == null
        ? "gRPC " + Status.fromThrowable(failure).getCode()
        : detail.getCode().name();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
