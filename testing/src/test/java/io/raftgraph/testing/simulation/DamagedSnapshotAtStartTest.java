package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.storage.file.CorruptFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts with a snapshot whose damage is in a row that opening does not read. */
class DamagedSnapshotAtStartTest {
  private static final int SHARD = 0;
  private static final Map<String, String> SETTINGS = Map.of("scrub.interval", "1h");
  private static final VertexId DAMAGED_VERTEX = findVertex("account", SHARD);
  private static final VertexId LATER_VERTEX = findVertex("card", SHARD);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyReplicaHaltsBeforeItOpens(boolean isRebooted) {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, SETTINGS)) {
      Machine machine = writeSnapshot(cluster);
      damageSnapshot(cluster, machine);
      machine.hasPartialCache = isRebooted;
      machine.stallsPreloads = true;

      assertThatThrownBy(
              () -> {
                cluster.crashNode(machine.nodeId, Duration.ZERO);
                cluster.runUntil(
                    () -> machine.process != null && machine.process.findReplica(SHARD) != null);
              })
          .hasMessageContaining("halted")
          .hasCauseInstanceOf(CorruptFileException.class);
    }
  }

  @Test
  void damagedReplicaThatIsElectedPassesOnItsSavedWrites() {
    try (BlockingCluster cluster = new BlockingCluster(1, SETTINGS)) {
      Machine leader = writeSnapshot(cluster);
      Machine lagging = cluster.cluster.getOtherMachines(leader).getFirst();
      Machine damaged = cluster.cluster.getOtherMachines(leader).getLast();
      GetResponse expectedRow = readVertex(cluster, leader, DAMAGED_VERTEX);
      cluster.crashNode(lagging.nodeId, Duration.ofHours(1));
      cluster.runFor(Duration.ofSeconds(2));
      cluster.call(
          leader.nodeId,
          Mutations.createRequest(Mutations.putVertex(LATER_VERTEX, Map.of("risk", 1))),
          WriteResponse.parser());
      cluster.crashNode(leader.nodeId, Duration.ofHours(1));
      damageSnapshot(cluster, damaged);
      damaged.hasPartialCache = true;
      damaged.stallsPreloads = true;
      cluster.restartNode(damaged.nodeId);
      lagging.downUntilNs = 0;
      cluster.runUntil(() -> cluster.getReplica(damaged.nodeId, SHARD).isLeader());

      damaged.stallsPreloads = false;
      cluster.runUntil(
          () -> Convergence.sumCounters(cluster.cluster, "raftgraph.replicas.quarantined") == 1);
      cluster.runFor(Duration.ofSeconds(10));
      leader.downUntilNs = 0;
      cluster.runUntil(() -> Convergence.findUnmetConditions(cluster.cluster).isEmpty());

      assertThat(readVertex(cluster, damaged, LATER_VERTEX).getFound()).isTrue();
      assertThat(readVertex(cluster, damaged, DAMAGED_VERTEX).getPropertiesList())
          .isEqualTo(expectedRow.getPropertiesList());
    }
  }

  /** Returns the leader, once every replica has a snapshot that begins with a long row. */
  private static Machine writeSnapshot(BlockingCluster cluster) {
    cluster.write(List.of(Mutations.putVertex(DAMAGED_VERTEX, Map.of("note", "x".repeat(4096)))));
    int leaderId = cluster.findLeader(SHARD).orElseThrow();
    Replica leader = cluster.getReplica(leaderId, SHARD);
    leader.getLoop().execute(leader::requestCheckpoint);
    for (int nodeId : leader.getLoop().getTopology().getReplicaNodes(SHARD)) {
      cluster.runUntil(
          () -> cluster.getReplica(nodeId, SHARD).getAppliedState().getSnapshotId().index() > 0);
    }
    return cluster.cluster.getMachine(leaderId);
  }

  private static void damageSnapshot(BlockingCluster cluster, Machine machine) {
    Replica replica = cluster.getReplica(machine.nodeId, SHARD);
    machine.hasFlippedBit = true;
    machine.disk.flipBit(
        replica.getShardLog().getSnapshots().getPath(replica.getAppliedState().getSnapshotId()),
        2000 * Byte.SIZE);
  }

  private static GetResponse readVertex(BlockingCluster cluster, Machine machine, VertexId vertex) {
    return cluster.call(
        machine.nodeId, GetRequest.newBuilder().setVertex(vertex).build(), GetResponse.parser());
  }
}
