package io.raftgraph.testing.write;

import static io.raftgraph.testing.write.GraphFixture.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Deletion and expiry, and the agreement of edge halves while nodes fail. */
class LifecycleIT extends SharedClusterBase {
  private final RaftGraphClient client = cluster.getClient();

  @AfterEach
  void verifyCluster() {
    cluster.awaitComplete();
    graph.verifyCluster();
  }

  @Test
  void ttlDeletesBothHalvesOfOldEdgesOfItsLabelOnly() {
    VertexId hub = createAccount("expiring");
    graph.putStar(hub, "session", 2000);
    graph.putStar(hub, "owns", 10);
    client.write(Mutations.putEdge(hub, "session", createAccount("recent"), "", Map.of()));

    assertThat(cluster.runCommand("admin", "ttl", "set", "session", "1h").errorOutput())
        .contains("would delete 2000 stored edges");
    cluster
        .runCommand("admin", "ttl", "set", "session", "1h", "--confirm-deletes")
        .requireSuccess();

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> graph.readChanges(change -> change.getCause() == Cause.EXPIRY).size() == 4000);
    assertThat(graph.countEdges(hub)).isEqualTo(11);
    assertThat(cluster.runCommand("admin", "ttl", "list").output()).contains("session: 1h");
    cluster.runCommand("admin", "ttl", "remove", "session").requireSuccess();
    assertThat(cluster.runCommand("admin", "ttl", "list").output()).doesNotContain("session");
  }

  @Test
  void deleteEdgesErasesOnlyItsLabelDirectionAndWindow() {
    VertexId hub = createAccount("erased");
    graph.putStar(hub, "paid", 100);
    graph.putStar(hub, "used", 100);
    var delete =
        DeleteEdges.newBuilder()
            .setVertex(hub)
            .addLabels("paid")
            .setDirection(DeleteEdges.Direction.IN)
            .setFromMs(11)
            .setToMs(15)
            .setErase(true);

    client.write(Mutation.newBuilder().setDeleteEdges(delete).build());

    assertThat(graph.countEdges(hub)).isEqualTo(198);
    assertThat(graph.readChanges(change -> change.getCause() == Cause.ERASURE))
        .noneMatch(Change::hasBefore)
        .map(change -> change.getEdge().getTimestampMs())
        .containsExactlyInAnyOrder(11L, 11L, 13L, 13L);
  }

  /** Also redpanda-data/redpanda#3039: the leader dies before replying, and the client retries. */
  @Test
  void vertexDeletionResumesAfterItsLeaderIsKilled() throws Exception {
    int edgeCount = 60_000;
    VertexId hub = graph.findAccount("hub", 0);
    VertexId counter = graph.findAccount("counter", 0);
    graph.putStar(hub, "transfer", edgeCount);
    var increment =
        PutVertex.newBuilder()
            .setVertex(counter)
            .addIncrements(Elements.createProperty("count", 1));
    int leader = cluster.awaitPreferredLeader(0);

    var response =
        client.writeAsync(
            Mutation.newBuilder().setPutVertex(increment).build(), Mutations.deleteVertex(hub));
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> graph.countEdges(hub) < edgeCount);
    cluster.killNodes(leader);

    assertThat(response.get().getResults(1).getOutcome()).isEqualTo(MutationResult.Outcome.DELETED);
    assertThat(client.get(hub).getFound()).isFalse();
    List<Change> changes = graph.readChanges(change -> !change.hasAfter() || change.hasVertex());
    assertThat(changes).filteredOn(change -> change.getVertex().equals(counter)).hasSize(1);
    assertThat(
            changes.stream()
                .filter(
                    change ->
                        change.getCause() == Cause.CASCADE
                            && change.getEdge().getLabel().equals("transfer"))
                .count())
        .isEqualTo(2L * edgeCount);
    assertThat(changes)
        .filteredOn(change -> change.getVertex().equals(hub))
        .map(Change::getOperation)
        .containsExactly(Operation.PUT_VERTEX, Operation.DELETE_VERTEX);
    cluster.startNodes(leader);
  }

  /** vesoft-inc/nebula#2893 and JanusGraph/janusgraph#993. */
  @Test
  void halvesAgreeWhileInsertsRaceVertexDeletesAndANodePauses() throws Exception {
    List<VertexId> accounts =
        IntStream.range(0, 12).mapToObj(number -> createAccount("racing" + number)).toList();
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicInteger writeCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Void>> writers = new ArrayList<>();
      for (int seed = 0; seed < 16; seed++) {
        Random random = new Random(seed);
        writers.add(
            CompletableFuture.runAsync(
                () -> {
                  while (!isStopped.get()) {
                    client.write(createRacingMutation(accounts, random));
                    writeCount.incrementAndGet();
                  }
                },
                executor));
      }
      try {
        await().atMost(TestCluster.TIMEOUT).until(() -> writeCount.get() > 500);
        graph.verifyCluster();
        int leader = cluster.awaitLeader(0);
        cluster.pauseNode(leader);
        client.write(Mutations.putVertex(graph.findAccount("after-failover", 0), Map.of()));
        cluster.resumeNode(leader);
        int countAtResume = writeCount.get();
        await().atMost(TestCluster.TIMEOUT).until(() -> writeCount.get() > countAtResume + 500);
      } finally {
        isStopped.set(true);
      }
      writers.forEach(CompletableFuture::join);
    }

    assertThat(accounts)
        .allMatch(account -> client.get(account).getFound() || graph.countEdges(account) == 0);
  }

  private static Mutation createRacingMutation(List<VertexId> accounts, Random random) {
    VertexId source = accounts.get(random.nextInt(accounts.size()));
    VertexId target = accounts.get(random.nextInt(accounts.size()));
    return random.nextInt(15) == 0
        ? Mutations.deleteVertex(source)
        : Mutations.putEdge(source, "racing", target, "", Map.of("amount", random.nextInt()));
  }
}
