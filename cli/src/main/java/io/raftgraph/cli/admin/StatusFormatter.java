package io.raftgraph.cli.admin;

import io.raftgraph.cli.cluster.ClusterReadiness;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.RepairProgress;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.List;
import java.util.stream.Collectors;

/** Formats a cluster's status for a terminal, with its problems first. */
final class StatusFormatter {
  private static final String NODE_ROW = "%-5s %-12s %-24s %-12s %8s %8s %12s  %s%n";
  private static final String INDEX_ROW = "%-5s %-13s %-11s %-17s %s%n";
  private static final String SHARD_ROW = "%-9s %s%n";

  private StatusFormatter() {}

  static String formatStatus(StatusResponse status, boolean listAllShards) {
    StringBuilder text = new StringBuilder(status.getProblemsCount() == 0 ? "No problems.\n" : "");
    for (Problem problem : status.getProblemsList()) {
      text.append(
          "%s: %s%n  Remedy: %s%n"
              .formatted(problem.getSeverity(), problem.getDescription(), problem.getRemedy()));
    }
    text.append(
        "%n%d of %d nodes are reachable. %d of %d shards have a leader. The feature level is %d.%n%n"
            .formatted(
                status.getNodesList().stream().filter(NodeStatus::getReachable).count(),
                status.getNodesCount(),
                status.getShardsList().stream().filter(shard -> shard.getLeader() != 0).count(),
                status.getShardsCount(),
                status.getFeatureLevel()));
    text.append(
        NODE_ROW.formatted(
            "NODE", "RACK", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "LAG ENTRIES", "BOLT"));
    status.getNodesList().forEach(node -> text.append(formatNode(node, status)));

    String indexRows =
        status.getNodesList().stream()
            .filter(
                node ->
                    node.getTraversalIndex().getState() != TraversalIndexStatus.State.UNDECLARED)
            .map(
                node ->
                    formatIndex(node.getId(), node.getTraversalIndex(), status.getShardsCount()))
            .collect(Collectors.joining());
    if (!indexRows.isEmpty()) {
      text.append('\n')
          .append(INDEX_ROW.formatted("NODE", "INDEX", "SHARDS", "MEMORY MIB", "LAG MS"))
          .append(indexRows);
    }

    StringBuilder shardRows = new StringBuilder();
    for (ShardStatus shard : status.getShardsList()) {
      if (listAllShards || !ClusterReadiness.isComplete(shard)) {
        shardRows.append(SHARD_ROW.formatted(shard.getShard(), formatReplicas(shard)));
      }
    }
    if (listAllShards || !ClusterReadiness.isComplete(status.getMetadataGroup())) {
      shardRows.append(SHARD_ROW.formatted("metadata", formatReplicas(status.getMetadataGroup())));
    }
    if (!shardRows.isEmpty()) {
      text.append('\n').append(SHARD_ROW.formatted("SHARD", "REPLICAS")).append(shardRows);
    }
    return text.toString().stripTrailing();
  }

  private static String formatNode(NodeStatus node, StatusResponse status) {
    List<ReplicaStatus> replicas =
        status.getShardsList().stream()
            .flatMap(shard -> shard.getReplicasList().stream())
            .filter(replica -> replica.getNode() == node.getId())
            .toList();
    String reachableState = node.getDraining() ? "DRAINING" : "UP";
    return NODE_ROW.formatted(
        node.getId(),
        node.getRack(),
        node.getGrpcAddress(),
        node.getReachable() ? reachableState : "UNREACHABLE",
        replicas.size(),
        replicas.stream().filter(replica -> replica.getRole() == ReplicaStatus.Role.LEADER).count(),
        node.getReachable() ? replicas.stream().mapToLong(ReplicaStatus::getLagEntries).sum() : "-",
        node.getBoltAddress().isEmpty() ? "-" : node.getBoltAddress());
  }

  private static String formatIndex(int nodeId, TraversalIndexStatus index, int shardCount) {
    return INDEX_ROW.formatted(
        nodeId,
        index.getState(),
        index.getReadyShardCount() + " of " + shardCount,
        Math.ceilDiv(index.getMemoryBytes(), 1 << 20)
            + " of "
            + Math.ceilDiv(index.getMemoryLimitBytes(), 1 << 20),
        index.getLagMs());
  }

  private static String formatReplicas(ShardStatus shard) {
    return shard.getReplicasList().stream()
        .map(StatusFormatter::formatReplica)
        .collect(Collectors.joining(", "));
  }

  private static String formatReplica(ReplicaStatus replica) {
    String text = "node " + replica.getNode() + " " + replica.getRole();
    if (replica.getBackfilling() && !replica.hasRepair()) {
      text += " (backfill)";
    }
    if (replica.hasRepair()) {
      RepairProgress repair = replica.getRepair();
      return text
          + " (repair %d%% from nodes %s, %d s left)"
              .formatted(
                  100 * repair.getCopiedBytes() / Math.max(1, repair.getTotalBytes()),
                  repair.getSourcesList(),
                  Math.ceilDiv(repair.getRemainingMs(), 1000));
    }
    return replica.getLagEntries() == 0 ? text : text + " (lag " + replica.getLagEntries() + ")";
  }
}
