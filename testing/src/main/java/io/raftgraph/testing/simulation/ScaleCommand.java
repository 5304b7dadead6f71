package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.raftgraph.client.Elements;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Counts messages against cluster size. The simulator has no CPU model, so it shows no throughput.
 */
@Command(
    name = "scale",
    description =
        "Counts the messages between nodes of a large cluster: idle, under writes and in a rack failure.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class ScaleCommand implements Runnable {
  private static final int RACK_COUNT = 3;
  private static final int WRITES_PER_NODE = 100;
  private static final long DELAY_NS = 200 * Scheduler.MICROSECOND_NS;
  private static final long SECOND_NS = Scheduler.SECOND_NS;

  @Option(names = "--nodes", description = "The number of nodes, in three racks.")
  int nodeCount = 300;

  @Option(names = "--shards", description = "The number of shards.")
  int shardCount = 1024;

  @Option(names = "--consumers", description = "The number of consumers, each of one shard.")
  int consumerCount = 3000;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1), Long.MAX_VALUE);
  private final Map<String, MessageCounts> countsByPhase = new LinkedHashMap<>();
  private int savedWriteCount;
  private long deliveredChangeCount;

  @Override
  public void run() {
    Profile profile =
        new Profile(
            nodeCount,
            shardCount,
            RACK_COUNT,
            0,
            0,
            DELAY_NS,
            DELAY_NS,
            0,
            List.of(),
            Map.of("wal.file.size", "256KiB"));
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
      System.out.printf(
          "%-22s %8s %12s %10s %13s%n", "phase", "ms", "messages", "per node", "busiest node");
      measurePhase(cluster, "start", () -> runUntil(() -> countLeaders(cluster) > shardCount));
      scheduler.runFor(3 * SECOND_NS);
      measurePhase(cluster, "idle", () -> scheduler.runFor(SECOND_NS));
      IntStream.range(0, consumerCount).forEach(number -> startConsumer(cluster, number));
      scheduler.runFor(2 * SECOND_NS);
      long idleCount =
          measurePhase(cluster, "idle with consumers", () -> scheduler.runFor(2 * SECOND_NS));
      long loadedCount = measurePhase(cluster, "edge writes", () -> runWrites(cluster));
      measurePhase(cluster, "rack failure", () -> failRack(cluster));
      printCountsByType();
      System.out.printf(
          "Per edge write: %.1f messages, %.1f changes delivered%n",
          (double) (loadedCount - idleCount) / savedWriteCount,
          (double) deliveredChangeCount / savedWriteCount);
    }
  }

  private long measurePhase(SimulatedCluster cluster, String name, Runnable phase) {
    MessageCounts counts = new MessageCounts();
    countsByPhase.put(name, counts);
    cluster.network.observer = counts;
    long startNs = scheduler.getNowNs();
    phase.run();
    cluster.network.observer = null;
    int messageCount = counts.byType.size();
    System.out.printf(
        "%-22s %,8d %,12d %,10d %,13d%n",
        name,
        (scheduler.getNowNs() - startNs) / Scheduler.MILLISECOND_NS,
        messageCount,
        messageCount / nodeCount,
        counts.bySender.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0));
    return messageCount;
  }

  private void printCountsByType() {
    System.out.printf("%n%-22s", "messages per node");
    countsByPhase.keySet().forEach(phase -> System.out.printf(" %19s", phase));
    Set<String> types = new TreeSet<>();
    countsByPhase.values().forEach(counts -> types.addAll(counts.byType.elementSet()));
    for (String type : types) {
      System.out.printf("%n%-22s", type);
      for (MessageCounts counts : countsByPhase.values()) {
        System.out.printf(" %,19.1f", (double) counts.byType.count(type) / nodeCount);
      }
    }
    System.out.printf("%n%n");
  }

  /** Like the Java client, sends each write to its shard's leader. */
  private void runWrites(SimulatedCluster cluster) {
    int writeCount = WRITES_PER_NODE * nodeCount;
    for (int number = 0; number < writeCount; number++) {
      VertexId source = Elements.createVertexId("account", "s" + number);
      VertexId target = Elements.createVertexId("account", "t" + number);
      WriteRequest.Builder write = WriteRequest.newBuilder();
      write
          .addMutationsBuilder()
          .getPutEdgeBuilder()
          .setSource(source)
          .setLabel("transfer")
          .setTarget(target);
      int leaderId =
          getProcess(cluster, 1).getTopology().getLeader(ShardRouting.getShard(source, shardCount));
      scheduler.schedule(
          SECOND_NS * number / writeCount,
          () ->
              ClientConnection.sendRequest(
                  cluster,
                  getProcess(cluster, leaderId),
                  write.build(),
                  result -> savedWriteCount += result instanceof WriteResponse ? 1 : 0));
    }
    scheduler.runFor(2 * SECOND_NS);
    if (savedWriteCount != writeCount) {
      throw new AssertionError(
          "only " + savedWriteCount + " of " + writeCount + " writes were saved");
    }
  }

  private void startConsumer(SimulatedCluster cluster, int number) {
    int shard = number % shardCount;
    int nodeId = scheduler.drawElement(getProcess(cluster, 1).getTopology().getReplicaNodes(shard));
    SimulatedProcess process = getProcess(cluster, nodeId);
    EngineLoop loop = scheduler.drawElement(process.getLoops());
    SubscribeRequest request =
        SubscribeRequest.newBuilder().setShard(shard).setFrom(SubscribeRequest.From.LATEST).build();
    process.runOnLoop(
        loop,
        () ->
            process
                .getEngine()
                .getStreamService(loop)
                .subscribe(request, new CountingSubscriber()));
  }

  private void failRack(SimulatedCluster cluster) {
    for (int nodeId = 1; nodeId <= nodeCount; nodeId += RACK_COUNT) {
      cluster.crashNode(cluster.getMachine(nodeId), 1000 * SECOND_NS);
    }
    runUntil(() -> countLeaders(cluster) > shardCount);
  }

  private void runUntil(BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, 10 * SECOND_NS)) {
      throw new AssertionError("a shard has no leader after 10 s");
    }
  }

  private static long countLeaders(SimulatedCluster cluster) {
    return cluster.getProcesses().stream()
        .flatMap(process -> process.getLoops().stream().map(process.getEngine()::getReplicas))
        .flatMap(replicas -> replicas.getAll().stream())
        .filter(Replica::isLeader)
        .count();
  }

  private static SimulatedProcess getProcess(SimulatedCluster cluster, int nodeId) {
    return requireNonNull(cluster.getMachine(nodeId).process);
  }

  private final class CountingSubscriber implements StreamSubscriber {
    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void onBatch(Slice batch) {
      deliveredChangeCount += batch.parseMessage(StreamBatch.parser()).getChangesCount();
    }

    @Override
    public void onClose(@Nullable ErrorDetail error) {
      throw new AssertionError("a stream ended with " + error);
    }
  }
}
