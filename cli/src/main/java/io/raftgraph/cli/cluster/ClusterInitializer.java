package io.raftgraph.cli.cluster;

import io.grpc.MethodDescriptor;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Turns running nodes with empty data directories into a new cluster. */
public final class ClusterInitializer {
  private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(15);

  private ClusterInitializer() {}

  /**
   * Creates a cluster of the nodes at {@code addresses}. No node changes unless all of them are
   * reachable and empty. A node that misses the final step obtains the map from the others.
   */
  public static ClusterMap createCluster(
      ClientBuilder client, List<String> addresses, int shardCount, int replicaCount) {
    List<DescribeNodeResponse> nodes = describeNodes(client, addresses, replicaCount);
    ClusterMap placement =
        Placement.createMap(
            nodes.stream().map(DescribeNodeResponse::getNode).toList(),
            shardCount,
            replicaCount,
            new SecureRandom());
    return foundCluster(client, addresses, nodes, placement);
  }

  /** Describes the nodes at {@code addresses}, and checks that they can form a cluster. */
  public static List<DescribeNodeResponse> describeNodes(
      ClientBuilder client, List<String> addresses, int replicaCount) {
    List<DescribeNodeResponse> nodes =
        callNodes(addresses, address -> describeNode(client, address));
    List<String> clusterNames =
        nodes.stream().map(DescribeNodeResponse::getClusterName).distinct().toList();
    if (clusterNames.size() > 1) {
      throw new CommandException(
          "the nodes must have the same cluster.name, but have " + clusterNames);
    }
    requireNodeCount(nodes.size(), replicaCount);
    return nodes;
  }

  public static void requireNodeCount(int nodeCount, int replicaCount) {
    if (replicaCount > nodeCount) {
      throw new CommandException(
          "--replicas is %d, but --address lists only %d of the new cluster's nodes; list all of them, or lower --replicas"
              .formatted(replicaCount, nodeCount));
    }
  }

  /**
   * Makes {@code nodes}, which are at {@code addresses}, the cluster that {@code placement}
   * describes.
   */
  public static ClusterMap foundCluster(
      ClientBuilder client,
      List<String> addresses,
      List<DescribeNodeResponse> nodes,
      ClusterMap placement) {
    List<PrepareInitResponse> preparations =
        callNodes(
            addresses,
            address ->
                callNode(
                    client,
                    address,
                    NodeServiceGrpc.getPrepareInitMethod(),
                    PrepareInitRequest.newBuilder()
                        .setRestoredClusterId(
                            placement.getRestoreEpoch() == 0 ? 0 : placement.getClusterId())
                        .addAllNodes(nodes.stream().map(node -> node.getNode().getId()).toList())
                        .addAllPeerAddresses(
                            nodes.stream().map(node -> node.getNode().getPeerAddress()).toList())
                        .build()));
    ClusterMap map =
        placement.toBuilder()
            .setFeatureLevel(
                nodes.stream()
                    .mapToInt(DescribeNodeResponse::getMaxFeatureLevel)
                    .min()
                    .orElseThrow())
            .addAllInitNonces(preparations.stream().map(PrepareInitResponse::getNonce).toList())
            .build();
    Function<String, InitResponse> sendInit =
        address -> {
          long nonce = preparations.get(addresses.indexOf(address)).getNonce();
          return callNode(
              client,
              address,
              NodeServiceGrpc.getInitMethod(),
              InitRequest.newBuilder().setNonce(nonce).setClusterMap(map).build());
        };

    // A node accepts one map only, so the lowest node id decides between concurrent commands.
    DescribeNodeResponse firstNode =
        Collections.min(nodes, Comparator.comparingInt(node -> node.getNode().getId()));
    List<String> otherAddresses = new ArrayList<>(addresses);
    callNodes(List.of(otherAddresses.remove(nodes.indexOf(firstNode))), sendInit);
    callNodes(otherAddresses, sendInit);
    return map;
  }

  /**
   * Waits until each shard of a new cluster has a leader and, unless a node was left out, all its
   * replicas.
   */
  public static void awaitCluster(
      ClientOptions connection, ClusterMap map, PrintWriter errorOutput) {
    Duration timeout = map.getRestoreEpoch() == 0 ? READINESS_TIMEOUT : REPLAY_TIMEOUT;
    long rackCount = map.getNodesList().stream().map(NodeInfo::getRack).distinct().count();
    if (rackCount < map.getReplicaCount()) {
      errorOutput.printf(
          "warning: %d replicas share %d racks, so the loss of one rack can stop a shard%n",
          map.getReplicaCount(), rackCount);
    }
    ClientBuilder client = connection.createBuilder();
    String address = connection.getAddresses().getFirst();
    boolean hasAbsentNodes = map.getNodesCount() > connection.getAddresses().size();
    if (!Polling.waitUntil(
        timeout,
        () ->
            hasAbsentNodes
                ? ClusterReadiness.hasLeaders(client, address)
                : ClusterReadiness.isClusterComplete(client, address))) {
      throw new CommandException(
          "the cluster was created, but after %d s some shards lack a leader or a replica; check that the nodes reach each other's peer.advertised_address, and run 'raftgraph status'"
              .formatted(timeout.toSeconds()));
    }
    // A node that started late takes over its shards, each of which then briefly lacks a leader.
    // A restored cluster is needed at once, and its clients retry.
    if (map.getRestoreEpoch() == 0) {
      Polling.waitUntil(
          TRANSFER_TIMEOUT, () -> ClusterReadiness.hasPreferredLeaders(client, address, map));
    }
  }

  /** Returns the identity of the node at {@code address}, which need not be in a cluster. */
  public static DescribeNodeResponse describeNode(ClientBuilder client, String address) {
    return callNode(
        client,
        address,
        NodeServiceGrpc.getDescribeNodeMethod(),
        DescribeNodeRequest.getDefaultInstance());
  }

  /** Adds {@code address} to an error that lacks it, because a command calls many nodes. */
  private static <Q, R> R callNode(
      ClientBuilder client, String address, MethodDescriptor<Q, R> method, Q request) {
    try {
      return client.callNode(address, method, request);
    } catch (RaftGraphException e) {
      String message = e.getDetail().getMessage();
      throw message.contains(address)
          ? e
          : new RaftGraphException(
              e.getDetail().toBuilder().setMessage(address + ": " + message).build());
    }
  }

  /** Runs {@code call} for all {@code addresses} concurrently. */
  private static <T> List<T> callNodes(List<String> addresses, Function<String, T> call) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<T>> results =
          addresses.stream()
              .map(address -> CompletableFuture.supplyAsync(() -> call.apply(address), executor))
              .toList();
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
