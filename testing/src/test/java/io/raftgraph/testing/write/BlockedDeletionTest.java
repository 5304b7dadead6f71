package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions of shard 0 that need an unavailable shard do not delay its other deletions. */
final class BlockedDeletionTest {
  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, 1, Map.of());
  private final int nodeId = cluster.findLeader(0).orElseThrow();
  private final int failedShard =
      IntStream.range(0, SHARD_COUNT)
          .filter(shard -> cluster.findLeader(shard).orElseThrow() != nodeId)
          .findFirst()
          .orElseThrow();
  private final VertexId remoteVertex = findVertex("remote", failedShard);
  private final VertexId localVertex = findVertex("local", 0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletionWithinAHealthyShardDoesNotWait(boolean hasOutEdges) {
    List<VertexId> vertices = putVertices(100, 8, hasOutEdges);
    startBlockedDeletions(vertices);

    write(List.of(Mutations.deleteVertex(localVertex)));

    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getChanges(0))
        .filteredOn(change -> change.getOperation() == Change.Operation.DELETE_VERTEX)
        .hasSize(101);
  }

  @Test
  void fullQueueRefusesOnlyDeletionsThatNeedTheFailedShard() {
    List<VertexId> vertices = putVertices(9001, 500, true);
    startBlockedDeletions(vertices.subList(0, 9000));

    write(List.of(Mutations.deleteVertex(localVertex)));
    assertThatThrownBy(() -> write(List.of(Mutations.deleteVertex(vertices.getLast()))))
        .hasMessageContaining("the queue of delete_vertex and delete_edges is full");
  }

  @Test
  void fullOutboxRefusesDeletesOfEdgesToTheFailedShard() {
    Map<String, Object> properties = Map.of("note", "n".repeat(50_000));
    for (int index = 0; index < 100; index++) {
      write(List.of(Mutations.putEdge(localVertex, "paid", remoteVertex, "k" + index, properties)));
    }
    cluster.isolateNode(cluster.findLeader(failedShard).orElseThrow());
    for (int index = 0; index < 99; index++) {
      var _ = cluster.send(nodeId, createRequest(List.of(deleteRemoteEdge(index))));
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThatThrownBy(() -> write(List.of(deleteRemoteEdge(99))))
        .hasMessageContaining("exceed write.outbox.size");
  }

  @Test
  void deletionWaitsOnlyForTheUnsavedDeletesThatItSelects() {
    write(
        List.of(
            Mutations.putEdge(localVertex, "paid", remoteVertex, "k0", 100, Map.of()),
            Mutations.putEdge(localVertex, "used", localVertex, "", Map.of())));
    cluster.isolateNode(cluster.findLeader(failedShard).orElseThrow());
    assertThatThrownBy(() -> write(List.of(deleteRemoteEdge(0))))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");

    write(List.of(deleteEdges(DeleteEdges.newBuilder().addLabels("used"))));
    write(List.of(deleteEdges(DeleteEdges.newBuilder().setToMs(100))));
    write(List.of(deleteEdges(DeleteEdges.newBuilder().setDirection(DeleteEdges.Direction.IN))));
    assertThatThrownBy(
            () ->
                write(
                    List.of(
                        deleteEdges(DeleteEdges.newBuilder().addLabels("paid").setFromMs(100)))))
        .hasMessageStartingWith("OUTCOME_UNKNOWN");
  }

  @Test
  void costOfDeletionsDoesNotGrowWithTheOutbox() {
    cluster.isolateNode(cluster.findLeader(failedShard).orElseThrow());
    measureDeletionsNs();
    long baselineNs = measureDeletionsNs();
    IntStream.range(0, 90_000)
        .mapToObj(key -> Mutations.putEdge(localVertex, "paid", remoteVertex, "k" + key, Map.of()))
        .gather(Gatherers.windowFixed(5000))
        .forEach(
            mutations -> {
              var _ = cluster.send(nodeId, createRequest(mutations));
              cluster.runFor(Duration.ofMillis(200));
            });

    assertThat(measureDeletionsNs()).isLessThan(5 * baselineNs + 1_000_000_000);
  }

  @Test
  void costOfASelectorDoesNotGrowWithTheLabelsOfUnsavedDeletes() {
    List<String> labels = IntStream.range(0, 20_000).mapToObj(index -> "l" + index).toList();
    labels.stream()
        .map(label -> Mutations.putEdge(localVertex, label, remoteVertex, "", 100, Map.of()))
        .gather(Gatherers.windowFixed(5000))
        .forEach(this::write);
    cluster.isolateNode(cluster.findLeader(failedShard).orElseThrow());
    labels.stream()
        .map(label -> Mutations.deleteEdge(localVertex, label, remoteVertex, ""))
        .gather(Gatherers.windowFixed(5000))
        .forEach(
            mutations -> {
              var _ = cluster.send(nodeId, createRequest(mutations));
              cluster.runFor(Duration.ofMillis(200));
            });

    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    write(Collections.nCopies(5000, deleteEdges(DeleteEdges.newBuilder().setToMs(100))));

    assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs)
        .isLessThan(1_000_000_000);
  }

  private long measureDeletionsNs() {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int count = 0; count < 2000; count++) {
      write(List.of(deleteEdges(DeleteEdges.newBuilder().addLabels("absent"))));
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
  }

  private Mutation deleteEdges(DeleteEdges.Builder selector) {
    return Mutation.newBuilder().setDeleteEdges(selector.setVertex(localVertex)).build();
  }

  private Mutation deleteRemoteEdge(int index) {
    return Mutations.deleteEdge(localVertex, "paid", remoteVertex, "k" + index);
  }

  private List<VertexId> putVertices(int vertexCount, int keyLength, boolean hasOutEdges) {
    List<VertexId> vertices =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(
                index -> Elements.createVertexId("a", ("%0" + keyLength + "d").formatted(index)))
            .filter(vertex -> ShardRouting.getShard(vertex, SHARD_COUNT) == 0)
            .limit(vertexCount)
            .toList();
    vertices.stream()
        .map(vertex -> hasOutEdges ? putEdge(vertex, remoteVertex) : putEdge(remoteVertex, vertex))
        .gather(Gatherers.windowFixed(500))
        .forEach(this::write);
    write(List.of(putEdge(localVertex, findVertex("neighbor", 0))));
    return vertices;
  }

  private void startBlockedDeletions(List<VertexId> vertices) {
    cluster.isolateNode(cluster.findLeader(failedShard).orElseThrow());
    vertices.stream()
        .map(Mutations::deleteVertex)
        .gather(Gatherers.windowFixed(500))
        .forEach(
            mutations -> {
              var _ = cluster.send(nodeId, createRequest(mutations));
              cluster.runFor(Duration.ofMillis(200));
            });
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static Mutation putEdge(VertexId source, VertexId target) {
    return Mutations.putEdge(source, "paid", target, "", Map.of());
  }

  private static WriteRequest createRequest(List<Mutation> mutations) {
    return WriteRequest.newBuilder().addAllMutations(mutations).setTimeoutMs(3000).build();
  }

  private void write(List<Mutation> mutations) {
    cluster.call(nodeId, createRequest(mutations), WriteResponse.parser());
  }
}
