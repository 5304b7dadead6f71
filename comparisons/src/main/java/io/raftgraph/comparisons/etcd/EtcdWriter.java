package io.raftgraph.comparisons.etcd;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.comparisons.etcd.api.EtcdApi;
import io.raftgraph.comparisons.etcd.api.KVGrpc;
import io.raftgraph.comparisons.harness.CallbackObserver;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.VertexStore;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends puts to etcd's leader, and retries a failed put on the next member. */
final class EtcdWriter implements VertexStore.Writer {
  /**
   * A member drops a put that it forwarded to a dead leader, and reports that only after seconds.
   * Short attempts make the measured outage that of the cluster, not that of the client.
   */
  private static final long FAILOVER_ATTEMPT_TIMEOUT_MS = 50;

  private static final long RETRY_DELAY_MS = 2;

  private final ScheduledExecutorService loop;
  private final Keys keys;
  private final List<KVGrpc.KVStub> stubs;
  private volatile int leader;
  private volatile long attemptTimeoutMs;

  EtcdWriter(ScheduledExecutorService loop, Keys keys, IntFunction<Channel> channelOfNode) {
    this.loop = loop;
    this.keys = keys;
    stubs =
        IntStream.range(0, ComparisonOptions.NODE_COUNT)
            .mapToObj(channelOfNode)
            .map(KVGrpc::newStub)
            .toList();
  }

  void setLeader(int leader) {
    this.leader = leader;
    attemptTimeoutMs = LatencySeries.FAILURE_LATENCY.toMillis();
  }

  /** Applies until the next {@link #setLeader}. */
  void shortenAttempts() {
    attemptTimeoutMs = FAILOVER_ATTEMPT_TIMEOUT_MS;
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return loop;
  }

  @Override
  public void writeVertex(int account, int value, Consumer<Boolean> callback) {
    long key = keys.getVertexKey(VertexLabel.ACCOUNT, account);
    EtcdApi.PutRequest request =
        EtcdApi.PutRequest.newBuilder()
            .setKey(
                EtcdStore.createKey(
                    Math.floorMod(key, VertexStore.Watchable.CONSUMERS_PER_SET),
                    Keys.formatKey(key)))
            .setValue(ByteString.copyFromUtf8(Integer.toString(value)))
            .build();
    sendAttempt(
        request, leader, System.nanoTime() + LatencySeries.FAILURE_LATENCY.toNanos(), callback);
  }

  private void sendAttempt(
      EtcdApi.PutRequest request, int node, long deadlineNs, Consumer<Boolean> callback) {
    if (System.nanoTime() > deadlineNs) {
      callback.accept(false);
      return;
    }
    Runnable retry = () -> sendAttempt(request, (node + 1) % stubs.size(), deadlineNs, callback);
    stubs
        .get(node)
        .withDeadlineAfter(attemptTimeoutMs, TimeUnit.MILLISECONDS)
        .put(
            request,
            new CallbackObserver<>(
                _ -> callback.accept(true),
                _ -> loop.schedule(retry, RETRY_DELAY_MS, TimeUnit.MILLISECONDS)));
  }
}
