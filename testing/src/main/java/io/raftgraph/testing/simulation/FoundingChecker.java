package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.founding.FoundingProtocol.Decision;
import io.raftgraph.server.founding.FoundingProtocol.StartMode;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks how the processes of a {@link FoundingSimulation} start their engines. */
final class FoundingChecker {
  private record Member(int nodeId, long clusterId) {}

  private final Set<Member> servedMembers = new HashSet<>();
  private final Set<Member> founders = new HashSet<>();
  private final List<ClusterMap> clusters = new ArrayList<>();

  /**
   * A process that has served may have voted and saved writes. Its successor must not vote with
   * empty replicas, which it does at once after {@code CREATE}, and as a lone replica also after
   * {@code RESUME_CREATION}.
   */
  void recordStart(int nodeId, Decision decision) {
    ClusterMap map = decision.map();
    Member member = new Member(nodeId, map.getClusterId());
    boolean isFounder =
        decision.mode() == StartMode.CREATE || decision.mode() == StartMode.RESUME_CREATION;
    if (servedMembers.contains(member)
        && (decision.mode() == StartMode.CREATE || (isFounder && map.getReplicaCount() == 1))) {
      throw new PromiseViolation(
          "P10", member, "has served, and starts with", decision.mode(), "and empty replicas");
    }
    if (isFounder) {
      founders.add(member);
    }
    if (clusters.stream().noneMatch(other -> other.getClusterId() == map.getClusterId())) {
      clusters.add(map);
    }
  }

  void recordServing(int nodeId, ClusterMap map) {
    servedMembers.add(new Member(nodeId, map.getClusterId()));
  }

  /** Returns the first map of each cluster that a node has stored. */
  List<ClusterMap> getClusters() {
    return clusters;
  }

  void checkClustersAreDisjoint() {
    for (ClusterMap map : clusters) {
      for (ClusterMap other : clusters.subList(0, clusters.indexOf(map))) {
        if (!Collections.disjoint(map.getNodesList(), other.getNodesList())) {
          throw new PromiseViolation(
              "founding",
              "clusters",
              map.getClusterId(),
              "and",
              other.getClusterId(),
              "share a node");
        }
      }
    }
  }

  /** A group whose replicas all start with {@code JOIN} never elects a leader. */
  void checkAllNodesAreFounders() {
    for (ClusterMap map : clusters) {
      for (NodeInfo node : map.getNodesList()) {
        Member member = new Member(node.getId(), map.getClusterId());
        if (!founders.contains(member)) {
          throw new PromiseViolation("progress", member, "has not founded its replicas");
        }
      }
    }
  }
}
