package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.cluster.ClusterReadiness;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ArchiveServiceGrpc;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of one shard with tiny files, so that a few writes reach every repair path. */
final class RepairFixture implements AutoCloseable {
  private static final String PADDING = "x".repeat(4096);
  private static final int VERTICES_PER_REQUEST = 4;

  final TestCluster cluster;
  private int vertexCount;

  /** Each of {@code settings} has the form KEY=VALUE. */
  RepairFixture(Path directory, String... settings) {
    cluster =
        TestCluster.start(
            directory,
            options -> {
              options
                  .setShardCount(1)
                  .putSetting("log.segment.size", "64KiB")
                  .putSetting("raft.tail.size", "4KiB")
                  .putSetting("raft.replay.entries", "4")
                  .putSetting("wal.file.size", "256KiB")
                  .putSetting("wal.reuse.size", "512KiB");
              for (String setting : settings) {
                options.putSetting(setting.split("=")[0], setting.split("=")[1]);
              }
            });
  }

  static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .ignoreExceptions()
        .until(condition);
  }

  static VertexId createVertexId(int number) {
    return Elements.createVertexId("padded", "v" + number);
  }

  /** Writes {@code count} new vertices of 4 KiB each. */
  void writeVertices(int count) {
    for (int end = vertexCount + count; vertexCount < end; ) {
      Mutation[] mutations =
          IntStream.range(vertexCount, Math.min(end, vertexCount + VERTICES_PER_REQUEST))
              .mapToObj(
                  number -> Mutations.putVertex(createVertexId(number), Map.of("padding", PADDING)))
              .toArray(Mutation[]::new);
      WriteRequest request =
          Mutations.createRequest(mutations).toBuilder()
              .setRequestId("write-" + vertexCount)
              .build();
      waitUntil(
          "the write is saved", () -> cluster.getClient().write(request).getResultsCount() > 0);
      vertexCount += mutations.length;
    }
  }

  double getCounter(int nodeId, String name) {
    return cluster
        .getClient()
        .getStatus()
        .getNodes(nodeId - 1)
        .getCountersOrDefault("raftgraph." + name, 0);
  }

  void awaitCounter(int nodeId, String name) {
    waitUntil(name + " is positive", () -> getCounter(nodeId, name) > 0);
  }

  /**
   * Waits until the snapshot of every replica has all earlier writes. A counter of checkpoints
   * cannot show that, because a new cluster first writes one of each empty group.
   *
   * <p>If the log is shorter than {@code checkpoint.log.size}, no other checkpoint follows.
   */
  void installCheckpoint() {
    long index =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(() -> cluster.getClient().getStatus().getShards(0), ClusterReadiness::isComplete)
            .getReplicasList()
            .stream()
            .mapToLong(ReplicaStatus::getAppliedIndex)
            .max()
            .orElseThrow();
    OfferArchiveSnapshotRequest request =
        OfferArchiveSnapshotRequest.newBuilder()
            .setSource(
                ArchiveSource.newBuilder()
                    .setClusterId(
                        cluster.getClient().getTopology().routing().getClusterMap().getClusterId()))
            .setMinIndex(index)
            .setStartsCheckpoint(true)
            .build();
    waitUntil(
        "each snapshot includes entry " + index,
        () -> {
          if (IntStream.of(1, 2, 3).allMatch(id -> getReplica(id).getSnapshotIndex() >= index)) {
            return true;
          }
          cluster.getClient().call(ArchiveServiceGrpc.getOfferArchiveSnapshotMethod(), request);
          return false;
        });
  }

  ReplicaStatus getReplica(int nodeId) {
    return cluster.getClient().getStatus().getShards(0).getReplicasList().stream()
        .filter(replica -> replica.getNode() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  /** Waits until all replicas have one digest, and returns their vertex count. */
  long awaitEqualDigests() {
    waitUntil(
        "all replicas are current",
        () -> ClusterReadiness.isComplete(cluster.getClient().getStatus().getShards(0)));
    List<ReplicaDigest> digests =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .getClient()
                        .call(
                            MaintenanceServiceGrpc.getVerifyReplicasMethod(),
                            VerifyReplicasRequest.getDefaultInstance())
                        .getReplicasList(),
                replicas ->
                    replicas.size() == 3
                        && replicas.stream().allMatch(replica -> replica.getError().isEmpty()));
    assertThat(digests)
        .extracting(ReplicaDigest::getDigest)
        .containsOnly(digests.getFirst().getDigest());
    return digests.getFirst().getVertexCount();
  }

  void assertAllReplicasHoldAllWrites() {
    assertThat(awaitEqualDigests()).isEqualTo(vertexCount);
  }

  /**
   * Returns the sorted files in {@code directory} of a node whose names end with {@code suffix}.
   */
  List<Path> listFiles(int nodeId, String directory, String suffix) throws IOException {
    try (Stream<Path> files =
        Files.list(Path.of(cluster.getLauncher().getNode(nodeId).dataDirectory(), directory))) {
      return files
          .filter(file -> file.toString().endsWith(suffix) && Files.isRegularFile(file))
          .sorted()
          .toList();
    }
  }

  static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.readByte();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
