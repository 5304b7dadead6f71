package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints how long leader reads wait on a dedicated index node, in simulated time, while each other
 * node fails in turn. The argument is the one-way delay of the network in milliseconds.
 */
public final class IndexWaitBenchmark implements AutoCloseable {
  /** {@code retryCount} counts repeated executions. */
  record Result(List<Long> sortedLatenciesNs, long retryCount, long reportedBytes) {
    double getLatencyMs(double quantile) {
      return sortedLatenciesNs.get((int) (quantile * (sortedLatenciesNs.size() - 1))) / 1e6;
    }
  }

  private static final int ACCOUNT_COUNT = 1_000_000;
  private static final int STARTS_PER_READ = 12;
  private static final Duration READ_INTERVAL = Duration.ofMillis(1);
  private static final int WRITES_PER_READ = 4;

  final BlockingCluster cluster;
  private final Machine indexMachine;
  private final int nodeCount;
  private int failedNode;

  IndexWaitBenchmark(int nodeCount, int shardCount, Duration delay) {
    this.nodeCount = nodeCount;
    cluster = new BlockingCluster(1, nodeCount, shardCount, 3, Map.of());
    indexMachine = IndexedCluster.addIndexNode(cluster, Map.of());
    var _ =
        cluster.call(
            ApplySchemaRequest.newBuilder().setSchema(IndexedCluster.SCHEMA).build(),
            ApplySchemaResponse.parser());
    cluster.setNetworkDelay(indexMachine.nodeId, delay);
    cluster.setBusy(true);
  }

  public static void main(String[] arguments) {
    Duration delay = Duration.ofMillis(Long.parseLong(arguments[0]));
    try (IndexWaitBenchmark benchmark = new IndexWaitBenchmark(6, 32, delay)) {
      BlockingCluster cluster = benchmark.cluster;
      benchmark.printResult("none", _ -> {}, _ -> {});
      benchmark.printResult(
          "pause of 80 ms", node -> cluster.pauseNode(node, Duration.ofMillis(80)), _ -> {});
      benchmark.printResult(
          "delay of 30 ms each way",
          node -> cluster.setNetworkDelay(node, Duration.ofMillis(30)),
          node -> cluster.setNetworkDelay(node, Duration.ZERO));
      benchmark.printResult("silent cut", cluster::isolateNode, _ -> cluster.healNetwork());
      benchmark.printResult(
          "kill and return", node -> cluster.crashNode(node, Duration.ofMillis(300)), _ -> {});
    }
  }

  /** Measures the reads of {@code duration} after each node's fault. */
  Result measureFault(Duration duration, IntConsumer startFault, IntConsumer endFault) {
    List<Long> latenciesNs = new ArrayList<>();
    double retryCount = 0;
    double reportedBytes = 0;
    for (int node = 1; node <= nodeCount; node++) {
      failedNode = node;
      sendLoad(Duration.ofMillis(200), new ArrayList<>());
      retryCount -= getCount("query.index.retries");
      reportedBytes -= getCount("index.reported.bytes");
      startFault.accept(node);
      sendLoad(duration, latenciesNs);
      retryCount += getCount("query.index.retries");
      reportedBytes += getCount("index.reported.bytes");
      endFault.accept(node);
      cluster.runFor(Duration.ofSeconds(15));
      cluster.setBusy(true);
    }
    latenciesNs.sort(null);
    return new Result(latenciesNs, (long) retryCount, (long) reportedBytes);
  }

  @Override
  public void close() {
    cluster.close();
  }

  private void printResult(String name, IntConsumer startFault, IntConsumer endFault) {
    Result result = measureFault(Duration.ofMillis(600), startFault, endFault);
    System.out.printf(
        "%-24s p50 %.1f, p99 %.1f, p99.9 %.1f ms; of %d reads, %d over 50 ms, %d retries; %d KB%n",
        name,
        result.getLatencyMs(0.5),
        result.getLatencyMs(0.99),
        result.getLatencyMs(0.999),
        result.sortedLatenciesNs().size(),
        result.sortedLatenciesNs().stream().filter(latencyNs -> latencyNs > 50e6).count(),
        result.retryCount(),
        result.reportedBytes() / 1000);
  }

  private void sendLoad(Duration duration, List<Long> latenciesNs) {
    Scheduler scheduler = cluster.cluster.scheduler;
    for (long count = duration.dividedBy(READ_INTERVAL); count > 0; count--) {
      IntStream.range(0, WRITES_PER_READ).forEach(_ -> sendWrite());
      long startNs = scheduler.getNowNs();
      var _ =
          cluster
              .send(indexMachine.nodeId, createRead())
              .whenComplete((_, _) -> latenciesNs.add(scheduler.getNowNs() - startNs));
      cluster.runFor(READ_INTERVAL);
    }
  }

  /** A fifth of the writes are transfers, and most others are of a label that is not indexed. */
  private void sendWrite() {
    int choice = cluster.cluster.scheduler.getRandom().nextInt(10);
    Mutation mutation =
        choice == 0
            ? Mutations.putVertex(drawAccount(), Map.of("count", 1))
            : Mutations.putEdge(
                drawAccount(), choice < 3 ? "transfer" : "paid", drawAccount(), "", Map.of());
    var _ = cluster.send(1 + failedNode % nodeCount, Mutations.createRequest(mutation));
  }

  private TraverseRequest createRead() {
    TraverseRequest.Builder request = TraverseRequest.newBuilder();
    IntStream.range(0, STARTS_PER_READ).forEach(_ -> request.addStart(drawAccount()));
    return request
        .addSteps(Step.newBuilder().setDirection(Direction.OUT).addLabels("transfer").setLimit(5))
        .build();
  }

  /** Approximates a Zipf distribution with the exponent 0.8. */
  private VertexId drawAccount() {
    double fraction = cluster.cluster.scheduler.getRandom().nextDouble();
    double rank = Math.pow(1 + fraction * (Math.pow(ACCOUNT_COUNT, 0.2) - 1), 5);
    return Elements.createVertexId("account", "a" + (int) rank);
  }

  private double getCount(String name) {
    return requireNonNull(indexMachine.process)
        .getMeterRegistry()
        .counter("raftgraph." + name)
        .count();
  }
}
