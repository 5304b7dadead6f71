package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Decides whether the sampled clocks suffice for retry time, although they are no majority of all
 * nodes. The cluster accepts writes without its dedicated index nodes, and without the nodes that
 * {@code admin force-leader} has given up. Owned by loop 0.
 */
final class ServingQuorum {
  /** Lets the other nodes answer first. */
  private static final long MIN_AGE_NS = TimeUnit.SECONDS.toNanos(5);

  private final Topology topology;
  private long lastAbsenceNs;

  ServingQuorum(Topology topology, long nowNs) {
    this.topology = topology;
    lastAbsenceNs = nowNs;
  }

  /** Returns whether the calls of the last 5 s have all found a quorum of sampled nodes. */
  boolean checkQuorum(IntPredicate isSampled, long nowNs) {
    List<Integer> replicaNodes =
        topology.getClusterMap().getNodesList().stream()
            .filter(node -> !node.getExcludesReplicas())
            .map(NodeInfo::getId)
            .toList();
    if (!hasMajority(replicaNodes, isSampled) && !hasRecoveredMajority(replicaNodes, isSampled)) {
      lastAbsenceNs = nowNs;
    }
    return nowNs - lastAbsenceNs >= MIN_AGE_NS;
  }

  /**
   * A plan names its members forever. Once the other nodes have rejoined, too few members alone
   * elect no leader.
   */
  private boolean hasRecoveredMajority(List<Integer> replicaNodes, IntPredicate isSampled) {
    RecoveryPlan plan = RecoveryPlans.getPlan(topology.getClusterMap());
    return hasMajority(
            replicaNodes.stream().filter(plan.getMembersList()::contains).toList(), isSampled)
        && plan.getLostGroupsList().stream()
            .map(group -> topology.getLeader(group.getShard()))
            .anyMatch(leader -> leader != Topology.NO_NODE && isSampled.test(leader));
  }

  private static boolean hasMajority(List<Integer> nodeIds, IntPredicate isSampled) {
    return 2 * nodeIds.stream().filter(isSampled::test).count() > nodeIds.size();
  }
}
