package io.raftgraph.bulk.archive.backup;

import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the replica that the archiver reads each group from: a follower if it can. Thread-safe.
 */
final class ClusterSources {
  private static final int MAX_CONCURRENT_CALLS = 32;

  private final NodeCaller caller;
  private final TaskRunner tasks;
  private final List<String> seedAddresses;

  /** By shard: the number of replicas that have been passed over. */
  private final Map<Integer, Integer> rotationsByShard = new ConcurrentHashMap<>();

  private volatile ClusterMap map = ClusterMap.getDefaultInstance();

  /** The answers from which {@link #map} was chosen. */
  private volatile Map<String, ClusterMap> mapsByAddress = Map.of();

  /** The nodes that did not answer then, or ran another recovery plan. */
  private volatile Set<String> unusableAddresses = Set.of();

  ClusterSources(NodeCaller caller, TaskRunner tasks, List<String> seedAddresses) {
    this.caller = caller;
    this.tasks = tasks;
    this.seedAddresses = seedAddresses;
  }

  ClusterMap getMap() {
    return map;
  }

  /**
   * Adopts the newest map of the known nodes, or throws if none of the cluster answers. It prefers
   * the maps that have the recovery plan {@code planId}.
   */
  void refreshMap(long planId) {
    List<String> addresses =
        Stream.concat(
                seedAddresses.stream(), map.getNodesList().stream().map(NodeInfo::getGrpcAddress))
            .distinct()
            .toList();
    AtomicReference<RaftGraphException> failure =
        new AtomicReference<>(
            new RaftGraphException(ErrorCode.UNAVAILABLE, "no node of the cluster answers"));
    Map<String, ClusterMap> answers = new ConcurrentSkipListMap<>();
    tasks.runForEach(
        addresses,
        MAX_CONCURRENT_CALLS,
        address ->
            fetchMap(address, failure)
                .filter(
                    other -> map.getNodesCount() == 0 || other.getClusterId() == map.getClusterId())
                .ifPresent(other -> answers.put(address, other)));
    map =
        addresses.stream()
            .flatMap(address -> Stream.ofNullable(answers.get(address)))
            .max(
                Comparator.comparing((ClusterMap other) -> hasPlan(other, planId))
                    .thenComparingInt(ClusterMap::getRecoveryPlansCount)
                    .thenComparingLong(ClusterMap::getVersion))
            .orElseThrow(() -> requireNonNull(failure.get()));
    mapsByAddress = answers;
    unusableAddresses =
        addresses.stream()
            .filter(
                address ->
                    !answers.containsKey(address)
                        || RecoveryPlans.getPlanId(answers.get(address))
                            != RecoveryPlans.getPlanId(map))
            .collect(Collectors.toUnmodifiableSet());
  }

  boolean hasUnusableNodes() {
    return !unusableAddresses.isEmpty();
  }

  /**
   * Returns whether each member of the plan of {@code chain} has left the cluster or runs without
   * that plan. While one is only unreachable, the nodes that answer may be those that it replaced.
   */
  boolean isPlanAbandoned(Chain chain) {
    Map<String, ClusterMap> answers = mapsByAddress;
    return answers.values().stream().noneMatch(other -> hasPlan(other, chain.getPlanId()))
        && map.getNodesList().stream()
            .filter(node -> chain.getPlanMembersList().contains(node.getId()))
            .allMatch(node -> answers.containsKey(node.getGrpcAddress()));
  }

  private static boolean hasPlan(ClusterMap map, long planId) {
    return RecoveryPlans.listPlanIds(map).contains(planId);
  }

  private Optional<ClusterMap> fetchMap(
      String address, AtomicReference<RaftGraphException> failure) {
    try {
      return Optional.of(
          caller
              .callNode(
                  address,
                  ClusterServiceGrpc.getGetRoutingMethod(),
                  RoutingRequest.getDefaultInstance())
              .getClusterMap());
    } catch (RaftGraphException e) {
      failure.set(e);
      return Optional.empty();
    }
  }

  ArchiveSource createSource(Chain chain, int shard) {
    return ArchiveSource.newBuilder()
        .setClusterId(map.getClusterId())
        .setPlanId(chain.getPlanId())
        .setShard(shard)
        .build();
  }

  /**
   * Returns the addresses of the replicas of {@code shard}, with the chosen one first. It omits the
   * unusable nodes unless all are, because each call to one may take a timeout.
   */
  List<String> listAddresses(int shard) {
    ClusterMap current = map;
    ShardPlacement placement =
        shard == current.getShardsCount() ? current.getMetadataGroup() : current.getShards(shard);
    List<String> addresses =
        placement.getNodesList().stream()
            .flatMap(id -> current.getNodesList().stream().filter(node -> node.getId() == id))
            .map(NodeInfo::getGrpcAddress)
            .collect(Collectors.toCollection(ArrayList::new));
    // The first node is the preferred leader, and the second its successor.
    Collections.reverse(addresses);
    Set<String> unusable = unusableAddresses;
    if (!unusable.containsAll(addresses)) {
      addresses.removeAll(unusable);
    }
    Collections.rotate(addresses, -rotationsByShard.getOrDefault(shard, 0));
    return addresses;
  }

  void chooseNextReplica(int shard) {
    rotationsByShard.merge(shard, 1, Integer::sum);
  }

  <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
    return caller.callNode(address, method, request);
  }
}
