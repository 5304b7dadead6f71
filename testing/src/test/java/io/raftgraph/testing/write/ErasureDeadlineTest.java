package io.raftgraph.testing.write;

import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.findVertex;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erased and expired data leaves every replica in time, without further writes. */
final class ErasureDeadlineTest {
  private static final String SECRET = "4111-1111-1111-1111";
  private static final Map<String, String> SETTINGS =
      Map.of("log.retention.time", "60s", "wal.purge.interval", "5s");
  private static final VertexId VERTEX = findVertex("account", 0);

  @Test
  void valueIsGoneAfterOneRetentionTime() {
    try (BlockingCluster cluster = new BlockingCluster(1, SETTINGS)) {
      putAndErase(cluster, Map.of("card", SECRET));
      cluster.runFor(Duration.ofSeconds(70));

      assertThat(cluster.findFilesContaining(SECRET)).isEmpty();
    }
  }

  @Test
  void followerThatMissedTheExpiryDeletesTheValue() {
    try (BlockingCluster cluster = new BlockingCluster(1, SETTINGS)) {
      putAndErase(cluster, Map.of("card", SECRET));
      cluster.runFor(Duration.ofSeconds(55));
      int leaderId = cluster.findLeader(0).orElseThrow();
      cluster.isolateNode(leaderId % 3 + 1);
      cluster.runFor(Duration.ofSeconds(10));
      // This entry has no change, and only the follower's sealed segment includes it.
      cluster.call(
          leaderId,
          Mutations.createRequest(Mutations.deleteVertex(VERTEX)).toBuilder()
              .setRequestId("unchanged")
              .build(),
          WriteResponse.parser());
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(70));

      assertThat(cluster.findFilesContaining(SECRET)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueLeavesTheOutboxOfASnapshotOnceItsTargetShardReturns(boolean restartsAfterTrim) {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, SETTINGS)) {
      cluster.runFor(Duration.ofSeconds(3));
      int nodeId = cluster.findLeader(SHARD_COUNT).orElseThrow();
      int sourceShard = findShard(cluster, nodeId, true);
      VertexId source = findVertex("payer", sourceShard);
      int targetShard = findShard(cluster, nodeId, false);
      VertexId target = findVertex("payee", targetShard);
      cluster.isolateNode(cluster.findLeader(targetShard).orElseThrow());
      var _ =
          cluster.send(
              nodeId,
              Mutations.createRequest(
                  Mutations.putEdge(source, "paid", target, "", Map.of("card", SECRET)),
                  Mutations.withErasure(Mutations.deleteEdge(source, "paid", target, ""))));
      cluster.runFor(Duration.ofSeconds(140));
      assertThat(cluster.findFilesContaining(SECRET)).anyMatch(path -> path.endsWith(".snapshot"));

      cluster.healNetwork();
      if (restartsAfterTrim) {
        MirrorLink link = cluster.getReplica(nodeId, sourceShard).getState().getLink(targetShard);
        cluster.runUntil(() -> link.getTrimmedVersion() == link.getTailVersion());
        cluster.crashNode(nodeId, Duration.ofSeconds(1));
      }
      cluster.runFor(Duration.ofSeconds(140));

      assertThat(cluster.findFilesContaining(SECRET)).isEmpty();
    }
  }

  @Test
  void propertyNameIsGone() {
    try (BlockingCluster cluster = new BlockingCluster(1, SETTINGS)) {
      putAndErase(cluster, Map.of(SECRET, 1));
      cluster.runFor(Duration.ofSeconds(140));

      assertThat(cluster.findFilesContaining(SECRET)).isEmpty();
    }
  }

  @Test
  void ttlAppliesToALabelThatStartsWithTheLastCharacter() {
    try (BlockingCluster cluster = new BlockingCluster(1, SETTINGS)) {
      String label = Character.MAX_VALUE + "x";
      cluster.call(EdgeTtl.newBuilder().setLabel(label).setTtlMs(2000).build(), EdgeTtl.parser());
      cluster.write(List.of(Mutations.putEdge(VERTEX, label, VERTEX, "", Map.of())));
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getChanges(0))
          .anyMatch(change -> change.getCause() == Change.Cause.EXPIRY);
    }
  }

  private static int findShard(BlockingCluster cluster, int nodeId, boolean isOnNode) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> (cluster.findLeader(shard).orElseThrow() == nodeId) == isOnNode)
        .findFirst()
        .orElseThrow();
  }

  private static void putAndErase(BlockingCluster cluster, Map<String, Object> properties) {
    cluster.write(List.of(Mutations.putVertex(VERTEX, properties)));
    cluster.write(List.of(Mutations.withErasure(Mutations.deleteVertex(VERTEX))));
  }
}
