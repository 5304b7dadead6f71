package io.raftgraph.server.stream;

import io.grpc.ServerCallHandler;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.grpc.GrpcConnection;
import java.util.Map;

/** The handlers of the {@code ChangeStreams} service. */
public final class GrpcStreamHandlers {
  private GrpcStreamHandlers() {}

  /** Returns the handlers by full method name. */
  public static Map<String, ServerCallHandler<byte[], Slice>> createHandlers(ApiContext api) {
    return Map.of(
        ChangeStreamsGrpc.getSubscribeMethod().getFullMethodName(),
        (call, _) ->
            new GrpcSubscriber(
                api.getCurrentDispatcher(), call, GrpcConnection.of(call).getSendBudget()),
        ChangeStreamsGrpc.getSubscribeManyMethod().getFullMethodName(),
        (call, _) ->
            new GrpcSetSubscriber(
                api.getCurrentDispatcher(), call, GrpcConnection.of(call).getSendBudget()));
  }
}
