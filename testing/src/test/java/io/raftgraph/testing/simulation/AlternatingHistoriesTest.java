package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivors of two concurrent overrides of shard 0 run alternately, under random writes. */
final class AlternatingHistoriesTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
  private static final int VERTICES_PER_SHARD = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void halvesConvergeAndErasuresCoverThem(long seed) {
    try (BlockingCluster cluster = new BlockingCluster(seed, 4, 3, Map.of())) {
      Scenario scenario = new Scenario(cluster, new Random(new Random(seed).nextLong()));
      scenario.alternateHistories();
      scenario.checkEdges();
    }
  }

  /** Nodes 2 and 3 are alone in their racks, so each shard is on both, and on node 1 or 4. */
  private static final class Scenario {
    private final BlockingCluster cluster;
    private final Random random;
    private final int lostNodeId;
    private final int clientNodeId;
    private final List<Integer> shards;
    private final List<VertexId> vertices;

    Scenario(BlockingCluster cluster, Random random) {
      this.cluster = cluster;
      this.random = random;
      Topology topology = cluster.cluster.findNewestTopology().orElseThrow();
      lostNodeId = topology.getReplicaNodes(0).contains(1) ? 1 : 4;
      clientNodeId = lostNodeId == 1 ? 4 : 1;
      int intactShard =
          IntStream.range(1, BlockingCluster.SHARD_COUNT)
              .filter(shard -> topology.getReplicaNodes(shard).contains(clientNodeId))
              .findFirst()
              .orElseThrow();
      shards = List.of(0, intactShard);
      vertices =
          IntStream.range(0, 2 * VERTICES_PER_SHARD)
              .mapToObj(index -> BlockingCluster.findVertex("v" + index, shards.get(index % 2)))
              .toList();
    }

    void alternateHistories() {
      List<Integer> survivorIds = random.nextBoolean() ? List.of(2, 3) : List.of(3, 2);
      sendWrites();
      cluster.isolateNode(survivorIds.getLast());
      sendWrites();
      cluster.crashNode(lostNodeId, Duration.ofHours(1));
      cluster.runFor(PHASE_DURATION);
      int phaseCount = 2 + random.nextInt(4);
      for (int phase = 0; phase < phaseCount; phase++) {
        int survivorId = survivorIds.get(phase % 2);
        if (phase < 2) {
          cluster.forceLeader(survivorId, 0);
        }
        cluster.healNetwork();
        cluster.isolateNode(survivorIds.get(1 - phase % 2));
        sendWrites();
      }
      if (random.nextBoolean()) {
        cluster.healNetwork();
        sendWrites();
      }
      cluster.runFor(PHASE_DURATION.multipliedBy(4));
    }

    void checkEdges() {
      for (int shard : shards) {
        VerifyEdgesRequest request = VerifyEdgesRequest.newBuilder().setShard(shard).build();
        assertThat(
                cluster
                    .call(clientNodeId, request, VerifyEdgesResponse.parser())
                    .getMismatchesList())
            .isEmpty();
      }
      Mutation put = Mutations.putEdge(vertices.get(1), "paid", vertices.get(0), "last", Map.of());
      GetRequest read =
          GetRequest.newBuilder()
              .setVertex(vertices.get(0))
              .setConsistency(Consistency.FOLLOWER)
              .setBookmark(writeMutation(put).getBookmark())
              .build();
      cluster.call(clientNodeId, read, GetResponse.parser());

      // Alternates between the shards, so that erasures find edges by both halves.
      vertices.forEach(vertex -> writeMutation(createErasure(vertex)));
      for (int shard : shards) {
        VerifyEdgesRequest request = VerifyEdgesRequest.newBuilder().setShard(shard).build();
        assertThat(
                cluster.call(clientNodeId, request, VerifyEdgesResponse.parser()).getCheckedCount())
            .isZero();
      }
    }

    private void sendWrites() {
      int maxIntervalMs = 1 + random.nextInt(400);
      for (int count = random.nextInt(60); count > 0; count--) {
        VertexId source = vertices.get(random.nextInt(vertices.size()));
        VertexId target = vertices.get(random.nextInt(vertices.size()));
        Mutation mutation =
            switch (random.nextInt(12)) {
              case 0 -> createErasure(source);
              case 1, 2, 3 -> Mutations.deleteEdge(source, "paid", target, "");
              default ->
                  Mutations.putEdge(
                      source, "paid", target, "", Map.of("amount", random.nextInt(3)));
            };
        var _ = cluster.send(clientNodeId, Mutations.createRequest(mutation));
        cluster.runFor(Duration.ofMillis(random.nextInt(maxIntervalMs)));
      }
    }

    private WriteResponse writeMutation(Mutation mutation) {
      return cluster.call(clientNodeId, Mutations.createRequest(mutation), WriteResponse.parser());
    }

    private static Mutation createErasure(VertexId vertex) {
      return Mutations.withErasure(Mutations.deleteVertex(vertex));
    }
  }
}
