package io.raftgraph.testing.process;

import static io.raftgraph.testing.process.RepairFixture.flipBit;
import static io.raftgraph.testing.process.RepairFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.config.NodeDirectories;
import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.Truncation;
import io.raftgraph.storage.segment.LogPosition;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P10: old, damaged, lost and full disks. */
class BadDiskIT {
  private static final String PUT_REQUEST =
      "{\"mutations\": [{\"put_vertex\": {\"vertex\": {\"label\": \"padded\", \"key\": \"v0\"}}}]}";

  @TempDir Path directory;

  @Test
  void restoredDiskElectsNobodyWhileTheOtherHolderOfAWriteIsDown() {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      fixture.writeVertices(4);
      cluster.killNodes(2);
      cluster.getDisk(2).saveImage();
      cluster.startNodes(2);
      cluster.killNodes(3);
      fixture.writeVertices(4);
      cluster.killNodes(1, 2);
      cluster.getDisk(2).restoreImage();
      cluster.startNodes(2, 3);

      waitUntil(
          "node 2 recovers",
          () -> fixture.getReplica(2).getRole() == ReplicaStatus.Role.RECOVERING);
      assertThat(
              cluster
                  .sendPost(3, "/v1/get", "{\"vertex\": {\"label\": \"padded\", \"key\": \"v7\"}}")
                  .getErrorCode())
          .isEqualTo("NO_QUORUM");
      cluster.startNodes(1);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  @Test
  void confirmDiskRevivesAShardWithOneDeadAndOneRebootedReplica() {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      cluster.killNodes(1);
      fixture.writeVertices(8);
      cluster.killNodes(2, 3);
      cluster.getDisk(2).deleteWitness();
      cluster.startNodes(1, 2);
      waitUntil(
          "status names the command",
          () -> cluster.runCommand("status").output().contains("admin confirm-disk --node 2"));
      assertThat(cluster.sendPost(1, "/v1/write", PUT_REQUEST).body()).contains("NO_QUORUM");

      CommandResult result = cluster.runCommand("admin", "confirm-disk", "--node", "2");
      assertThat(result.output()).contains("Confirmed:", "metadata group");
      assertThat(result.exitCode()).isZero();
      assertThat(cluster.getClient().get(RepairFixture.createVertexId(7)).getFound()).isTrue();
      fixture.writeVertices(4);
      cluster.startNodes(3);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  @Test
  void restoredMajorityIsNotConfirmedByTheWitnessesOfAnEarlierConfiguration() {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      fixture.writeVertices(4);
      cluster.killNodes(2, 3);
      for (int nodeId : List.of(2, 3)) {
        cluster.getDisk(nodeId).saveImage();
        setWitnessSubdirectory(cluster, nodeId, "other");
      }
      cluster.startNodes(2, 3);
      fixture.writeVertices(4);
      cluster.killNodes(1, 2, 3);
      for (int nodeId : List.of(2, 3)) {
        cluster.getDisk(nodeId).restoreImage();
        setWitnessSubdirectory(cluster, nodeId, "");
      }

      cluster.startNodes(2, 3);
      waitUntil(
          "node 3 recovers",
          () -> fixture.getReplica(3).getRole() == ReplicaStatus.Role.RECOVERING);
      cluster.startNodes(1);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  private static void setWitnessSubdirectory(TestCluster cluster, int nodeId, String name) {
    Path parent =
        NodeDirectories.getDefaultWitnessDirectory(cluster.getDisk(nodeId).getDataDirectory());
    cluster
        .getLauncher()
        .updateSettings(nodeId, Map.of("node.witness_directory", parent.resolve(name).toString()));
  }

  @Test
  void truncatedMappedSnapshotIsRepairedWithoutARestart() {
    try (RepairFixture fixture =
        new RepairFixture(directory, "checkpoint.log.size=256KiB", "scrub.interval=1h")) {
      fixture.writeVertices(140);
      int leader = fixture.cluster.awaitPreferredLeader(0);
      fixture.installCheckpoint();
      waitUntil(
          "a read finds the truncation",
          () -> {
            for (Path snapshot : fixture.listFiles(leader, "shards/0", ".snapshot")) {
              try (FileChannel file = FileChannel.open(snapshot, StandardOpenOption.WRITE)) {
                file.truncate(0);
              }
            }
            assertThat(fixture.cluster.getClient().get(RepairFixture.createVertexId(0)).getFound())
                .isTrue();
            return fixture.getCounter(leader, "replicas.quarantined") > 0;
          });
      assertThat(fixture.cluster.getClient().getStatus().getProblemsList().toString())
          .containsPattern("damaged or unreadable data in shards/0/.*snapshot");
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  @Test
  void flippedBitInEachFileTypeIsRepairedFromPeers() throws IOException {
    try (RepairFixture fixture = new RepairFixture(directory, "scrub.interval=100ms")) {
      TestCluster cluster = fixture.cluster;
      fixture.writeVertices(260);
      fixture.installCheckpoint();

      Path segment = fixture.listFiles(1, "shards/0", ".segment").getFirst();
      byte[] content = Files.readAllBytes(segment);
      flipBit(segment, 5000);
      fixture.awaitCounter(1, "repair.replaced.segments");
      assertThat(segment).hasBinaryContent(content);

      flipBit(fixture.listFiles(1, "shards/0", ".snapshot").getLast(), 100_000);
      fixture.awaitCounter(1, "replicas.quarantined");
      fixture.assertAllReplicasHoldAllWrites();

      for (String pattern :
          List.of("shards/0:.snapshot", "shards/0:.segment", "wal:.wal", "wal:control", ".:")) {
        cluster.killNodes(2);
        for (Path file :
            fixture.listFiles(2, pattern.split(":", -1)[0], pattern.split(":", -1)[1])) {
          if (Files.size(file) > 45) {
            flipBit(file, 45);
          }
        }
        fixture.writeVertices(4);
        cluster.startNodes(2);
        fixture.assertAllReplicasHoldAllWrites();
      }
    }
  }

  @Test
  void flippedBitInAMappedSnapshotReachesNoAnswer() throws IOException {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      RaftGraphClient client = cluster.getClient();
      String value = "the value that a flipped bit would change";
      VertexId vertex = Elements.createVertexId("account", "damaged");
      client.write(Mutations.putVertex(vertex, Map.of("note", value)));
      // The damage is found by a read, by a leader's merge of properties, and by a follower's
      // apply.
      for (int nodeId : List.of(1, 2, 3)) {
        fixture.writeVertices(96);
        fixture.installCheckpoint();
        cluster
            .runCommand("admin", "transfer-leader", "--shard=0", "--node=" + Math.min(nodeId, 2))
            .requireSuccess();
        Path snapshot = fixture.listFiles(nodeId, "shards/0", ".snapshot").getLast();
        String content = Files.readString(snapshot, StandardCharsets.ISO_8859_1);
        flipBit(snapshot, content.indexOf(nodeId == 3 ? vertex.getKey() : value));

        for (int count = 0; count < (nodeId - 1) * 40; count++) {
          client.write(Mutations.putVertex(vertex, Map.of("count", count)));
        }
        assertThat(client.get(vertex).toString()).contains(value);
        fixture.awaitCounter(nodeId, "replicas.quarantined");
        fixture.awaitEqualDigests();
      }
    }
  }

  @Test
  void checkpointsOverwriteSupersededSnapshotsWithoutDamage() throws IOException {
    try (RepairFixture fixture =
        new RepairFixture(
            directory,
            "checkpoint.log.size=256KiB",
            "log.segment.size=1MiB",
            "raft.tail.size=8MiB")) {
      fixture.writeVertices(Truncation.STEP_BYTES / 4096);
      Set<Object> spareFileKeys = new HashSet<>();
      waitUntil(
          "a spare file has become a snapshot",
          () -> {
            fixture.writeVertices(16);
            for (Path spare : fixture.listFiles(1, "recycled", ".spare")) {
              spareFileKeys.add(Files.getAttribute(spare, "fileKey"));
            }
            return spareFileKeys.contains(
                Files.getAttribute(
                    fixture.listFiles(1, "shards/0", ".snapshot").getLast(), "fileKey"));
          });
      fixture.assertAllReplicasHoldAllWrites();
      assertThat(fixture.getCounter(1, "replicas.quarantined")).isZero();

      fixture.cluster.killNodes(1);
      List<Path> spareFiles = fixture.listFiles(1, "recycled", ".spare");
      fixture.cluster.startNodes(1);
      fixture.assertAllReplicasHoldAllWrites();
      assertThat(fixture.getCounter(1, "replicas.quarantined")).isZero();
      assertThat(spareFiles).noneMatch(Files::exists);
    }
  }

  @Test
  void replicaThatLostItsSegmentsExpiresNoHistoryWhenItLeads() throws IOException {
    try (RepairFixture fixture = new RepairFixture(directory, "checkpoint.log.size=128KiB")) {
      TestCluster cluster = fixture.cluster;
      fixture.writeVertices(80);
      fixture.installCheckpoint();
      fixture.assertAllReplicasHoldAllWrites();
      cluster.killNodes(2);
      for (Path segment : fixture.listFiles(2, "shards/0", ".segment")) {
        flipBit(segment, 10);
      }
      cluster.startNodes(2);
      cluster.runCommand("admin", "transfer-leader", "--shard=0", "--node=2").requireSuccess();
      waitUntil(
          "the history is backfilled",
          () -> !fixture.listFiles(2, "shards/0", "00001.segment").isEmpty());
      fixture.assertAllReplicasHoldAllWrites();

      for (Path segment : fixture.listFiles(2, "shards/0", ".segment")) {
        LogPosition start =
            LogPosition.decode(
                segment.toString(),
                Buffers.wrap(Files.readAllBytes(segment)).limit(LogPosition.ENCODED_SIZE));
        assertThat(start.index() == 0 || start.timeMs() > 0).as("%s has a time", start).isTrue();
      }
      for (int nodeId : List.of(1, 2, 3)) {
        assertThat(
                cluster
                    .sendGet(nodeId, "/v1/shards/0/changes?from=earliest&follow=false")
                    .body()
                    .lines())
            .filteredOn(line -> line.contains("PUT_VERTEX"))
            .hasSize(80);
      }
    }
  }

  @Test
  void forceLeaderRevivesAShardWithoutAMajorityInANewHistory() {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      String[] command = {"admin", "force-leader", "--accept-data-loss"};
      fixture.writeVertices(8);
      fixture.assertAllReplicasHoldAllWrites();
      String token =
          new HttpResult(
                  200,
                  cluster
                      .sendGet(3, "/v1/shards/0/changes?from=latest&follow=false")
                      .body()
                      .lines()
                      .toList()
                      .getLast())
              .parseJson()
              .get("token")
              .asText();
      assertThat(cluster.runCommand(command).errorOutput()).contains("no group has lost");
      cluster.killNodes(3);
      fixture.writeVertices(4);
      cluster.killNodes(1, 2);
      cluster.startNodes(3);

      assertThat(cluster.runCommand("admin", "force-leader").errorOutput())
          .contains("The nodes [1, 2] can return only", "Node 3 rebuilds shard 0");
      cluster.runCommand(command).requireSuccess();
      fixture.writeVertices(1);
      cluster.getDisk(1).wipe();
      cluster.getDisk(2).wipe();
      cluster.startNodes(1, 2);

      assertThat(fixture.awaitEqualDigests()).isEqualTo(9);
      assertThat(cluster.sendGet(1, "/v1/shards/0/changes?follow=false&token=" + token).body())
          .contains("TOKEN_HISTORY_MISMATCH");
    }
  }

  @Test
  void replicaBelowItsReserveIsSuspendedUntilItsShardNeedsIt() {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      int leader = cluster.awaitPreferredLeader(0);
      int fullNode = leader % 3 + 1;
      int otherNode = fullNode % 3 + 1;
      cluster.killNodes(fullNode);
      cluster.getLauncher().updateSettings(fullNode, Map.of("disk.reserve", "100000TiB"));
      cluster.startNodes(fullNode);

      waitUntil(
          "the replica is suspended",
          () -> fixture.getReplica(fullNode).getRole() == ReplicaStatus.Role.SUSPENDED);
      waitUntil(
          "a put is saved",
          () -> !cluster.sendPost(leader, "/v1/write", PUT_REQUEST).body().contains("error"));
      fixture.writeVertices(40);
      assertThat(fixture.getReplica(fullNode).getLagEntries()).isPositive();

      cluster.killNodes(otherNode);
      waitUntil(
          "the leader refuses a put",
          () ->
              cluster
                  .sendPost(leader, "/v1/write", PUT_REQUEST)
                  .body()
                  .contains(
                      "node " + fullNode + ", a replica of shard 0, has less free disk space"));
      assertThat(
              cluster
                  .getClient()
                  .write(Mutations.deleteVertex(RepairFixture.createVertexId(-1)))
                  .getResultsCount())
          .isOne();

      cluster.startNodes(otherNode);
      cluster.killNodes(fullNode);
      cluster.getLauncher().updateSettings(fullNode, Map.of("disk.reserve", "auto"));
      cluster.startNodes(fullNode);
      fixture.writeVertices(4);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }

  @Test
  void diskBelowItsReserveRefusesOnlyPuts() {
    try (RepairFixture fixture = new RepairFixture(directory, "disk.reserve=100000TiB")) {
      RaftGraphClient client = fixture.cluster.getClient();
      VertexId vertex = RepairFixture.createVertexId(0);
      assertThat(fixture.cluster.sendPost(1, "/v1/write", PUT_REQUEST).getErrorCode())
          .isEqualTo("STORAGE_FULL");
      assertThat(client.get(vertex).getFound()).isFalse();
      assertThat(client.write(Mutations.deleteVertex(vertex)).getResultsCount()).isOne();
    }
  }
}
