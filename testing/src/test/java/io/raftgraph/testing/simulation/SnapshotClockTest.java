package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
