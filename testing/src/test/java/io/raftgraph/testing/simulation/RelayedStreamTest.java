package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayedStreamTest {
  private static final int VALUE_BYTES = 500_000;

  @Test
  void subscribersOfALargeChangeWaitForTheLinkAndGetHeartbeats() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of())));
      int relayId = cluster.findLeader(0).orElseThrow() % 3 + 1;
      SubscribeRequest.Builder request =
          SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.LATEST);
      List<RecordingSubscriber> subscribers =
          Stream.generate(() -> cluster.subscribe(relayId, request)).limit(100).toList();
      cluster.runFor(Duration.ofSeconds(1));
      // All replies together need 10 s, which is twice the timeout of a fetch.
      cluster.cluster.network.bulkBytesPerSecond = 10L * VALUE_BYTES;

      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("note", "x".repeat(VALUE_BYTES)))));
      cluster.runFor(Duration.ofSeconds(12));

      assertThat(subscribers.stream().filter(subscriber -> subscriber.isClosed).count()).isZero();
      for (RecordingSubscriber subscriber : subscribers) {
        assertThat(subscriber.changes.size()).isEqualTo(1);
        assertThat(subscriber.batches.size()).isGreaterThan(12);
      }
    }
  }

  @Test
  void subscribersOfALargeRowWaitForTheBulkLink() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("note", "x".repeat(VALUE_BYTES)))));
      int leaderId = cluster.findLeader(0).orElseThrow();
      SimulatedProcess leader = cluster.cluster.getMachine(leaderId).process;
      long earlierBytes = leader.sentLiveBytes;
      // All replies together need 10 s, which is twice the timeout of a fetch.
      cluster.cluster.network.bulkBytesPerSecond = 10L * VALUE_BYTES;
      SubscribeRequest.Builder request =
          SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT);

      List<RecordingSubscriber> subscribers =
          Stream.generate(() -> cluster.subscribe(leaderId % 3 + 1, request)).limit(100).toList();
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(leader.sentLiveBytes - earlierBytes).isLessThan(2L * VALUE_BYTES);
      for (RecordingSubscriber subscriber : subscribers) {
        assertThat(subscriber.isClosed).isFalse();
        assertThat(subscriber.batches.stream().mapToInt(StreamBatch::getRowsCount).sum()).isOne();
        assertThat(subscriber.batches)
            .map(StreamBatch::getType)
            .startsWith(StreamBatch.Type.SNAPSHOT_BEGIN)
            .containsOnlyOnce(StreamBatch.Type.SNAPSHOT_BEGIN, StreamBatch.Type.SNAPSHOT_END);
      }
    }
  }

  @Test
  void largeChangeDoesNotWaitForAllReadersOfALargeRow() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("note", "x".repeat(VALUE_BYTES)))));
      int relayId = cluster.findLeader(0).orElseThrow() % 3 + 1;
      RecordingSubscriber liveSubscriber =
          cluster.subscribe(
              relayId, SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.LATEST));
      // The rows need 10 s.
      cluster.cluster.network.bulkBytesPerSecond = 10L * VALUE_BYTES;
      for (int index = 0; index < 100; index++) {
        cluster.subscribe(
            relayId, SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT));
      }
      cluster.runFor(Duration.ofSeconds(2));

      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("note", "y".repeat(VALUE_BYTES)))));
      cluster.runFor(Duration.ofSeconds(2));

      assertThat(liveSubscriber.changes.size()).isOne();
    }
  }

  @Test
  void largeChangesComeFromAReplicaWithAFastLink() {
    try (ScriptedStreams streams = new ScriptedStreams(4, Map.of())) {
      Machine relay =
          streams.cluster.getMachines().stream()
              .filter(machine -> machine.process.findReplica(0) == null)
              .findFirst()
              .orElseThrow();
      SubscribeRequest.Builder request =
          SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.LATEST);
      List<RecordingSubscriber> subscribers =
          Stream.generate(() -> streams.subscribe(relay, request)).limit(60).toList();
      streams.cluster.network.bulkBytesPerSecond = 1_000_000;
      streams.cluster.network.unlimitedSenderId = streams.findLeader(0).nodeId;

      for (int index = 0; index < 10; index++) {
        streams.putVertex("k" + index, "x".repeat(100_000));
        streams.scheduler.runFor(Scheduler.SECOND_NS);
      }

      assertThat(subscribers).extracting(subscriber -> subscriber.changes.size()).containsOnly(10);
    }
  }

  @Test
  void largeChangeDoesNotUseTheLinkOfRaftMessages() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      cluster.write(
          List.of(
              Mutations.putVertex(
                  BlockingCluster.findVertex("account", 0),
                  Map.of("note", "x".repeat(VALUE_BYTES)))));
      int leaderId = cluster.findLeader(0).orElseThrow();
      SimulatedProcess leader = cluster.cluster.getMachine(leaderId).process;
      long earlierBytes = leader.sentLiveBytes;

      RecordingSubscriber subscriber =
          cluster.subscribe(
              leaderId % 3 + 1,
              SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.EARLIEST));
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(subscriber.batches).anyMatch(batch -> batch.getSerializedSize() > VALUE_BYTES);
      assertThat(leader.sentLiveBytes - earlierBytes).isLessThan(VALUE_BYTES);
    }
  }
}
