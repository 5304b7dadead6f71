package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotClockTest {
  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));

  @Test
  void wallClockOfARestartedLeaderDoesNotShortenALease() {
    Profile profile =
        new Profile(
            3, 1, 1, 1, 0, 50 * MILLISECOND_NS, MILLISECOND_NS, SECOND_NS, List.of(), Map.of());
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
      scheduler.runFor(3 * SECOND_NS);
      Machine leader =
          cluster.getMachines().stream().filter(this::isLeader).findFirst().orElseThrow();
      leader.wallClockOffsetMs = -Duration.ofDays(1).toMillis();
      cluster.crashNode(leader, 0);
      scheduler.runUntil(() -> isLeader(leader), SECOND_NS);

      RecordingSubscriber subscriber;
      do {
        subscriber =
            readFirstBatch(
                leader, SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT));
      } while (subscriber.batches.isEmpty());
      scheduler.runFor(5 * SECOND_NS);

      SubscribeRequest.Builder resume =
          SubscribeRequest.newBuilder().setToken(subscriber.getToken());
      assertThat(readFirstBatch(leader, resume).error).isEqualTo(ErrorDetail.getDefaultInstance());
    }
  }

  @Test
  void lostClockFileAndThePinOfAnotherShardDoNotExpireASnapshot() {
    Map<String, String> settings = Map.of("stream.snapshot.time.max", "60s");
    try (BlockingCluster cluster = new BlockingCluster(1, 1, 1, settings)) {
      Machine machine = cluster.cluster.getMachine(1);
      cluster.runFor(Duration.ofSeconds(100));
      startSnapshot(cluster, 1);
      cluster.crashNode(1, Duration.ZERO);
      machine.disk.delete("clock");
      cluster.runUntil(() -> cluster.findLeader(0).isPresent());
      String token = startSnapshot(cluster, 0);
      cluster.runFor(Duration.ofSeconds(5));

      RecordingSubscriber subscriber =
          cluster.subscribe(1, SubscribeRequest.newBuilder().setToken(token));
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(subscriber.error).isEqualTo(ErrorDetail.getDefaultInstance());
    }
  }

  /** The seeds vary whether the in half arrives before the answers to the clock samples. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void inHalfRightAfterARestartIsRetained(long seed) {
    Scheduler seededScheduler = new Scheduler(new SplittableRandom(seed));
    Map<String, String> settings = Map.of("log.segment.size", "1KiB");
    Profile profile =
        new Profile(
            2, 2, 1, 1, 0, 20 * MILLISECOND_NS, MILLISECOND_NS, SECOND_NS, List.of(), settings);
    try (SimulatedCluster cluster =
        new SimulatedCluster(seededScheduler, profile, new Coverage())) {
      seededScheduler.runFor(3 * SECOND_NS);
      Machine leader =
          cluster.getMachines().stream().filter(this::isLeader).findFirst().orElseThrow();
      cluster.crashNode(leader, SECOND_NS);
      Mutation put =
          Mutations.putEdge(
              findVertex(1), "paid", findVertex(0), "", Map.of("text", "x".repeat(2000)));
      SimulatedProcess peer = cluster.getOtherMachines(leader).getFirst().process;
      ClientConnection.sendRequest(cluster, peer, Mutations.createRequest(put), _ -> {});
      seededScheduler.runFor(10 * SECOND_NS);

      assertThat(cluster.observer.getLastSequence(0)).isPositive();
      assertThat(cluster.observer.getHighestFloorSequence(0)).isOne();
    }
  }

  /** Returns the token of the first batch. */
  private static String startSnapshot(BlockingCluster cluster, int shard) {
    RecordingSubscriber subscriber =
        cluster.subscribe(
            1,
            SubscribeRequest.newBuilder().setShard(shard).setFrom(SubscribeRequest.From.SNAPSHOT));
    subscriber.afterBatch = subscriber::disconnect;
    cluster.runUntil(() -> !subscriber.batches.isEmpty());
    return subscriber.getToken();
  }

  private static VertexId findVertex(int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Elements.createVertexId("account", "a" + index))
        .filter(vertex -> ShardRouting.getShard(vertex, 2) == shard)
        .findFirst()
        .orElseThrow();
  }

  private boolean isLeader(Machine machine) {
    return machine.process != null && machine.process.hasReplicaMatching(0, Replica::isLeader);
  }

  private RecordingSubscriber readFirstBatch(Machine machine, SubscribeRequest.Builder request) {
    RecordingSubscriber subscriber = new RecordingSubscriber(machine, request);
    subscriber.afterBatch = subscriber::disconnect;
    assertThat(
            scheduler.runUntil(
                () -> !subscriber.batches.isEmpty() || subscriber.isClosed, 10 * SECOND_NS))
        .isTrue();
    return subscriber;
  }
}
