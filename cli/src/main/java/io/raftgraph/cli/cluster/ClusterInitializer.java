package io.raftgraph.cli.cluster;

import io.grpc.MethodDescriptor;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import java.security.SecureRandom;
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
  private ClusterInitializer() {}

  /**
   * Creates a cluster of the nodes at {@code addresses}. No node changes unless all of them are
   * reachable and empty. A node that misses the final step obtains the map from the others.
   */
  public static ClusterMap createCluster(
      ClientBuilder client, List<String> addresses, int shardCount, int replicaCount) {
    List<DescribeNodeResponse> nodes =
        callNodes(addresses, address -> describeNode(client, address));
    List<String> clusterNames =
        nodes.stream().map(DescribeNodeResponse::getClusterName).distinct().toList();
    if (clusterNames.size() > 1) {
      throw new CommandException(
          "the nodes must have the same cluster.name, but have " + clusterNames);
    }
    if (replicaCount > nodes.size()) {
      throw new CommandException(
          "--replicas is %d, but --address lists only %d of the new cluster's nodes; list all of them, or lower --replicas"
              .formatted(replicaCount, nodes.size()));
    }
    ClusterMap placement =
        Placement.createMap(
            nodes.stream().map(DescribeNodeResponse::getNode).toList(),
            shardCount,
            replicaCount,
            new SecureRandom());
    List<PrepareInitResponse> preparations =
        callNodes(
            addresses,
            address ->
                callNode(
                    client,
                    address,
                    NodeServiceGrpc.getPrepareInitMethod(),
                    PrepareInitRequest.newBuilder()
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
