package io.raftgraph.engine.metadata;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.NodeStatusReply;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Answers routing and status requests. A status request asks every node, and each node asks its
 * loops.
 */
public final class StatusService {
  private static final long NODE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_LAG_MS = 5000;

  private final EngineLoop loop;
  private final Topology topology;
  private final ClusterClock clock;
  private final NodeReplicas replicas;
  private final Predicate<Replica> needsBackfill;

  StatusService(
      EngineLoop loop,
      ClusterClock clock,
      NodeReplicas replicas,
      Predicate<Replica> needsBackfill) {
    this.needsBackfill = needsBackfill;
    this.replicas = replicas;
    this.loop = loop;
    this.topology = loop.getTopology();
    this.clock = clock;
    loop.getEndpoints()
        .register(RoutingRequest.class, (_, context) -> context.respond(getRouting()));
    loop.getEndpoints()
        .register(StatusRequest.class, (_, context) -> collectStatus(context::respond));
    loop.getCalls()
        .register(
            MessageType.GET_NODE_STATUS,
            (caller, _) -> describeReplicas(0, new ArrayList<>(), caller));
  }

  public void collectStatus(Consumer<StatusResponse> onStatus) {
    List<NodeInfo> nodes = topology.getClusterMap().getNodesList();
    Map<Integer, NodeStatus> nodeStatuses = new TreeMap<>();
    List<ReplicaStatus> replicas = new ArrayList<>();
    for (NodeInfo node : nodes) {
      Consumer<NodeStatus> onAnswer =
          status -> {
            nodeStatuses.put(
                node.getId(),
                status.toBuilder()
                    .setId(node.getId())
                    .setRack(node.getRack())
                    .setGrpcAddress(node.getGrpcAddress())
                    .setDraining(node.getDraining())
                    .build());
            if (nodeStatuses.size() == nodes.size()) {
              onStatus.accept(assembleStatus(nodeStatuses.values(), replicas));
            }
          };
      loop.getCalls()
          .callNode(
              node.getId(),
              topology.getMetadataShard(),
              MessageType.GET_NODE_STATUS,
              loop.getNowNs() + NODE_TIMEOUT_NS,
              ShardCall.of(
                  _ -> {},
                  body -> {
                    NodeStatusReply reply = body.readMessage(NodeStatusReply.parser());
                    replicas.addAll(reply.getReplicasList());
                    onAnswer.accept(reply.getNode());
                  },
                  _ -> onAnswer.accept(NodeStatus.getDefaultInstance())));
    }
  }

