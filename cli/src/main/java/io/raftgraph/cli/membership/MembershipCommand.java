package io.raftgraph.cli.membership;

import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.cluster.Polling;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.MembershipServiceGrpc;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.server.config.HostPort;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A command that saves a change of the cluster map and waits for its effect. Interrupting it does
 * not stop the moves.
 */
abstract class MembershipCommand implements Runnable {
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "How long to wait for the effect of the change, which continues afterwards. Default: 1h.")
  Duration waitTimeout = Duration.ofHours(1);

  /** Makes the change and returns a sentence that reports it. */
  abstract String changeCluster(RaftGraphClient client);

  @Override
  public final void run() {
    try (RaftGraphClient client = connection.connect()) {
      String report = changeCluster(client);
      output.printMessage(fetchMap(client), () -> report);
    }
  }

  static ClusterMap submitChange(RaftGraphClient client, MembershipChange.Builder change) {
    return client.call(MembershipServiceGrpc.getChangeMembershipMethod(), change.build());
  }

  /** Returns the node at {@code address}, which must be empty or already in this cluster. */
  final NodeInfo describeNode(HostPort address) {
    DescribeNodeResponse candidate =
        ClusterInitializer.describeNode(connection.createBuilder(), address.toString());
    DescribeNodeResponse member;
    int featureLevel;
    try (RaftGraphClient client = connection.connect()) {
      member =
          client.call(
              NodeServiceGrpc.getDescribeNodeMethod().toBuilder().setSafe(true).build(),
              DescribeNodeRequest.getDefaultInstance());
      featureLevel = fetchMap(client).getFeatureLevel();
    }
    if (candidate.getClusterId() != 0 && candidate.getClusterId() != member.getClusterId()) {
      throw new CommandException(
          "the node at "
              + address
              + " belongs to another cluster; a new node needs an empty data directory");
    }
    if (candidate.getMaxFeatureLevel() < featureLevel) {
      throw new CommandException(
          "the node at %s supports feature levels up to %d, but this cluster has level %d; upgrade the node first"
              .formatted(address, candidate.getMaxFeatureLevel(), featureLevel));
    }
    if (!candidate.getClusterName().equals(member.getClusterName())) {
      throw new CommandException(
          "the node at %s has the cluster.name '%s', but this cluster has '%s'"
              .formatted(address, candidate.getClusterName(), member.getClusterName()));
    }
    return candidate.getNode();
  }

  /** Rebalances the reachable nodes, and waits for {@code requiredNodes} to be among them. */
  final void rebalance(RaftGraphClient client, List<Integer> requiredNodes) {
    waitForMap(
        client,
        submitChange(
            client,
            MembershipChange.newBuilder()
                .setRebalance(MembershipChange.Rebalance.getDefaultInstance())),
        map ->
            !map.getRebalancing()
                || (map.getAwaitedNodesCount() > 0
                    && Collections.disjoint(map.getAwaitedNodesList(), requiredNodes)));
    List<Integer> awaitedNodes = fetchMap(client).getAwaitedNodesList();
    if (!awaitedNodes.isEmpty()) {
      output
          .getErrorWriter()
          .println(
              "warning: the nodes "
                  + awaitedNodes
                  + " are unreachable; rebalancing resumes when they return");
    }
  }

  final void drainNode(RaftGraphClient client, int nodeId) {
    waitForMap(
        client,
        submitChange(client, MembershipChange.newBuilder().setDrainNode(nodeId)),
        map -> !Placement.holdsReplica(map, nodeId));
  }

  final void removeNode(RaftGraphClient client, int nodeId) {
    drainNode(client, nodeId);
    submitChange(client, MembershipChange.newBuilder().setRemoveNode(nodeId));
  }

  /** Polls {@code condition}. A node that fails meanwhile only delays the answer. */
  final void waitUntil(BooleanSupplier condition) {
    boolean isReached =
        Polling.waitUntil(
            waitTimeout,
            () -> {
              try {
                return condition.getAsBoolean();
              } catch (RaftGraphException e) {
                if (Errors.isTransient(e.getCode()) || e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                  return false;
                }
                throw e;
              }
            });
    if (!isReached) {
      throw new CommandException(
          "the change is saved but not complete after --wait; follow it with 'raftgraph status', or repeat this command");
    }
  }

  private void waitForMap(
      RaftGraphClient client, ClusterMap changedMap, Predicate<ClusterMap> isComplete) {
    output.getErrorWriter().println("Waiting for replicas to move.");
    waitUntil(
        () -> {
          ClusterMap map = fetchMap(client);
          return map.getVersion() >= changedMap.getVersion() && isComplete.test(map);
        });
  }

  static ClusterMap fetchMap(RaftGraphClient client) {
    return client
        .call(ClusterServiceGrpc.getGetRoutingMethod(), RoutingRequest.getDefaultInstance())
        .getClusterMap();
  }
}
