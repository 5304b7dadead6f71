package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderBalancer;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.ReplicaStatuses;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.protocol.v1.ShardStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Installs this package and serves its endpoints. */
public final class MembershipService {
  public static final Setting<Duration> DEAD_NODE_TIMEOUT =
      Setting.ofDuration(
          "node.dead.timeout",
          "30m",
          "The silence after which a node's replicas are rebuilt on other nodes.");
  public static final List<Setting<?>> SETTINGS = List.of(DEAD_NODE_TIMEOUT);

  private static final long CHANGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Replicas report at slightly different instants, so a caught-up one shows some lag under load.
   */
  private static final long MAX_CAUGHT_UP_LAG_ENTRIES = 256;

  private MembershipService() {}

  public static void install(EngineLoop loop, Replicas replicas, ControlPlane controlPlane) {
    MoveExecutor.install(loop, replicas);
    if (loop.getIndex() == loop.getNode().getControlLoop().getIndex()) {
      new MembershipController(loop, controlPlane.getAnnouncer()).start(replicas);
    }
    loop.getEndpoints()
        .register(MembershipChange.class, (change, context) -> submitChange(loop, change, context));
    loop.getEndpoints()
        .register(
            SafeToStopRequest.class,
            (request, context) -> {
              request
                  .getNodesList()
                  .forEach(new MapEditor(loop.getTopology().getClusterMap())::getNode);
              controlPlane
                  .getStatusService(loop)
                  .collectStatus(
                      status ->
                          context.respond(
                              checkSafeToStop(status, Set.copyOf(request.getNodesList()))));
            });
  }

  private static void submitChange(
      EngineLoop loop, MembershipChange change, RequestContext context) {
    ShardCall call =
        ShardCall.of(
            request -> request.writeMessage(change),
            reply -> {
              context.respond(reply.readMessage(ClusterMap.parser()));
              if (change.hasPreferLeader()) {
                LeaderBalancer.expediteTransfer(
                    loop, change.getPreferLeader().getShard(), change.getPreferLeader().getNode());
              }
            },
            context::fail);
    loop.getCalls()
        .callLeader(
            loop.getTopology().getMetadataShard(),
            MembershipController.CHANGE,
            loop.getNowNs() + CHANGE_TIMEOUT_NS,
            call);
  }

  private static SafeToStopResponse checkSafeToStop(
      StatusResponse status, Set<Integer> stoppedNodes) {
    List<Integer> shardsAtRisk =
        Stream.concat(status.getShardsList().stream(), Stream.of(status.getMetadataGroup()))
            .filter(
                shard ->
                    shard.getReplicasList().stream()
                            .filter(
                                replica ->
                                    isCaughtUpVoter(replica)
                                        && !stoppedNodes.contains(replica.getNode()))
                            .count()
                        <= shard.getReplicasCount() / 2)
            .map(ShardStatus::getShard)
            .toList();
    List<Integer> coldNodes =
        status.getNodesList().stream()
            .flatMap(node -> node.getColdPeersList().stream())
            .filter(nodeId -> !stoppedNodes.contains(nodeId))
            .distinct()
            .sorted()
            .toList();
    return SafeToStopResponse.newBuilder()
        .setSafe(shardsAtRisk.isEmpty() && coldNodes.isEmpty())
        .addAllColdNodes(coldNodes)
        .addAllShardsAtRisk(shardsAtRisk)
        .build();
  }

  private static boolean isCaughtUpVoter(ReplicaStatus replica) {
    return ReplicaStatuses.isActiveVoter(replica)
        && replica.getLagEntries() <= MAX_CAUGHT_UP_LAG_ENTRIES;
  }
}
