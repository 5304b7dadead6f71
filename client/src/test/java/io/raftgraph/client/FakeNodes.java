package io.raftgraph.client;

import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Three {@link FakeNode}s that replicate three shards. Node n + 1 initially leads shard n. */
final class FakeNodes implements AutoCloseable {
  private final List<FakeNode> nodes = new ArrayList<>();
  private final List<RaftGraphClient> clients = new ArrayList<>();
  private final AtomicReference<RoutingResponse> routing = new AtomicReference<>();

  FakeNodes() throws IOException {
    RoutingResponse.Builder initial =
        RoutingResponse.newBuilder().setClusterTimeMs(FakeNode.CLUSTER_TIME_MS);
    for (int id = 1; id <= 3; id++) {
      nodes.add(new FakeNode(id, routing::get));
      initial
          .addLeaders(id)
          .getClusterMapBuilder()
          .addNodes(
              NodeInfo.newBuilder()
                  .setId(id)
                  .setRack("rack" + id)
                  .setGrpcAddress(getNode(id).getAddress()))
          .addShards(ShardPlacement.newBuilder().addAllNodes(List.of(1, 2, 3)));
    }
    routing.set(initial.build());
  }

  FakeNode getNode(int id) {
    return nodes.get(id - 1);
  }

  void forEachNode(Consumer<FakeNode> action) {
    nodes.forEach(action);
  }

  /** Answers the next calls, on whichever node, with {@code results}, and then repeats the last. */
  void scriptResults(BatchResult.Builder... results) {
    AtomicInteger callCount = new AtomicInteger();
    forEachNode(
        node ->
            node.responder =
                call -> results[Math.min(callCount.getAndIncrement(), results.length - 1)].clone());
  }

  List<BatchCall> getCalls() {
    return nodes.stream().flatMap(node -> node.getCalls().stream()).toList();
  }

  void setLeader(int shard, int nodeId) {
    routing.updateAndGet(
        current ->
            current.toBuilder()
                .setLeaders(shard, nodeId)
                .setRoutingVersion(current.getRoutingVersion() + 1)
                .build());
  }

  void setIndexNodes(TraversalIndexSchema declaration, Integer... readyNodeIds) {
    routing.updateAndGet(
        current ->
            current.toBuilder()
                .setTraversalIndex(declaration)
                .clearReadyIndexNodes()
                .addAllReadyIndexNodes(List.of(readyNodeIds))
                .build());
  }

  void setClusterTime(long timeMs) {
    routing.updateAndGet(current -> current.toBuilder().setClusterTimeMs(timeMs).build());
  }

  RaftGraphClient connectClient(UnaryOperator<ClientBuilder> configuration) {
    List<String> addresses =
        routing.get().getClusterMap().getNodesList().stream()
            .map(NodeInfo::getGrpcAddress)
            .toList();
    RaftGraphClient client =
        configuration
            .apply(RaftGraphClient.newBuilder(addresses).setTimeout(Duration.ofSeconds(30)))
            .connect();
    clients.add(client);
    return client;
  }

  static VertexId findVertexInShard(int shard) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> Elements.createVertexId("account", "a" + index))
        .filter(vertex -> ShardRouting.getShard(vertex, 3) == shard)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void close() {
    clients.forEach(RaftGraphClient::close);
    nodes.forEach(FakeNode::crash);
  }
}
