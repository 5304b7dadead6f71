package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ErasureTest {
  private static final String CARD_NUMBER = "4111-1111-1111-1111";

  @Test
  void erasedValueLeavesEveryFileOfAnIdleCluster() {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("log.retention.time", "5s", "wal.purge.interval", "10s"))) {
      VertexId vertex = findVertex("account", 0);
      cluster.write(List.of(Mutations.putVertex(vertex, Map.of("card", CARD_NUMBER))));
      cluster.write(
          List.of(
              Mutation.newBuilder()
                  .setDeleteVertex(DeleteVertex.newBuilder().setVertex(vertex).setErase(true))
                  .build()));
      assertThat(cluster.findFilesContaining(CARD_NUMBER)).anyMatch(path -> path.endsWith(".wal"));

      cluster.runFor(Duration.ofSeconds(15));

      assertThat(cluster.findFilesContaining(CARD_NUMBER)).isEmpty();
    }
  }
}
