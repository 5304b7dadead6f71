package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EntryIntervalTest {
  private static final int WRITE_COUNT = 10;

  @ParameterizedTest
  @CsvSource({"true, 200ms, 2", "true, 0ms, 10", "false, 200ms, 10"})
  void writesShareAnEntryOnlyWhileABusyLeaderCommits(
      boolean isBusy, String interval, int entryCount) {
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("log.entry.interval", interval))) {
      cluster.runFor(Duration.ofSeconds(2));
      cluster.setBusy(isBusy);
      int leader = cluster.findLeader(0).orElseThrow();
      RaftNode raft = cluster.getReplica(leader, 0).getRaft();
      long startIndex = raft.lastIndex();

      cluster.stallWalSyncs(leader, true);
      List<CompletableFuture<byte[]>> responses = new ArrayList<>();
      for (int number = 0; number < WRITE_COUNT; number++) {
        Mutation put =
            Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of("number", number));
        responses.add(cluster.send(leader, Mutations.createRequest(put)));
        cluster.runFor(Duration.ofMillis(15));
        assertThat(raft.lastIndex()).isGreaterThan(startIndex);
      }
      cluster.runFor(Duration.ofMillis(100));
      assertThat(raft.lastIndex() - startIndex).isEqualTo(entryCount);

      cluster.stallWalSyncs(leader, false);
      cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
      assertThat(cluster.getChanges(0)).hasSize(WRITE_COUNT);
    }
  }
}
