package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

  @Test
  void backlogOfManyShardsIsBoundedPerNode() {
    int shardCount = 128;
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    long delayNs = 100 * Scheduler.MICROSECOND_NS;
    Profile profile = new Profile(1, shardCount, 1, 0, 0, delayNs, delayNs, 0, List.of(), Map.of());
    try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
      scheduler.runFor(Scheduler.SECOND_NS);
      Machine machine = cluster.getMachine(1);
      machine.stallsBackgroundTasks = true;
      Random random = new Random(1);
      List<Message> results = new ArrayList<>();
      int writeCount = 0;
      while (writeCount < 600 && results.size() == writeCount) {
        Mutation.Builder put = createLargePut(random).toBuilder();
        put.getPutVertexBuilder().setVertex(Elements.createVertexId("account", "v" + writeCount++));
        ClientConnection.sendRequest(
            cluster, machine.process, Mutations.createRequest(put.build()), results::add);
        scheduler.runFor(20 * Scheduler.MILLISECOND_NS);
      }

      assertThat(
              IntStream.range(0, shardCount)
                  .mapToLong(
                      shard -> machine.process.findReplica(shard).getLog().getUnwrittenBytes())
                  .sum())
          .isBetween(64L << 20, 160L << 20);
      machine.stallsBackgroundTasks = false;
      scheduler.runFor(Scheduler.SECOND_NS);
      assertThat(results).hasSize(writeCount).noneMatch(ErrorDetail.class::isInstance);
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
