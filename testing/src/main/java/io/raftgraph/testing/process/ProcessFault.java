package io.raftgraph.testing.process;

import io.raftgraph.cli.cluster.LocalNode;
import java.util.List;
import java.util.function.Predicate;

/**
 * The faults of a cluster of real processes. Each hits one node or rack, requires progress
 * meanwhile where a majority remains, and heals.
 */
public enum ProcessFault {
  KILL,
  KILL_RACK,
  GRACEFUL_RESTART,
  PAUSE,
  ISOLATE,
  CUT_OUTBOUND,
  CUT_INBOUND,
  CUT_ONE_LINK,
  REBOOT,
  WIPE_DISK,
  ROLL_BACK_DISK,
  KILL_ALL,
  REBOOT_ALL;

  /** Applies this fault to {@code nodeId}, and returns when the cluster is complete again. */
  public void injectAndHeal(TestCluster cluster, CheckedLoad load, int nodeId) {
    String rack = cluster.getLauncher().getNode(nodeId).rack();
    Integer[] allNodes = selectNodes(cluster, _ -> true);
    List<Integer> otherNodes = List.of(selectNodes(cluster, node -> node.id() != nodeId));
    NetworkProxy network = cluster.getNetwork();
    switch (this) {
      case KILL -> restartNodes(cluster, load::awaitProgress, nodeId);
      case KILL_RACK ->
          restartNodes(
              cluster, load::awaitProgress, selectNodes(cluster, node -> node.rack().equals(rack)));
      case GRACEFUL_RESTART -> {
        cluster.stopNodes(nodeId);
        cluster.startNodes(nodeId);
      }
      case PAUSE -> {
        cluster.pauseNode(nodeId);
        load.awaitProgress();
        cluster.resumeNode(nodeId);
      }
      case ISOLATE -> network.isolate(nodeId);
      case CUT_OUTBOUND -> otherNodes.forEach(other -> network.cut(nodeId, other));
      case CUT_INBOUND -> otherNodes.forEach(other -> network.cut(other, nodeId));
      case CUT_ONE_LINK -> network.cut(nodeId, otherNodes.getFirst());
      case REBOOT -> restartNodes(cluster, () -> cluster.getDisk(nodeId).deleteWitness(), nodeId);
      case WIPE_DISK -> restartNodes(cluster, () -> cluster.getDisk(nodeId).wipe(), nodeId);
      case ROLL_BACK_DISK -> {
        restartNodes(cluster, () -> cluster.getDisk(nodeId).saveImage(), nodeId);
        cluster.awaitComplete();
        load.awaitProgress();
        restartNodes(cluster, () -> cluster.getDisk(nodeId).restoreImage(), nodeId);
      }
      case KILL_ALL -> restartNodes(cluster, () -> {}, allNodes);
      case REBOOT_ALL ->
          restartNodes(
              cluster,
              () -> List.of(allNodes).forEach(id -> cluster.getDisk(id).deleteWitness()),
              allNodes);
    }
    load.awaitProgress();
    network.heal();
    cluster.awaitComplete();
    load.awaitProgress();
  }

  private static void restartNodes(TestCluster cluster, Runnable whileDown, Integer... nodeIds) {
    cluster.killNodes(nodeIds);
    whileDown.run();
    cluster.startNodes(nodeIds);
  }

  private static Integer[] selectNodes(TestCluster cluster, Predicate<LocalNode> filter) {
    return cluster.getLauncher().getNodes().stream()
        .filter(filter)
        .map(LocalNode::id)
        .toArray(Integer[]::new);
  }
}
