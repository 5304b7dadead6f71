package io.raftgraph.client.stream;

import io.raftgraph.protocol.v1.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one random node until it fails, and then prefers the racks that have not failed, so that
 * the loss of a rack costs one timeout.
 */
final class NodeSelector {
  private final Set<String> failedRacks = new HashSet<>();
  private final Set<Integer> failedNodeIds = new HashSet<>();
  private int selectedNodeId;

  NodeInfo selectNode(List<NodeInfo> nodes) {
    NodeInfo selected = findNode(nodes);
    if (selected != null) {
      return selected;
    }
    if (nodes.stream().allMatch(node -> failedNodeIds.contains(node.getId()))) {
      failedNodeIds.clear();
    }
    List<NodeInfo> untried =
        nodes.stream().filter(node -> !failedNodeIds.contains(node.getId())).toList();
    if (untried.stream().allMatch(node -> failedRacks.contains(node.getRack()))) {
      failedRacks.clear();
    }
    List<NodeInfo> candidates =
        untried.stream().filter(node -> !failedRacks.contains(node.getRack())).toList();
    selected = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    selectedNodeId = selected.getId();
    return selected;
  }

  /** Returns whether {@code node} was still selected. */
  boolean recordFailure(NodeInfo node) {
    if (node.getId() != selectedNodeId) {
      return false;
    }
    selectedNodeId = 0;
    failedNodeIds.add(node.getId());
    failedRacks.add(node.getRack());
    return true;
  }

  void recordSuccess() {
    failedNodeIds.clear();
    failedRacks.clear();
  }

  private @Nullable NodeInfo findNode(List<NodeInfo> nodes) {
    return nodes.stream().filter(node -> node.getId() == selectedNodeId).findFirst().orElse(null);
  }
}
