package io.raftgraph.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CheckpointTriggerTest {
  private static final int LOG_BYTES = 256 << 10;
  private static final int EDGE_COUNT = 800;

  /** The entry of four edges is packed, but is no bulk entry. */
  @ParameterizedTest(name = "{0} edges per request")
  @CsvSource({"4, false", "200, true"})
  void onlyTheEndOfBulkWritesStartsAnEarlyCheckpoint(int edgesPerRequest, boolean isBulk) {
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("checkpoint.log.size", LOG_BYTES / 1024 + "KiB"))) {
      VertexId vertex = BlockingCluster.findVertex("account", 0);
      // The entry that logs the feature level starts a checkpoint.
      cluster.runFor(Duration.ofSeconds(3));
      Replica leader = cluster.getReplica(cluster.findLeader(0).orElseThrow(), 0);
      long firstIndex = leader.getAppliedState().getSnapshotId().index();
      for (int first = 0; first < EDGE_COUNT; first += edgesPerRequest) {
        cluster.write(
            IntStream.range(first, first + edgesPerRequest)
                .mapToObj(
                    index ->
                        Mutations.putEdge(
                            vertex, "transfer", vertex, "k" + index, Map.of("amount", index)))
                .toList());
      }
      assertThat(leader.getState().getCompressionSavingBytes()).isGreaterThan(LOG_BYTES / 4);
      assertThat(leader.getAppliedState().getSnapshotId().index()).isEqualTo(firstIndex);

      cluster.runFor(Duration.ofSeconds(10));

      assertThat(leader.getAppliedState().getSnapshotId().index() > firstIndex).isEqualTo(isBulk);
    }
  }
}
