package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class WriterFenceTest {
  @Test
  void fencedWriteIsReportedAfterAnUnansweredAttempt() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.call(createRequest(2), WriteResponse.parser());
      cluster.runFor(Duration.ofSeconds(2));
      int leader = cluster.findLeader(0).orElseThrow();
      List<Integer> nodeIds = List.of(1, 2, 3);

      nodeIds.forEach(nodeId -> cluster.stallWalSyncs(nodeId, true));
      var response = cluster.send(leader % BlockingCluster.NODE_COUNT + 1, createRequest(1));
      cluster.runFor(Duration.ofMillis(50));
      cluster.crashNode(leader, Duration.ofSeconds(1));
      nodeIds.forEach(nodeId -> cluster.stallWalSyncs(nodeId, false));
      cluster.runUntil(response::isDone);

      assertThatThrownBy(response::join).cause().hasMessageStartingWith("FENCED");
    }
  }

  @Test
  void duplicateWithAHigherEpochFencesTheEarlierRun() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      WriteRequest first = createRequest(1).toBuilder().setRequestId("batch-1").build();
      cluster.call(first, WriteResponse.parser());
      WriteRequest resent = first.toBuilder().setWriterEpoch(2).build();
      assertThat(cluster.call(resent, WriteResponse.parser()).getDuplicate()).isTrue();

      assertThatThrownBy(() -> cluster.call(createRequest(1), WriteResponse.parser()))
          .hasMessageStartingWith("FENCED");
      assertThat(cluster.call(first, WriteResponse.parser()).getDuplicate()).isTrue();
    }
  }

  private static WriteRequest createRequest(long writerEpoch) {
    return WriteRequest.newBuilder()
        .setWriterId(1)
        .setWriterEpoch(writerEpoch)
        .setTimeoutMs(30_000)
        .addMutations(Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of()))
        .build();
  }
}
