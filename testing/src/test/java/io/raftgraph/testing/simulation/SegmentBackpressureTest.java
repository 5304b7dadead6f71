package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The WAL of every node syncs, while its segments cannot be written. */
class SegmentBackpressureTest {
  private static final int WRITE_COUNT = 60;

  @Test
  void stalledSegmentWritesStopAcknowledgementsUntilTheyResume() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(1));
      cluster.stallBackgroundTasks(true);
      Random random = new Random(1);
      CompletableFuture<byte[]> response = CompletableFuture.completedFuture(new byte[0]);
      for (int count = 0; count < WRITE_COUNT && response.isDone(); count++) {
        response =
            cluster.send(1, WriteRequest.newBuilder().addMutations(createLargePut(random)).build());
        cluster.runFor(Duration.ofMillis(100));
      }

      for (int nodeId = 1; nodeId <= BlockingCluster.NODE_COUNT; nodeId++) {
        assertThat(cluster.getReplica(nodeId, 0).getLog().getUnwrittenBytes())
            .isBetween(1L << 20, 10L << 20);
      }
      cluster.stallBackgroundTasks(false);
      cluster.runUntil(response::isDone);
      assertThat(response).isCompleted();
    }
  }

  private static Mutation createLargePut(Random random) {
    byte[] content = new byte[384 << 10];
    random.nextBytes(content);
    Property property =
        Property.newBuilder()
            .setName("content")
            .setStringValue(Base64.getEncoder().encodeToString(content))
            .build();
    return Mutation.newBuilder()
        .setPutVertex(
            PutVertex.newBuilder()
                .setVertex(BlockingCluster.findVertex("account", 0))
                .addProperties(property))
        .build();
  }
}
