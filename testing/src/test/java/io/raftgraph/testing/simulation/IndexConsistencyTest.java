package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexConsistencyTest {
  private static final int SHARD = 0;
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", SHARD);
  private static final VertexId SAME_SHARD_VERTEX = BlockingCluster.findVertex("card", SHARD);

  /** Far below the time in which a silent leader is replaced. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(20);

  private final IndexedCluster indexed = new IndexedCluster(Map.of());
  private final BlockingCluster cluster = indexed.cluster;

  @BeforeEach
  void declareIndex() {
    indexed.putVertex(VERTEX, 0);
    indexed.applySchema(IndexedCluster.SCHEMA);
  }

  @AfterEach
  void closeCluster() {
    indexed.close();
  }

  @Test
  void leaderReadSeesEveryAcknowledgedWrite() {
    for (long count = 1; count <= 20; count++) {
      indexed.putVertex(VERTEX, count);
      assertThat(indexed.readCount(VERTEX)).isEqualTo(count);
    }
  }

  /** Other loops can read an entry before the call that applies it returns. */
  @Test
  void leaderReportsAnEntryBeforeItAppliesIt() {
    int leaderId = cluster.findLeader(SHARD).orElseThrow();
    Engine engine = requireNonNull(cluster.cluster.getMachine(leaderId).process).getEngine();
    Replica leader = cluster.getReplica(leaderId, SHARD);
    List<Long> unreportedCounts = new ArrayList<>();
    leader
        .getState()
        .addSystemValueListener(
            (index, _, _) -> {
              LogReport report = new LogReport();
              engine.getReplicaViews().sampleReport(report, SHARD);
              unreportedCounts.add(index - report.getIndex());
            });

    indexed.applySchema(Schema.getDefaultInstance());

    assertThat(unreportedCounts).containsOnly(0L);
  }

  @Test
  void pausedLeaderDelaysOnlyTheVerticesOfItsUncommittedEntries() {
    int leaderId = cluster.findLeader(SHARD).orElseThrow();
    long lastIndex = cluster.getReplica(leaderId, SHARD).getRaft().lastIndex();
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.stallWalSyncs(nodeId, true));
    var _ =
        cluster.send(
            leaderId, Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of("count", 1))));
    cluster.runUntil(
        () ->
            IntStream.rangeClosed(1, 3)
                .allMatch(id -> cluster.getReplica(id, SHARD).getRaft().lastIndex() > lastIndex));
    cluster.pauseNode(leaderId, Duration.ofSeconds(5));
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.stallWalSyncs(nodeId, false));

    IndexRead read = indexed.beginLeaderRead();
    assertThat(indexed.awaitCoverage(read, SAME_SHARD_VERTEX, SHORT_TIMEOUT)).isTrue();
    assertThat(indexed.awaitCoverage(read, VERTEX, SHORT_TIMEOUT)).isFalse();
    assertThat(indexed.awaitCoverage(read, VERTEX, Duration.ofSeconds(2))).isTrue();
    assertThat(indexed.readCount(VERTEX)).isOne();
  }

  @Test
  void isolatedIndexCoversNoLeaderReadAndReportsItsLag() {
    cluster.isolateNode(INDEX_NODE);
    cluster.runFor(Duration.ofMillis(300));

    assertThat(indexed.awaitCoverage(indexed.beginLeaderRead(), VERTEX, SHORT_TIMEOUT)).isFalse();
    assertThat(indexed.awaitCoverage(indexed.beginFollowerRead(250, null), VERTEX, SHORT_TIMEOUT))
        .isFalse();
    IndexRead read = indexed.beginFollowerRead(-1, null);
    assertThat(indexed.awaitCoverage(read, VERTEX, SHORT_TIMEOUT)).isTrue();
    long lagMs = indexed.useReader(read, reader -> read.getLagMs(reader, SHARD));
    assertThat(lagMs).isBetween(340L, 500L);
  }

  @Test
  void isolatedIndexCoversNoFollowerReadAfterASuspension() {
    cluster.isolateNode(INDEX_NODE);
    cluster.beginSuspension(INDEX_NODE, Duration.ofSeconds(5), false);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(indexed.awaitCoverage(indexed.beginFollowerRead(-1, null), VERTEX, SHORT_TIMEOUT))
        .isFalse();
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(indexed.awaitCoverage(indexed.beginFollowerRead(-1, null), VERTEX, SHORT_TIMEOUT))
        .isTrue();
  }

  @Test
  void followerReadWaitsForItsBookmark() {
    cluster.isolateNode(INDEX_NODE);
    Bookmark bookmark = Bookmark.decode(indexed.putVertex(VERTEX, 1).getBookmark());
    IndexRead read = indexed.beginFollowerRead(-1, bookmark);
    assertThat(indexed.awaitCoverage(read, VERTEX, SHORT_TIMEOUT)).isFalse();

    cluster.healNetwork();
    assertThat(indexed.awaitCoverage(read, VERTEX, Duration.ofSeconds(1))).isTrue();
  }

  @Test
  void probesDoNotGrowWithTheReadRate() {
    cluster.setBusy(true);
    double startCount = indexed.getCount("probes");
    for (int step = 0; step < 2000; step++) {
      IntStream.range(0, 10).forEach(_ -> indexed.beginLeaderRead());
      cluster.runFor(Duration.ofNanos(50_000));
    }

    // One probe per voter in 2 ms.
    assertThat(indexed.getCount("probes") - startCount).isBetween(75.0, 155.0);
  }

  @Test
  void idleClusterStaysIdle() {
    cluster.runFor(Duration.ofSeconds(20));
    double startCount = indexed.getCount("probes");
    for (int step = 0; step < 100; step++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(cluster.cluster.getProcesses())
          .allMatch(process -> process.getLoops().getFirst().isNodeIdle());
      assertThat(indexed.getStatus().getState()).isEqualTo(TraversalIndexStatus.State.READY);
    }

    assertThat(indexed.getCount("probes") - startCount).isLessThanOrEqualTo(33);
  }

  @Test
  void forceLeaderRemovesTheLostWritesFromTheIndex() {
    cluster.isolateNode(1);
    cluster.runFor(Duration.ofSeconds(3));
    var _ =
        cluster.call(
            2,
            Mutations.createRequest(Mutations.putVertex(VERTEX, Map.of("count", 7))),
            WriteResponse.parser());
    assertThat(indexed.readCount(VERTEX)).isEqualTo(7);

    cluster.crashNode(2, Duration.ofHours(1));
    cluster.crashNode(3, Duration.ofHours(1));
    cluster.healNetwork();
    cluster.forceLeader(1);
    cluster.runFor(Duration.ofSeconds(2));
    indexed.awaitReady();

    assertThat(indexed.readCount(VERTEX)).isZero();
  }
}
