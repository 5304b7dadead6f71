package io.raftgraph.bench.demo;

import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.Topology;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Detects a planted fraud ring while a leader is down, and checks that the stream had no gap. */
public final class FraudDemo {
  private static final ClusterShape SHAPE = new ClusterShape(3, 12, List.of());
  private static final List<String> RING = List.of("mule-1", "mule-2", "mule-3", "mule-1");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PHASE_COUNT = 4;

  private final ClusterControl cluster;
  private final RaftGraphClient client;
  private final Duration phaseDuration;
  private final Consumer<String> output;
  private final DeliveryAudit audit = new DeliveryAudit();
  private final RingDetector detector;

  private FraudDemo(
      ClusterControl cluster, RaftGraphClient client, Duration duration, Consumer<String> output) {
    this.cluster = cluster;
    this.client = client;
    this.output = output;
    phaseDuration = duration.dividedBy(PHASE_COUNT);
    detector = new RingDetector(client, audit);
  }

  /** Sends payments for about {@code duration}, and returns whether the checks passed. */
  public static boolean runDemo(
      ClusterControl.Launcher launcher, Duration duration, Consumer<String> output)
      throws IOException, InterruptedException {
    output.accept(
        "Starting %d node processes with %d shards of 3 replicas"
            .formatted(SHAPE.nodeCount(), SHAPE.shardCount()));
    try (ClusterControl cluster = launcher.startCluster(SHAPE);
        RaftGraphClient client =
            RaftGraphClient.newBuilder(cluster.getGrpcAddresses()).setTimeout(TIMEOUT).connect()) {
      output.accept("Bolt drivers can connect to " + cluster.getBoltEndpoint().uri());
      return new FraudDemo(cluster, client, duration, output).runScenario();
    }
  }

  private boolean runScenario() throws IOException, InterruptedException {
    output.accept(
        "Sending %d payments/s; a consumer searches for a ring after each"
            .formatted(TransferTraffic.TRANSFERS_PER_SECOND));
    try (TransferTraffic traffic = new TransferTraffic(client, audit)) {
      boolean flagged;
      try (ChangeConsumer _ = detector.startConsumer()) {
        runPhase();
        flagged = detectRingDuringFailure(traffic);
      }
      output.accept("Stopping the consumer while payments continue");
      runPhase();
      output.accept("Resuming the consumer from its tokens");
      try (ChangeConsumer _ = detector.startConsumer()) {
        return checkDelivery(traffic.stopAndCountFailures()) && flagged;
      }
    }
  }

  private boolean detectRingDuringFailure(TransferTraffic traffic)
      throws IOException, InterruptedException {
    Topology topology = client.refreshTopology().join();
    int shard = topology.getShard(Elements.createVertexId("account", RING.getFirst()));
    // During an election, the first replica is the preferred leader.
    int leader =
        topology.getLeader(shard) != 0
            ? topology.getLeader(shard)
            : topology.getReplicas(shard).getFirst();
    output.accept("Killing node %d, the leader of shard %d, with SIGKILL".formatted(leader, shard));
    cluster.killNodes(List.of(leader));
    boolean flagged = plantRing(traffic);
    runPhase();
    output.accept("Restarting node " + leader);
    cluster.restartNodes(List.of(leader));
    runPhase();
    return flagged;
  }

  private boolean plantRing(TransferTraffic traffic) {
    output.accept("Planting a fraud ring that starts in that shard");
    long startMs = System.currentTimeMillis();
    for (int hop = 0; hop < RING.size() - 1; hop++) {
      traffic.sendTransfer(RING.get(hop), RING.get(hop + 1), 9900, startMs + hop).join();
    }
    GraphPath ring =
        detector
            .getFirstRing()
            .completeOnTimeout(
                GraphPath.getDefaultInstance(), TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join();
    List<String> accounts = ring.getVerticesList().stream().map(VertexId::getKey).toList();
    boolean flagged = accounts.equals(RING);
    output.accept(
        flagged
            ? "  ALERT: ring %s, %d ms after its first transfer was sent"
                .formatted(String.join(" -> ", accounts), System.currentTimeMillis() - startMs)
            : "FAILED: the consumer did not flag the ring");
    return flagged;
  }

  private void runPhase() throws InterruptedException {
    Thread.sleep(phaseDuration);
    output.accept(
        "  %,d payments saved, %,d changes consumed"
            .formatted(audit.getAcknowledgedCount(), audit.getChangeCount()));
  }

  private boolean checkDelivery(long failedWriteCount) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!audit.listProblems().isEmpty() && System.nanoTime() < deadlineNs) {
      Thread.sleep(50);
    }
    List<String> problems = audit.listProblems();
    if (failedWriteCount > 0) {
      problems.addFirst(failedWriteCount + " writes failed");
    }
    output.accept(
        problems.isEmpty()
            ? "PASSED: no gap in %,d changes; each of %,d payments arrived once from both ends"
                .formatted(audit.getChangeCount(), audit.getAcknowledgedCount())
            : "FAILED: %d problems, the first: %s".formatted(problems.size(), problems.getFirst()));
    return problems.isEmpty();
  }
}
