package io.raftgraph.bulk.archive.restore;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.NodeInfo;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The decisions that precede the promotion of a standby. */
public final class Promotions {
  private Promotions() {}

  /**
   * Throws if the archived cluster has served after {@code startTimeMs}, and has changed its graph
   * between the two points.
   */
  public static void requireStoppedPrimary(
      RestorePoint earlier, RestorePoint later, long startTimeMs) {
    if (later.timeMs() > startTimeMs && !listSequences(later).equals(listSequences(earlier))) {
      throw new BulkException(
          "the archived cluster still changed its graph at %s, so two clusters would accept writes; stop it, or cut its clients off and stop its 'raftgraph backup'"
              .formatted(Instant.ofEpochMilli(later.timeMs())));
    }
  }

  private static List<Long> listSequences(RestorePoint point) {
    return point.ends().stream().map(LogPoint::getNextSequence).toList();
  }

  /**
   * Returns the nodes of the promoted cluster. The absent ones of {@code standbyNodes} stay members
   * if the replicas need their nodes or racks, and each group has a majority without them.
   */
  public static List<NodeInfo> selectNodes(
      List<NodeInfo> presentNodes, List<NodeInfo> standbyNodes, int shardCount, int replicaCount) {
    Set<Integer> presentIds =
        presentNodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
    List<NodeInfo> allNodes =
        Stream.concat(
                presentNodes.stream(),
                standbyNodes.stream().filter(node -> !presentIds.contains(node.getId())))
            .toList();
    boolean needsAbsentNodes =
        presentNodes.size() < replicaCount
            || countRacks(presentNodes) < Math.min(replicaCount, countRacks(allNodes));
    if (!needsAbsentNodes || allNodes.size() < replicaCount) {
      return presentNodes;
    }
    ClusterMap map =
        Restorer.createMap(allNodes, shardCount, replicaCount, new SplittableRandom(0));
    boolean hasMajorities =
        Stream.concat(Stream.of(map.getMetadataGroup()), map.getShardsList().stream())
            .allMatch(
                group ->
                    2 * group.getNodesList().stream().filter(presentIds::contains).count()
                        > group.getNodesCount());
    return hasMajorities ? allNodes : presentNodes;
  }

  private static long countRacks(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getRack).distinct().count();
  }
}
