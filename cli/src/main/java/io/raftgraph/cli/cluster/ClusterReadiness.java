package io.raftgraph.cli.cluster;

import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ReplicaStatuses;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells whether nodes and shards serve requests. */
public final class ClusterReadiness {
  private ClusterReadiness() {}

  /** Returns whether {@code shard} has a leader, and all its other replicas follow it. */
  public static boolean isComplete(ShardStatus shard) {
    return shard.getLeader() != 0
        && shard.getReplicasList().stream().allMatch(ReplicaStatuses::isActiveVoter);
  }

  /** Returns whether the node at {@code address} reports every shard as complete. */
  public static boolean isClusterComplete(ClientBuilder client, String address) {
    return fetchStatus(client, address)
        .filter(
            status ->
                isComplete(status.getMetadataGroup())
                    && status.getShardsList().stream().allMatch(ClusterReadiness::isComplete))
        .isPresent();
  }

  /** Returns whether the node at {@code address} reports a leader for every group. */
  static boolean hasLeaders(ClientBuilder client, String address) {
    return fetchStatus(client, address)
        .filter(
            status ->
                status.getMetadataGroup().getLeader() != 0
                    && status.getShardsList().stream().allMatch(shard -> shard.getLeader() != 0))
        .isPresent();
  }

  /** Returns whether each group is led by its first node in {@code map}. */
  public static boolean hasPreferredLeaders(ClientBuilder client, String address, ClusterMap map) {
    return fetchStatus(client, address)
        .filter(
            status ->
                status.getMetadataGroup().getLeader() == map.getMetadataGroup().getNodes(0)
                    && status.getShardsList().stream()
                        .allMatch(
                            shard ->
                                shard.getLeader() == map.getShards(shard.getShard()).getNodes(0)))
        .isPresent();
  }

  private static Optional<StatusResponse> fetchStatus(ClientBuilder client, String address) {
    return tryCall(
        () ->
            client.callNode(
                address, ClusterServiceGrpc.getStatusMethod(), StatusRequest.getDefaultInstance()));
  }

  /** Needs no token, because an empty node may accept none. */
  static boolean isListening(ClientBuilder client, String address) {
    return tryCall(
            () ->
                client.callNode(
                    address, HealthGrpc.getCheckMethod(), HealthCheckRequest.getDefaultInstance()))
        .isPresent();
  }

  static boolean isEngineStarted(ClientBuilder client, String address) {
    return tryCall(
            () ->
                client.callNode(
                    address,
                    ClusterServiceGrpc.getGetRoutingMethod(),
                    RoutingRequest.getDefaultInstance()))
        .isPresent();
  }

  private static <T> Optional<T> tryCall(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (RaftGraphException e) {
      if (!Errors.isTransient(e.getCode())) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
