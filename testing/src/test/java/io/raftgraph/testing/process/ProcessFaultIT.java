package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessFaultIT {
  @TempDir Path directory;

  @Test
  void promisesHoldWhileLeadersAreKilledAndPaused() {
    runFaults(ProcessFault.KILL, ProcessFault.PAUSE, ProcessFault.KILL_RACK, ProcessFault.KILL_ALL);
  }

  @Test
  void promisesHoldAcrossNetworkCuts() {
    runFaults(
        ProcessFault.ISOLATE,
        ProcessFault.CUT_OUTBOUND,
        ProcessFault.CUT_INBOUND,
        ProcessFault.CUT_ONE_LINK);
  }

  @Test
  void promisesHoldAcrossLostAndRolledBackDisks() {
    runFaults(
        ProcessFault.WIPE_DISK,
        ProcessFault.ROLL_BACK_DISK,
        ProcessFault.REBOOT,
        ProcessFault.REBOOT_ALL);
  }

  @Test
  void shardWithoutMajorityRefusesWhileOtherShardsCarryOn() {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(6))) {
      RaftGraphClient client = cluster.getClient();
      List<ShardPlacement> placements =
          client.getTopology().routing().getClusterMap().getShardsList();
      List<Integer> victims = placements.getFirst().getNodesList().subList(0, 2);
      int healthyShard =
          IntStream.range(0, 4)
              .filter(shard -> !placements.get(shard).getNodesList().containsAll(victims))
              .findFirst()
              .orElseThrow();
      VertexId unavailable = findVertex(0);
      VertexId available = findVertex(healthyShard);
      client.write(Mutations.putEdge(available, "transfer", unavailable, "", Map.of()));

      cluster.killNodes(victims.toArray(Integer[]::new));

      assertThat(
              client
                  .write(Mutations.putVertex(available, Map.of("risk", 1)))
                  .getResults(0)
                  .getOutcome()
                  .name())
          .isEqualTo("UPDATED");
      WriteRequest refusedWrite =
          Mutations.createRequest(Mutations.putVertex(unavailable, Map.of("risk", 1))).toBuilder()
              .setTimeoutMs(4000)
              .build();
      TraverseRequest.Builder twoHops =
          TraverseRequest.newBuilder().addStart(available).setTimeoutMs(4000);
      twoHops.addStepsBuilder().setDirection(Direction.OUT);
      twoHops.addStepsBuilder().setDirection(Direction.IN);
      assertThatThrownBy(() -> client.traverse(twoHops.build())).hasMessageContaining("NO_QUORUM");
      assertThatThrownBy(() -> client.write(refusedWrite)).hasMessageContaining("NO_QUORUM");

      cluster.startNodes(victims.toArray(Integer[]::new));
      assertThat(client.get(unavailable).getPropertiesList()).isEmpty();
      assertThat(client.traverse(twoHops.clearTimeoutMs().build()).getVerticesList())
          .extracting(vertex -> vertex.getKey())
          .containsExactly(available.getKey());
    }
  }

  private void runFaults(ProcessFault... faults) {
    try (TestCluster cluster =
            TestCluster.startWithProxy(
                directory, options -> FaultSoak.useSmallFiles(options.setNodeCount(4)));
        CheckedLoad load = new CheckedLoad(cluster, 1)) {
      load.awaitProgress();
      for (ProcessFault fault : faults) {
        fault.injectAndHeal(cluster, load, cluster.awaitLeader(0));
      }
      assertThat(load.stopAndCheck()).isGreaterThan(1000);
    }
  }

  private static VertexId findVertex(int shard) {
    return IntStream.iterate(0, key -> key + 1)
        .mapToObj(key -> Elements.createVertexId("account", "a" + key))
        .filter(vertex -> ShardRouting.getShard(vertex, 4) == shard)
        .findFirst()
        .orElseThrow();
  }
}
