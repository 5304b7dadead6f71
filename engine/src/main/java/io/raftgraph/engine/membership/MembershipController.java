package io.raftgraph.engine.membership;

import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.metadata.VersionAnnouncer;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.ChangeMembershipRequest;
import io.raftgraph.engine.wire.proto.MoveCompletion;
import io.raftgraph.engine.wire.proto.RaiseLevelRequest;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * The only writer of the cluster map. Active on the control loop of the metadata leader; it keeps
 * no durable state of its own.
 */
final class MembershipController {
  private static final long PLAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RESPONSIVE_SILENCE_NS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A node without spare capacity receives a replica this often, so that every rebalancing ends.
   */
  private static final long BUSY_MOVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final EngineLoop loop;
  private final VersionAnnouncer announcer;
  private final DiskStallReports stallReports;
  private final ClusterCapacity capacity;
  private final long deadTimeoutNs;
  private long nextBusyMoveNs;

  MembershipController(EngineLoop loop, VersionAnnouncer announcer, ClusterCapacity capacity) {
    this.capacity = capacity;
    this.loop = loop;
    this.announcer = announcer;
    this.stallReports = new DiskStallReports(loop);
    this.deadTimeoutNs =
        Math.max(
            MAX_RESPONSIVE_SILENCE_NS,
            loop.getSettings().get(MembershipService.DEAD_NODE_TIMEOUT).toNanos());
  }

  void start(Replicas replicas) {
    replicas.registerCallHandler(MessageType.CHANGE_MEMBERSHIP, this::onChange);
    replicas.registerCallHandler(MessageType.RAISE_FEATURE_LEVEL, this::onRaiseLevel);
    loop.getMessenger()
        .register(
            MessageType.MOVE_COMPLETED,
            (_, _, _, body) -> completeMove(body.readMessage(MoveCompletion.parser())));
    loop.scheduleRepeating(PLAN_INTERVAL_NS, () -> editIfLeading(this::planMoves));
  }

  private void onChange(Replica replica, Caller caller, WireReader body) {
    ChangeMembershipRequest request = body.readMessage(ChangeMembershipRequest.parser());
    replica.awaitWritable(
        Waiter.of(
            () -> {
              SystemValue lastChange =
                  replica.getEvaluator().getSystemValue(SystemKeys.LAST_MEMBERSHIP_CHANGE);
              if (request.getExpectedVersion() != (lastChange == null ? 0 : lastChange.version())) {
                // The caller retries at once, and reads the other change only after its commit.
                replica.awaitCommit(
                    Waiter.of(
                        () ->
                            caller.fail(
                                ErrorCode.CONDITION_FAILED, "another membership change came first"),
                        caller::redirect));
                return;
              }
              try {
                ClusterMap map =
                    editMap(
                        replica,
                        editor -> MembershipChanges.applyChange(editor, request.getChange()));
                replica
                    .getEvaluator()
                    .setSystemValue(SystemKeys.LAST_MEMBERSHIP_CHANGE, new byte[0]);
                replica.awaitCommit(
                    Waiter.of(() -> caller.reply().writeMessage(map), caller::redirectAmbiguous));
              } catch (RaftGraphException e) {
                caller.fail(e.getDetail());
              }
            },
            caller::redirect));
  }

  private void onRaiseLevel(Replica replica, Caller caller, WireReader body) {
    RaiseLevelRequest request = body.readMessage(RaiseLevelRequest.parser());
    replica.awaitWritable(
        Waiter.of(
            () -> {
              try {
                editMap(
                    replica,
                    map ->
                        map.raiseFeatureLevel(request.getLevel(), request.getPromisedNodesList()));
                // A node that is added next must not appear in the first map with the level.
                replica.proposeOpenEntry();
                replica.awaitCommit(Waiter.of(caller::reply, caller::redirectAmbiguous));
              } catch (RaftGraphException e) {
                caller.fail(e.getDetail());
              }
            },
            caller::redirect));
  }

