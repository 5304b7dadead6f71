package io.raftgraph.server.bolt;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.server.api.ApiCall;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Bolt addresses of the nodes that answer a status request. They are not in the cluster map, so
 * enabling Bolt on an existing cluster needs only a restart. Thread-safe.
 */
final class RoutingTable {
  /** Bounds the rate of status requests, each of which visits every node. */
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(2);

  private static final ApiMethod STATUS =
      ApiMethods.getByRequestType(StatusRequest.getDescriptor());

  private final ApiContext api;
  private final String ownAddress;
  private @Nullable CompletableFuture<List<String>> addresses;
  private long requestTimeNs;

  RoutingTable(ApiContext api, String ownAddress) {
    this.api = api;
    this.ownAddress = ownAddress;
  }

  /** Blocks for up to a second while a node is silent. */
  List<String> listAddresses(@Nullable String token) {
    try {
      api.authorize(
          STATUS, token == null ? null : "Bearer " + token, new AuditCaller("", "bolt", ""));
    } catch (RaftGraphException e) {
      ErrorKind kind =
          e.getCode() == ErrorCode.UNAUTHENTICATED
              ? ErrorKind.UNAUTHENTICATED
              : ErrorKind.UNAVAILABLE;
      throw new BoltFailure(kind.getStatusCode(), String.valueOf(e.getMessage()));
    }
    List<String> liveAddresses = refreshAddresses().join();
    if (liveAddresses.isEmpty()) {
      // A table of only this node would replace a driver's better one.
      throw new BoltFailure(
          ErrorKind.UNAVAILABLE.getStatusCode(),
          "This node is starting, stopping or overloaded, and cannot list the others; retry");
    }
    return liveAddresses;
  }

  private synchronized CompletableFuture<List<String>> refreshAddresses() {
    long nowNs = System.nanoTime();
    if (addresses == null
        || (addresses.isDone()
            && (nowNs - requestTimeNs > MAX_AGE_NS || addresses.resultNow().isEmpty()))) {
      RequestDispatcher dispatcher = api.dispatchers().getFirst();
      StatusCall call = new StatusCall(dispatcher);
      api.loops().get(0).getIoLoop().execute(() -> dispatcher.dispatchSingle(call, new byte[0]));
      addresses = call.result;
      requestTimeNs = nowNs;
    }
    return addresses;
  }

  private final class StatusCall extends ApiCall {
    /** Empty after a failure. */
    final CompletableFuture<List<String>> result = new CompletableFuture<>();

    StatusCall(RequestDispatcher dispatcher) {
      super(dispatcher, STATUS, Principal.ANONYMOUS);
    }

    @Override
    protected void sendResponse(byte[] encodedResponse, int offset, int length) {
      try {
        Stream<String> reported =
            StatusResponse.parser()
                .parseFrom(encodedResponse, offset, length)
                .getNodesList()
                .stream()
                .map(NodeStatus::getBoltAddress)
                .filter(address -> !address.isEmpty());
        result.complete(Stream.concat(reported, Stream.of(ownAddress)).distinct().toList());
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    protected void sendError(ErrorDetail error) {
      result.complete(List.of());
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    protected SendBudget getSendBudget() {
      return api.sendBudget();
    }
  }
}
