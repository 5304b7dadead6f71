package io.raftgraph.comparisons.harness;

import io.raftgraph.bench.cluster.ClientGroup;
import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.client.CallType;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.ResponseHandler;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A raftgraph cluster of three nodes with default settings. */
public final class RaftGraphStore implements VertexStore.Watchable {
  private final ClusterControl cluster;
  private final ClientGroup clients;
  private final RequestEncoder encoder;
  private final int threadCount;

  public RaftGraphStore(ComparisonOptions options, CpuPlan cpuPlan, Keys keys)
      throws IOException, InterruptedException {
    threadCount = options.threadCount;
    encoder = new RequestEncoder(keys);
    cluster =
        options.launcher.startCluster(
            new ClusterShape(
                ComparisonOptions.NODE_COUNT,
                ClusterOptions.DEFAULT_SHARD_COUNT,
                cpuPlan.getNodeCpuLists()));
    clients = connectClients(threadCount);
  }

  @Override
  public List<? extends Writer> getWriters() {
    return clients.getClients().stream()
        .map(client -> new ClientWriter(client, encoder, new WireWriter()))
        .toList();
  }

  @Override
  public Closeable startConsumers(IntConsumer listener) {
    ClientGroup consumerClients = connectClients(CONSUMER_SET_COUNT * CONSUMERS_PER_SET);
    List<ChangeConsumer> consumers = new ArrayList<>();
    for (RaftGraphClient client : consumerClients.getClients()) {
      Partition shards = new Partition(consumers.size() % CONSUMERS_PER_SET, CONSUMERS_PER_SET);
      consumers.add(
          ChangeConsumer.newBuilder(client)
              .setShards(
                  IntStream.range(0, ClusterOptions.DEFAULT_SHARD_COUNT)
                      .filter(shards::contains)
                      .boxed()
                      .toList())
              .setStart(StartPosition.latest())
              .setHandlerExecutor(Runnable::run)
              .start(
                  event ->
                      listener.accept(
                          (int) event.getChange().getAfter().getProperties(0).getIntegerValue())));
    }
    consumers.forEach(consumer -> consumer.getStarted().join());
    return () -> {
      consumers.forEach(ChangeConsumer::close);
      consumerClients.close();
    };
  }

  @Override
  public int findLeader() {
    return getStatus().getShardsList().stream()
        .mapToInt(ShardStatus::getLeader)
        .filter(leader -> leader != 0)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void killNode(int node) throws IOException, InterruptedException {
    cluster.killNodes(List.of(node));
  }

  @Override
  public void restartNode(int node) throws IOException, InterruptedException {
    cluster.restartNodes(List.of(node));
    for (int attempt = 0; !ClusterStatuses.isFullyReplicated(getStatus()); attempt++) {
      if (attempt == 600) {
        throw new IOException("node " + node + " did not catch up within a minute");
      }
      Thread.sleep(100);
    }
  }

  @Override
  public void close() throws IOException {
    clients.close();
    cluster.close();
  }

  private StatusResponse getStatus() {
    return clients.getClients().getFirst().getStatus();
  }

  private ClientGroup connectClients(int clientCount) {
    return new ClientGroup(
        RaftGraphClient.newBuilder(cluster.getGrpcAddresses()), clientCount, threadCount);
  }

  private record ClientWriter(RaftGraphClient client, RequestEncoder encoder, WireWriter request)
      implements Writer {
    @Override
    public ScheduledExecutorService getExecutor() {
      return client.getExecutor();
    }

    @Override
    public void writeVertex(int account, int value, Consumer<Boolean> callback) {
      client.sendEncoded(
          CallType.WRITE,
          encoder.writeVertex(request.clear(), VertexLabel.ACCOUNT, account, value % 100, value),
          request,
          new ResponseHandler() {
            @Override
            public void onResponse(byte[] bytes, int offset, int length) {
              callback.accept(true);
            }

            @Override
            public void onError(ErrorDetail error) {
              callback.accept(false);
            }
          });
    }
  }
}
