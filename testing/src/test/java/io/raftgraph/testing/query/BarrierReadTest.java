package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consistent reads on a follower that is behind, or whose leader is silent. */
final class BarrierReadTest {
  private static final int SHARD = 0;
  private static final VertexId PAYER = BlockingCluster.findVertex("payer", SHARD);
  private static final VertexId PAYEE = BlockingCluster.findVertex("payee", SHARD);
  private static final VertexId OTHER_PAYER = BlockingCluster.findVertex("other", SHARD);

  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "4"));

  private int leaderId;
  private int followerId;
  private Replica follower;

  @BeforeEach
  void cacheAListHeadOnTheFollower() {

    cluster.runFor(Duration.ofSeconds(3));
    leaderId = cluster.findLeader(SHARD).orElseThrow();
    followerId = leaderId % BlockingCluster.NODE_COUNT + 1;
    follower = cluster.getReplica(followerId, SHARD);
    writeEdge(PAYER, PAYEE);
    assertThat(readNeighbors(PAYER).getVerticesCount()).isEqualTo(1);
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void unappliedEntryDelaysOnlyTheVerticesThatItChanges() {
    cluster.stallWalSyncs(followerId, true);
    writeEdge(PAYER, PAYER);

    assertThat(readNeighbors(OTHER_PAYER).getShards(0).getAppliedIndex())
        .isEqualTo(follower.getAppliedIndex())
        .isLessThan(cluster.getReplica(leaderId, SHARD).getAppliedIndex());
    assertThat(readNeighbors(PAYER).getVerticesCount()).isEqualTo(2);
    assertThat(getCount("raftgraph.query.hedges")).isEqualTo(1);
  }

  @Test
  void scanSeesAWriteThatItsNodeHasNotApplied() {
    cluster.stallWalSyncs(followerId, true);
    writeEdge(OTHER_PAYER, PAYEE);

    ScanVerticesRequest scan = ScanVerticesRequest.newBuilder().setLabel("other").build();
    assertThat(cluster.call(followerId, scan, ScanVerticesResponse.parser()).getVerticesCount())
        .isEqualTo(1);
  }

  @Test
  void followersAnswerWhileTheLeaderIsSilent() {
    cluster.isolateNode(leaderId);

    assertThat(readNeighbors(PAYER).getVerticesCount()).isEqualTo(1);
    assertThat(cluster.findLeader(SHARD)).contains(leaderId);
  }

  @Test
  void repairLeavesNoOutdatedListHead() {
    cluster.isolateNode(followerId);
    for (int count = 0; count < 100; count++) {
      writeEdge(PAYER, BlockingCluster.findVertex("payee" + count % 9, SHARD));
      writeEdge(OTHER_PAYER, BlockingCluster.findVertex("payee" + count, SHARD));
    }
    cluster.healNetwork();

    cluster.runUntil(follower.getRaft()::isRepairing);
    assertThat(readNeighbors(PAYER).getVerticesCount()).isEqualTo(10);
    cluster.runFor(Duration.ofSeconds(5));
    double declinedCount = getCount("raftgraph.query.declined.vertices");
    assertThat(readNeighbors(PAYER).getVerticesCount()).isEqualTo(10);
    assertThat(getCount("raftgraph.query.declined.vertices")).isEqualTo(declinedCount);
  }

  private double getCount(String counterName) {
    return follower.getLoop().getMeterRegistry().counter(counterName).count();
  }

  private void writeEdge(VertexId source, VertexId target) {
    cluster.call(
        leaderId,
        Mutations.createRequest(Mutations.putEdge(source, "paid", target, "", Map.of())),
        WriteResponse.parser());
  }

  private TraverseResponse readNeighbors(VertexId vertex) {
    TraverseRequest request =
        TraverseRequest.newBuilder()
            .addStart(vertex)
            .addSteps(Step.newBuilder().addLabels("paid").setLimit(20))
            .build();
    return cluster.call(followerId, request, TraverseResponse.parser());
  }
}
