package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DigestMismatchTest {
  @Test
  void onlyTheReplicaThatLacksAVertexHasAnotherDigest() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      VertexId vertex = findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("risk", 1L))));
      List<String> digests = computeDigests(cluster);
      String expected = digests.getFirst();
      assertThat(digests).containsExactly(expected, expected, expected);

      GraphStore graph = cluster.getReplica(2, 0).getState().getGraph();
      graph.runUpdate(() -> graph.getMutations().deleteVertex(Slice.of(vertex.toByteArray())));

      digests = computeDigests(cluster);
      assertThat(digests).doesNotContain("");
      assertThat(digests.get(0)).isEqualTo(digests.get(2)).isNotEqualTo(digests.get(1));
    }
  }

  private static List<String> computeDigests(BlockingCluster cluster) {
    return cluster
        .call(VerifyReplicasRequest.getDefaultInstance(), VerifyReplicasResponse.parser())
        .getReplicasList()
        .stream()
        .map(ReplicaDigest::getDigest)
        .toList();
  }
}
