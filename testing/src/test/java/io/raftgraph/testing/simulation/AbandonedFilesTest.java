package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.storage.simulation.SimulatedFileSystem.Image;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 2 gets some of its files back from before a rebuild that has dropped their last writes. */
class AbandonedFilesTest {
  private static final Duration UNTIL_STARTED = Duration.ofDays(1);
  private static final VertexId LOST_VERTEX = BlockingCluster.findVertex("lost", 0);
  private static final VertexId SAVED_VERTEX = BlockingCluster.findVertex("saved", 0);

  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(
          1,
          Map.of(
              "checkpoint.log.size", "8KiB", "wal.file.size", "16KiB", "wal.reuse.size", "16KiB"));

  private final Machine machine = cluster.cluster.getMachine(2);

  @ParameterizedTest
  @CsvSource({
    "shards/0/.*,1",
    "shards/0/.*,260",
    "shards/0/.*,400",
    "shards/0/.*,455",
    "shards/0/.*segment,400",
    "shards/0/.*snapshot,1"
  })
  void replicaDropsTheFilesOfTheAbandonedHistory(String restoredPaths, int laterWriteCount) {
    Image oldDisk = rebuildWithoutLastWrites();
    writeVertex(3, SAVED_VERTEX, laterWriteCount);

    restoreFiles(oldDisk, path -> path.matches(restoredPaths));
    cluster.runFor(Duration.ofSeconds(5));
    writeVertex(3, SAVED_VERTEX, 1);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getReplica(2, 0).isCurrent()).isTrue();
    assertThat(cluster.getReplica(2, 0).getAppliedIndex())
        .isEqualTo(cluster.getReplica(3, 0).getAppliedIndex());
    assertThat(isFoundOnNode2(LOST_VERTEX)).as("the lost vertex is found").isFalse();
    assertThat(isFoundOnNode2(SAVED_VERTEX)).as("the saved vertex is found").isTrue();
  }

  @Test
  void newerCopyOfTheMetadataIsLoaded() {
    Image oldDisk = rebuildWithoutLastWrites();
    MetadataImage expected = MetadataImage.load(machine.disk, 2).orElseThrow();

    restoreFiles(oldDisk, "metadata"::equals);

    assertThat(MetadataImage.load(machine.disk, 2).orElseThrow().clusterMap())
        .isEqualTo(expected.clusterMap());
  }

  /** Returns the disk of node 2 with the lost writes. */
  private Image rebuildWithoutLastWrites() {
    cluster.runFor(Duration.ofSeconds(2));
    cluster.crashNode(3, UNTIL_STARTED);
    cluster.runFor(Duration.ofSeconds(2));
    writeVertex(1, LOST_VERTEX, 200);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(1, UNTIL_STARTED);
    cluster.crashNode(2, UNTIL_STARTED);
    Image oldDisk = machine.disk.captureImage();
    assertThat(oldDisk.files().keySet()).anyMatch(path -> path.matches("shards/0/.*snapshot"));

    cluster.cluster.getMachine(3).downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(1));
    cluster.forceLeader(3);
    cluster.cluster.getMachines().forEach(lostMachine -> lostMachine.downUntilNs = 0);
    cluster.wipeNodes(1, 2);
    return oldDisk;
  }

  private void restoreFiles(Image oldDisk, Predicate<String> isRestored) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(2, Duration.ZERO);
    Image disk = machine.disk.captureImage();
    Map<String, byte[]> files = new TreeMap<>(disk.files());
    files.keySet().removeIf(isRestored);
    oldDisk.files().keySet().stream()
        .filter(isRestored)
        .forEach(path -> files.put(path, oldDisk.files().get(path)));
    Set<String> directories = new TreeSet<>(disk.directories());
    directories.addAll(oldDisk.directories());
    machine.disk.restoreImage(new Image(files, directories));
    machine.hasLostData = true;
  }

  private void writeVertex(int nodeId, VertexId vertex, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      cluster.call(
          nodeId,
          Mutations.createRequest(Mutations.putVertex(vertex, Map.of("index", index))),
          WriteResponse.parser());
    }
  }

  private boolean isFoundOnNode2(VertexId vertex) {
    GetRequest request =
        GetRequest.newBuilder().setVertex(vertex).setConsistency(Consistency.FOLLOWER).build();
    return cluster.call(2, request, GetResponse.parser()).getFound();
  }
}