  private RoutingResponse getRouting() {

    RoutingResponse.Builder routing =
        RoutingResponse.newBuilder()
            .setClusterMap(topology.getClusterMap())
            .setRoutingVersion(topology.getRoutingVersion())
            .setClusterTimeMs(clock.getSynchronizedTimeMs())
            .setIsolated(!reachesMajority(loop, topology.getMetadataShard()));
    IndexNodes indexNodes = loop.getNode().getIndexNodes();
    routing.addAllReadyIndexNodes(indexNodes.listReadyNodes());
    Optional.ofNullable(indexNodes.getDeclaration()).ifPresent(routing::setTraversalIndex);
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      routing.addLeaders(topology.getLeader(shard));
    }
    return routing.build();
  }

  /** Returns whether the node of {@code loop} reaches a majority of the voters of {@code shard}. */
  public static boolean reachesMajority(EngineLoop loop, int shard) {
    List<Integer> voters = loop.getTopology().getPlacement(shard).getNodesList();
    PeerHealth health = loop.getNode().getPeerHealth();
    long downCount =
        voters.stream().filter(nodeId -> health.getState(nodeId) == PeerHealth.State.DOWN).count();
    return 2 * downCount < voters.size();
  }

  private StatusResponse assembleStatus(
      Collection<NodeStatus> nodes, List<ReplicaStatus> replicas) {
    Map<Integer, List<ReplicaStatus>> replicasByShard =
        replicas.stream().collect(Collectors.groupingBy(ReplicaStatus::getShard));
    StatusResponse.Builder status =
        StatusResponse.newBuilder().addAllNodes(nodes).setFeatureLevel(topology.getFeatureLevel());
    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {
      ShardStatus shardStatus =
          assembleShardStatus(shard, replicasByShard.getOrDefault(shard, List.of()));
      if (shard == topology.getMetadataShard()) {
        status.setMetadataGroup(shardStatus);
      } else {
        status.addShards(shardStatus);
      }
    }
    return status.addAllProblems(Problems.findProblems(status.build(), topology)).build();
  }

  private ShardStatus assembleShardStatus(int shard, List<ReplicaStatus> reported) {
    ShardStatus.Builder status = ShardStatus.newBuilder().setShard(shard);
    reported.stream()
        .filter(replica -> replica.getRole() == ReplicaStatus.Role.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::getTerm))
        .ifPresent(leader -> status.setLeader(leader.getNode()));
    long highestIndex = reported.stream().mapToLong(ReplicaStatus::getAppliedIndex).max().orElse(0);
    for (int nodeId : topology.getReplicaNodes(shard)) {
      ReplicaStatus.Builder replica =
          reported.stream()
              .filter(candidate -> candidate.getNode() == nodeId)
              .findFirst()
              .orElse(ReplicaStatus.getDefaultInstance())
              .toBuilder()
              .setShard(shard)
              .setNode(nodeId);
      status.addReplicas(replica.setLagEntries(highestIndex - replica.getAppliedIndex()));
    }
    return status.build();
  }

  /**
   * Visits the loops from {@code loopIndex} on, one after another, and then answers on this loop.
   */
  private void describeReplicas(int loopIndex, List<ReplicaStatus> statuses, Caller caller) {
    List<EngineLoop> loops = loop.getNode().getLoops();
    if (loopIndex == loops.size()) {
      loop.execute(
          () ->
              caller
                  .reply()
                  .writeMessage(
                      NodeStatusReply.newBuilder()
                          .setNode(describeNode())
                          .addAllReplicas(statuses)
                          .build()));
      return;
    }
    EngineLoop visited = loops.get(loopIndex);
    visited.execute(
        () -> {
          replicas.get(visited).getAll().forEach(replica -> statuses.add(describeReplica(replica)));
          describeReplicas(loopIndex + 1, statuses, caller);
        });
  }

  private NodeStatus describeNode() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    Optional.ofNullable(loop.getNode().getIndexNodes().getOwnStatus())
        .ifPresent(status::setTraversalIndex);
    return status
        .setReachable(true)
        .setBoltAddress(loop.getNode().getBoltAddress())
        .setBootId(replicas.getStorage().getWal().getWitnessGeneration())
        .setFeatureLevel(topology.getFeatureLevel())
        .setMaxFeatureLevel(loop.getNode().getConfig().featureRange().max())
        .setClockErrorMs(clock.getWallClockErrorMs())
        .putAllCounters(StatusCounters.readCounters(loop.getMeterRegistry()))
        .addAllColdPeers(selectNodes(loop.getNode().getPeerHealth()::isTooCold))
        .addAllRelayedPeers(selectNodes(this::isRelayed))
        .addAllProblems(loop.getNode().listProblems())
        .build();
  }

  private List<Integer> selectNodes(Predicate<Integer> filter) {
    return topology.getClusterMap().getNodesList().stream()
        .map(NodeInfo::getId)
        .filter(filter)
        .toList();
  }

  private boolean isRelayed(int nodeId) {
    return loop.getNode().getRoutes().getRelay(nodeId) != Topology.NO_NODE
        && loop.getNode().getPeerHealth().getState(nodeId) != PeerHealth.State.DOWN;
  }

  private ReplicaStatus describeReplica(Replica replica) {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShard(replica.getShard())
            .setNode(replica.getLoop().getNodeId())
            .setRole(ReplicaStatus.Role.valueOf(replica.getRaft().role().name()))
            .setTerm(replica.getTerm())
            .setAppliedIndex(replica.getAppliedIndex())
            .setSequence(replica.getState().getNextSequence() - 1)
            .setBackfilling(
                needsBackfill.test(replica) || !replica.getLog().getCorruptRanges().isEmpty())
            .setRebuilding(replica.getRaft().isRebuilding() && !replica.getRaft().isRecovering())
            .setOnlyVoter(replica.getRaft().isOnlyVoter())
            .setConfirmable(replica.getRaft().isConfirmable())
            .setLagging(!replica.isLeader() && !replica.isCaughtUp(MAX_LAG_MS))
            .setFeatureLevel(replica.getState().getFeatureLevel())
            .setSnapshotIndex(replica.getAppliedState().getSnapshotId().index());
    Optional.ofNullable(replica.getRepairProgress()).ifPresent(status::setRepair);
    return status.build();
  }
}
