package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderBalancer;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.ChangeMembershipRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MembershipChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Installs this package and serves its endpoints. */
public final class MembershipService {
  public static final Setting<Duration> DEAD_NODE_TIMEOUT =
      Setting.ofDuration(
          "node.dead.timeout",
          "30m",
          "The silence, or suspension, after which a node's replicas are rebuilt on other nodes.");
  public static final List<Setting<?>> SETTINGS = List.of(DEAD_NODE_TIMEOUT);

  private static final long CHANGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long CONFIRMATION_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The part of {@link #CHANGE_TIMEOUT_NS} that the wait for a majority leaves to the change. */
  private static final long MIN_REMAINING_TIME_NS = TimeUnit.SECONDS.toNanos(2);

  private MembershipService() {}

  public static void install(
      EngineLoop loop, Replicas replicas, ControlPlane controlPlane, ClusterCapacity capacity) {
    MoveExecutor.install(loop, replicas);
    if (loop.getIndex() == loop.getNode().getControlLoop().getIndex()) {
      new MembershipController(loop, controlPlane.getAnnouncer(), capacity).start(replicas);
    }
    loop.getEndpoints()
        .register(
            MembershipChange.class,
            (change, context) ->
                submitChange(
                    loop,
                    controlPlane.getStore(loop),
                    change,
                    context,
                    loop.getNowNs() + CHANGE_TIMEOUT_NS));
    SafeToStopCheck.install(loop, replicas, controlPlane.getStatusService(loop), capacity);
  }

  private static void submitChange(
      EngineLoop loop,
      MetadataStore metadata,
      MembershipChange change,
      RequestContext context,
      long deadlineNs) {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        SystemKeys.LAST_MEMBERSHIP_CHANGE,
        deadlineNs,
        values -> {
          long version = values.isEmpty() ? 0 : values.firstEntry().getValue().version();
          if (context.isCancelled() || loop.hasRecentStall() || loop.getNowNs() >= deadlineNs) {
            context.fail(ErrorCode.UNAVAILABLE, "the request may have been abandoned; repeat it");
          } else if (!(change.hasAddNode() || change.hasRemoveNode())
              || metadata.allowsNodeSetChange(version)) {
            sendChange(loop, metadata, version, change, context, deadlineNs);
          } else if (deadlineNs - loop.getNowNs() > MIN_REMAINING_TIME_NS) {
            loop.schedule(
                CONFIRMATION_CHECK_INTERVAL_NS,
                () -> submitChange(loop, metadata, change, context, deadlineNs));
          } else {
            context.fail(
                ErrorCode.UNAVAILABLE,
                "a majority of the nodes has not confirmed the last membership change, and could miss the revocation of a token after another one; start or reconnect the missing nodes, or replace them under their ids");
          }
        },
        context::fail);
  }

  private static void sendChange(
      EngineLoop loop,
      MetadataStore metadata,
      long expectedVersion,
      MembershipChange change,
      RequestContext context,
      long deadlineNs) {
    ShardCall call =
        ShardCall.of(
            request ->
                request.writeMessage(
                    ChangeMembershipRequest.newBuilder()
                        .setExpectedVersion(expectedVersion)
                        .setChange(change)
                        .build()),
            reply -> {
              context.respond(reply.readMessage(ClusterMap.parser()));
              if (change.hasPreferLeader()) {
                LeaderBalancer.expediteTransfer(
                    loop, change.getPreferLeader().getShard(), change.getPreferLeader().getNode());
              }
            },
            error -> {
              if (error.getCode() == ErrorCode.CONDITION_FAILED) {
                submitChange(loop, metadata, change, context, deadlineNs);
              } else {
                context.fail(error);
              }
            });
    loop.getCalls()
        .callLeader(
            loop.getTopology().getMetadataShard(), MessageType.CHANGE_MEMBERSHIP, deadlineNs, call);
  }
}
