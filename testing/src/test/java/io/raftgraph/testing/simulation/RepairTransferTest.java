package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The sources and budgets of a repair, and the state that it leaves. */
class RepairTransferTest {
  private static final int VERTEX_COUNT = 3000;
  private static final int VERTICES_PER_REQUEST = 50;
  private static final int BYTES_PER_SECOND = 1 << 20;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private SimulatedCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void digestOfARepairedReplicaIgnoresLaterWrites() {
    Replica replica = repairReplica();
    List<Message> results = new ArrayList<>();

    ClientConnection.sendRequest(
        cluster,
        cluster.getMachine(1).process,
        VerifyReplicasRequest.getDefaultInstance(),
        results::add);
    runUntil(() -> replica.getState().hasSystemValues("verify/"));

    writeVertices("later", VERTICES_PER_REQUEST, 0);
    runUntil(() -> !results.isEmpty());
    List<ReplicaDigest> digests =
        ClientConnection.parseMessage(
                VerifyReplicasResponse.parser(), results.getFirst().toByteArray())
            .getReplicasList();
    assertThat(digests)
        .hasSize(3)
        .allMatch(digest -> digest.getVertexCount() == VERTEX_COUNT)
        .extracting(ReplicaDigest::getDigest)
        .containsOnly(digests.getFirst().getDigest());
  }

  @Test
  void bootstrapFromARepairedReplicaDeliversEveryRow() {
    Replica replica = repairReplica();

    RecordingSubscriber subscriber =
        new RecordingSubscriber(
            cluster.getMachine(3),
            SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT).setFollow(false));
    runUntil(() -> replica.getState().hasSystemValues("pin/"));

    runUntil(() -> subscriber.isClosed);
    assertThat(subscriber.batches.stream().mapToInt(StreamBatch::getRowsCount).sum())
        .isEqualTo(VERTEX_COUNT);
  }

  @Test
  void incompleteSnapshotIsServedToAnotherReceiverAndBudgetsBoundTheRate() {
    startCluster(
        5,
        Map.of(
            "repair.rate",
            "1MiB",
            "repair.compression",
            "none",
            "log.segment.size",
            "64KiB",
            "log.retention.size",
            "64KiB"));
    writeVertices("account", VERTEX_COUNT, 3000);
    runUntil(() -> getReplica(1).getState().getGraph().getSnapshotBytes() > VERTEX_COUNT * 2900L);
    long snapshotBytes = getReplica(1).getState().getGraph().getSnapshotBytes();
    long startNs = scheduler.getNowNs();
    for (int nodeId : List.of(2, 3)) {
      cluster.crashNode(cluster.getMachine(nodeId), nodeId == 2 ? 0 : 3 * SECOND_NS);
      cluster.getMachine(nodeId).disk.wipe();
    }

    runUntil(() -> cluster.getMachine(2).process != null && getCounter(2, "sent.bytes") > 0);

    assertThat(getCounter(2, "snapshots")).isZero();
    runUntil(() -> getCounter(2, "snapshots") > 0);
    assertThat(scheduler.getNowNs() - startNs)
        .isGreaterThan(snapshotBytes * SECOND_NS / BYTES_PER_SECOND);
    runUntil(
        () ->
            Convergence.findUnmetConditions(cluster).stream()
                .noneMatch(condition -> condition.contains("shard 0")));
    Convergence.checkDigests(cluster);
  }

  private Replica repairReplica() {
    startCluster(3, Map.of("repair.chunk.size", "64B"));
    cluster.crashNode(cluster.getMachine(3), 5 * SECOND_NS);
    writeVertices("account", VERTEX_COUNT, 0);
    runUntil(
        () ->
            cluster.getMachine(3).process != null
                && getCounter(3, "received.bytes") > 0
                && !getReplica(3).getRaft().isRepairing());
    return getReplica(3);
  }

  private void startCluster(int replicaCount, Map<String, String> extraSettings) {
    Map<String, String> settings = new TreeMap<>(extraSettings);
    settings.putAll(Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "4"));
    long delayNs = 100 * Scheduler.MICROSECOND_NS;
    cluster =
        new SimulatedCluster(
            scheduler,
            new Profile(
                replicaCount, 1, replicaCount, 0, 0, delayNs, delayNs, 0, List.of(), settings),
            new Coverage());
    scheduler.runFor(SECOND_NS);
  }

  private void writeVertices(String label, int count, int paddingBytes) {
    for (int start = 0; start < count; start += VERTICES_PER_REQUEST) {
      Mutation[] mutations =
          IntStream.range(start, start + VERTICES_PER_REQUEST)
              .mapToObj(
                  number ->
                      Mutations.putVertex(
                          Elements.createVertexId(label, "v" + number),
                          Map.of("padding", "x".repeat(paddingBytes))))
              .toArray(Mutation[]::new);
      ScriptedShard.callSuccessfully(
          cluster, cluster.getMachine(1), Mutations.createRequest(mutations));
    }
  }

  private Replica getReplica(int nodeId) {
    return cluster.getMachine(nodeId).process.findReplica(0);
  }

  private double getCounter(int nodeId, String name) {
    return cluster
        .getMachine(nodeId)
        .process
        .getMeterRegistry()
        .counter("raftgraph.repair." + name)
        .count();
  }

  private void runUntil(BooleanSupplier condition) {
    for (long deadlineNs = scheduler.getNowNs() + 120 * SECOND_NS;
        !condition.getAsBoolean();
        scheduler.runFor(Scheduler.MILLISECOND_NS)) {
      assertThat(scheduler.getNowNs()).as("simulated time").isLessThan(deadlineNs);
    }
  }
}
