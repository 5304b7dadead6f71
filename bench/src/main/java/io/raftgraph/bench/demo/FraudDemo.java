package io.raftgraph.bench.demo;

import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.Topology;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Detects a planted fraud ring while a leader is down, and checks that the stream had no gap. */
public final class FraudDemo {
  private static final ClusterShape SHAPE = new ClusterShape(3, 12, List.of());
  private static final List<String> RING = List.of("mule-1", "mule-2", "mule-3", "mule-1");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PHASE_COUNT = 4;
  private static final int VICTIM_COUNT = 6;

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

  /**
   * Sends payments for about {@code duration}, and returns whether the checks passed. With {@code
   * staysUp}, a demo that has passed instead goes on until the process ends.
   */
  public static boolean runDemo(
      ClusterControl.Launcher launcher, Duration duration, boolean staysUp, Consumer<String> output)
      throws IOException, InterruptedException {
    output.accept(
        "Starting %d node processes with %d shards of 3 replicas"
            .formatted(SHAPE.nodeCount(), SHAPE.shardCount()));
    try (ClusterControl cluster = launcher.startCluster(SHAPE);
        RaftGraphClient client =
            RaftGraphClient.newBuilder(cluster.getGrpcAddresses()).setTimeout(TIMEOUT).connect()) {
      output.accept("Bolt drivers can connect to " + cluster.getBoltEndpoint().uri());
      FraudDemo demo = new FraudDemo(cluster, client, duration, output);
      boolean hasPassed = demo.runScenario();
      if (hasPassed && staysUp) {
        demo.sendPaymentsUntilExit();
      }
      return hasPassed;
    }
  }

  private void sendPaymentsUntilExit() throws InterruptedException {
    NodeInfo node = client.getTopology().getNodes().getFirst();
    output.accept(
        """

        The cluster stays up with one payment a second. Ctrl-C stops it and deletes its data.
          Console: http://%s/
          Command line: --address %s
        To see the ring, run this in the console, and click a vertex:
          MATCH ring = (a:account {key: '%s'})-[:transfer*2..4]->(a) RETURN ring"""
            .formatted(node.getHttpAddress(), node.getGrpcAddress(), RING.getFirst()));
    while (true) {
      client.writeAsync(TransferTraffic.createOrdinaryTransfer(UUID.randomUUID().toString()));
      Thread.sleep(1000);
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
    // The victims, whose money enters the ring.
    for (int victim = 0; victim < VICTIM_COUNT; victim++) {
      traffic.sendTransfer(
          "victim-" + victim, RING.get(victim % 2), 1650, System.currentTimeMillis());
    }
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
