package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import java.time.Duration;
import java.util.Map;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes that accept writes report a retry time, although at most half of all nodes run. */
class ServingQuorumTest {
  private static final Duration UNTIL_STARTED = Duration.ofDays(1);
  private static final Duration DOWNTIME = Duration.ofSeconds(30);
  private static final Duration CLOCK_ERROR = Duration.ofHours(1);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @Test
  void nodesWithReplicasNeedNoIndexNode() {
    for (int count = 0; count < 2; count++) {
      var _ = IndexedCluster.addIndexNode(cluster, Map.of());
    }
    cluster.setClockError(1, CLOCK_ERROR);

    restartOnly(1, 2);

    assertThatTimeIsReported(1);
    assertThatTimeIsReported(2);
  }

  @Test
  void survivorNeedsNoLostNode() {
    restartOnly(1);
    assertThat(readReportedTimeMs(1)).isZero();

    cluster.forceLeader(1);
    cluster.runFor(Duration.ofSeconds(8));
    assertThatTimeIsReported(1);

    restartOnly(1);
    assertThatTimeIsReported(1);
  }

  @Test
  void formerSurvivorNeedsAMajorityOnceTheOtherNodesHaveRejoined() {
    restartOnly(1);
    cluster.forceLeader(1);
    cluster.cluster.getMachines().forEach(machine -> machine.downUntilNs = 0);
    cluster.wipeNodes(2, 3);
    cluster.setClockError(1, CLOCK_ERROR);

    restartOnly(1);

    assertThat(readReportedTimeMs(1)).isZero();
  }

  private void restartOnly(int... nodeIds) {
    cluster.runFor(Duration.ofSeconds(2));
    cluster
        .cluster
        .getMachines()
        .forEach(machine -> cluster.crashNode(machine.nodeId, UNTIL_STARTED));
    cluster.runFor(DOWNTIME);
    for (int nodeId : nodeIds) {
      cluster.cluster.getMachine(nodeId).downUntilNs = 0;
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertThatTimeIsReported(int nodeId) {
    assertThat(readReportedTimeMs(nodeId)).isCloseTo(cluster.getTrueTimeMs(), Offset.offset(1000L));
  }

  private long readReportedTimeMs(int nodeId) {
    return cluster
        .call(nodeId, RoutingRequest.getDefaultInstance(), RoutingResponse.parser())
        .getClusterTimeMs();
  }
}
