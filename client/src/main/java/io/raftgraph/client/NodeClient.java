package io.raftgraph.client;

import io.grpc.MethodDescriptor;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Calls particular nodes, which need not be in a cluster, over one connection each. It has no
 * routing table and no retries. Thread-safe.
 */
public final class NodeClient implements AutoCloseable {
  private final ClientBuilder builder;
  private final long timeoutMs;

  /** Each thread starts with its first connection. */
  private final ClientThreads threads = new ClientThreads(4);

  private final Map<String, ChannelPool> poolsByAddress = new ConcurrentHashMap<>();

  NodeClient(ClientBuilder builder) {
    this.builder = builder;
    timeoutMs = builder.timeout.toMillis();
  }

  /** See {@link ClientBuilder#callNode}. */
  public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
    return builder.runWithTlsFallback(() -> sendCall(address, method, request));
  }

  private <Q, R> R sendCall(String address, MethodDescriptor<Q, R> method, Q request) {
    ChannelPool pool =
        poolsByAddress.computeIfAbsent(address, unused -> builder.createChannelPool(threads));
    try {
      return UnaryCalls.sendCall(pool.getChannel(address), method, request, timeoutMs).join();
    } catch (CompletionException failure) {
      // The next call neither waits for a reconnect backoff nor uses a connection that is dead.
      if (GrpcErrors.findDetail(failure) == null && poolsByAddress.remove(address, pool)) {
        pool.close();
      }
      throw new RaftGraphException(
          UnaryCalls.convertFailure(failure, address, ErrorCode.UNAVAILABLE));
    }
  }

  @Override
  public void close() {
    poolsByAddress.values().forEach(ChannelPool::close);
    threads.close();
  }
}
