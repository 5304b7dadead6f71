package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RelayedStreamTest {
  private static final int VALUE_BYTES = 500_000;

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