  private void completeMove(MoveCompletion completion) {
    int shard = completion.getShard();
    int removedNode = completion.getRemovedNode();
    editIfLeading(
        map -> {
          ShardPlacement placement = map.getPlacements().get(shard);
          if (placement.getVersion() != completion.getPlacementVersion()) {
            return;
          }
          if (removedNode == Topology.NO_NODE) {
            map.undoMove(shard);
          } else {
            map.setPlacement(
                shard,
                ShardPlacement.newBuilder()
                    .addAllNodes(
                        MapEditor.getTargetNodes(
                            placement.toBuilder().setLeavingNode(removedNode).build())));
            loop.getMeterRegistry().counter("raftgraph.replica.moves").increment();
            planMoves(map);
          }
        });
  }

  private void planMoves(MapEditor map) {
    if (map.getNodes().stream().noneMatch(node -> isAwaitingFirstReply(node.getId()))) {
      undoMovesToStalledDisks(map);
      new MovePlanner(
              map,
              nodeId ->
                  isResponsive(nodeId)
                      && stallReports.getStallDurationNs(nodeId) == 0
                      && !capacity.hasShortage(nodeId),
              nodeId ->
                  Math.max(announcer.getSilenceNs(nodeId), capacity.getSuspensionDurationNs(nodeId))
                      > deadTimeoutNs,
              createRebalancingLimit())
          .planMoves();
    }
  }

  /**
   * Under live traffic, a node receives one replica at a time, and only while it has spare
   * capacity. The JVM of a new node needs that capacity to compile. See journal/bad-days.md.
   */
  private IntUnaryOperator createRebalancingLimit() {
    long nowNs = loop.getNowNs();
    if (!loop.getNode().getLoad().hasLiveTraffic(nowNs)) {
      return _ -> MovePlanner.MAX_INCOMING_MOVES_PER_NODE;
    }
    if (nowNs >= nextBusyMoveNs) {
      nextBusyMoveNs = nowNs + BUSY_MOVE_INTERVAL_NS;
      return _ -> 1;
    }
    return nodeId -> loop.getNode().getPeerHealth().canTakeLoad(nodeId) ? 1 : 0;
  }

  /** Treats a stalled destination like a dead one. Its other replicas stay until it is drained. */
  private void undoMovesToStalledDisks(MapEditor map) {
    for (int shard = 0; shard < map.getPlacements().size(); shard++) {
      int joiningNode = map.getPlacements().get(shard).getJoiningNode();
      if (stallReports.getStallDurationNs(joiningNode) > deadTimeoutNs) {
        map.undoMove(shard);
      }
    }
  }

  private boolean isResponsive(int nodeId) {
    return announcer.getSilenceNs(nodeId) <= MAX_RESPONSIVE_SILENCE_NS
        && loop.getNode().getPeerHealth().getState(nodeId) != PeerHealth.State.DOWN;
  }

  /**
   * Returns whether {@code nodeId} is responsive only because this leader's probes have just begun.
   * A move to a stopped node would hold its shard until {@code node.dead.timeout}.
   */
  private boolean isAwaitingFirstReply(int nodeId) {
    return isResponsive(nodeId)
        && loop.getNode().getPeerHealth().getSilenceNs(nodeId, loop.getNowNs())
            > MAX_RESPONSIVE_SILENCE_NS;
  }

  private void editIfLeading(Consumer<MapEditor> edit) {
    Replica replica = announcer.getLeaderReplica();
    if (replica != null && replica.getRaft().canPropose()) {
      editMap(replica, edit);
    }
  }

  private ClusterMap editMap(Replica replica, Consumer<MapEditor> edit) {
    Evaluator evaluator = replica.getEvaluator();
    ClusterMap current =
        MetadataImage.decodeMap(
            evaluator.getSystemValue(SystemKeys.CLUSTER_MAP), loop.getTopology().getClusterMap());
    MapEditor editor =
        new MapEditor(MapEditor.advanceToEpoch(current, RecoveryPlans.getPlan(current).getEpoch()));
    edit.accept(editor);
    ClusterMap edited = editor.build();
    if (edited.getVersion() != current.getVersion()) {
      evaluator.setSystemValue(
          SystemKeys.CLUSTER_MAP, new WireWriter().writeMessage(edited).toByteArray());
    }
    return edited;
  }
}
