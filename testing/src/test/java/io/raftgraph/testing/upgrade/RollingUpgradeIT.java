package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.NodeProgram;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.testing.process.CheckedLoad;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades real processes to a {@link NextRelease}, as the runbook describes. */
class RollingUpgradeIT {
  private static final int NEXT_LEVEL = FeatureRange.SUPPORTED.max() + 1;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @TempDir Path directory;
  private TestCluster cluster;
  private CheckedLoad load;

  @BeforeEach
  void startCluster() {
    // Each release writes snapshots that the other one opens.
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            options -> options.putSetting("checkpoint.log.size", "16KiB"));
    load = new CheckedLoad(cluster, 36);
  }

  @AfterEach
  void stopCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void upgradeRollbackAndFinalizationFailNoRequest() throws IOException {
    NodeProgram nextRelease = NextRelease.build(directory.resolve("next-release"));

    restartNode(1, nextRelease);
    assertThat(cluster.runCommand("admin", "finalize").errorOutput())
        .contains(
            "the nodes [2, 3] run a release that does not support feature level " + NEXT_LEVEL);
    restartNode(2, nextRelease);
    restartNode(3, nextRelease);
    assertThat(cluster.runCommand("status").output())
        .contains("An upgrade is not finalized", "all nodes support a higher one");
    awaitCheckpoints();
    assertThat(countNewMessages()).isZero();

    NODE_IDS.forEach(nodeId -> restartNode(nodeId, NodeProgram.DEFAULT));
    assertThat(cluster.runCommand("status").output()).doesNotContain("upgrade");

    NODE_IDS.forEach(nodeId -> restartNode(nodeId, nextRelease));
    assertThat(cluster.runCommand("admin", "finalize").requireSuccess().output())
        .contains("feature level " + NEXT_LEVEL);
    assertThat(cluster.sendGet(1, "/metrics").body())
        .contains("raftgraph_feature_level " + NEXT_LEVEL);
    awaitCheckpoints();
    assertThat(countNewMessages()).isPositive();

    stopNode(1);
    assertSnapshotsHaveTheNewFormats(cluster.getDisk(1).getDataDirectory());
    assertPreviousReleaseIsRefused(1, "the data directory");
    cluster.getDisk(1).wipe();
    assertPreviousReleaseIsRefused(1, "the cluster");
    startNode(1, nextRelease);
    cluster.awaitComplete();

    assertThat(load.stopAndCheck()).isPositive();
    assertThat(load.getFailedOperations()).isEmpty();
    cluster.runCommand("verify").requireSuccess();
  }

  private void restartNode(int nodeId, NodeProgram program) {
    stopNode(nodeId);
    startNode(nodeId, program);
  }

  private void stopNode(int nodeId) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.runCommand("admin", "safe-to-stop", "--node=" + nodeId).exitCode() == 0);
    cluster.stopNodes(nodeId);
  }

  private void startNode(int nodeId, NodeProgram program) {
    cluster.getLauncher().setProgram(program);
    cluster.startNodes(nodeId);
    load.awaitProgress();
  }

  private void assertPreviousReleaseIsRefused(int nodeId, String subject) {
    assertThatThrownBy(() -> startNode(nodeId, NodeProgram.DEFAULT))
        .hasMessageContaining(
            subject + " has feature level " + NEXT_LEVEL + ", but this release supports");
  }

  /** Waits until each replica of a graph shard has a snapshot of entries that follow this call. */
  private void awaitCheckpoints() {
    load.awaitProgress();
    for (ShardStatus shard : cluster.getClient().getStatus().getShardsList()) {
      long index =
          shard.getReplicasList().stream()
              .mapToLong(ReplicaStatus::getAppliedIndex)
              .max()
              .orElseThrow();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster
                      .getClient()
                      .getStatus()
                      .getShards(shard.getShard())
                      .getReplicasList()
                      .stream()
                      .allMatch(replica -> replica.getSnapshotIndex() > index));
    }
  }

  private double countNewMessages() {
    return cluster.getClient().getStatus().getNodesList().stream()
        .mapToDouble(node -> node.getCountersOrThrow("raftgraph.addressed.messages"))
        .sum();
  }

  /** A snapshot of the next release counts the entries of the new format, after its version. */
  private static void assertSnapshotsHaveTheNewFormats(Path dataDirectory) throws IOException {
    List<Long> stampCounts = new ArrayList<>();
    try (Stream<Path> files = Files.walk(dataDirectory);
        Arena arena = Arena.ofConfined()) {
      for (Path file : files.filter(path -> path.toString().endsWith(".snapshot")).toList()) {
        String path = dataDirectory.relativize(file).toString();
        Snapshot snapshot =
            Snapshot.open(
                ChecksummedFile.map(new LocalFileSystem(dataDirectory), path, arena), () -> {});
        WireReader section = new WireReader(snapshot.readSection("state"));
        if (section.readByte() == 100) {
          stampCounts.add(section.readLong());
          assertThatThrownBy(() -> ShardState.readNextSequence(snapshot))
              .hasMessageContaining("unknown to this release");
        }
        snapshot.release();
      }
    }
    assertThat(stampCounts).filteredOn(count -> count > 0).hasSizeGreaterThanOrEqualTo(4);
  }
}
