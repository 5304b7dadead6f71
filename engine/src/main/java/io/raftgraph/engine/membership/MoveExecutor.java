package io.raftgraph.engine.membership;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.MoveCompletion;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.MembershipResult;
import io.raftgraph.raft.RaftNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings the configuration of each shard that this loop leads in line with its placement: add a
 * learner, promote it once it holds the retained log, then remove the old voter.
 *
 * <p>The placement is first committed to the shard's own log. Otherwise a later leader with an
 * older cached map would undo the move.
 */
final class MoveExecutor implements EntryListener {
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final HistoryCheck historyCheck;

  private MoveExecutor(EngineLoop loop, Replicas replicas) {
    historyCheck =
        new HistoryCheck(
            loop,
            replicas,
            shard -> Optional.ofNullable(replicas.get(shard)).ifPresent(this::runStep));
  }

  static void install(EngineLoop loop, Replicas replicas) {
    MoveExecutor executor = new MoveExecutor(loop, replicas);
    replicas.addListener(executor);
    loop.scheduleRepeating(STEP_INTERVAL_NS, () -> replicas.getAll().forEach(executor::pollMove));
  }

  /** While both replicas of a move vote, the loss of their rack delays reads, so no step waits. */
  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    if (entry.type() == Entry.CONFIGURATION && replica.isLeader()) {
      replica.getLoop().runNextCycle(() -> runStep(replica));
    }
  }

  private void pollMove(Replica replica) {
    ShardPlacement placement = replica.getLoop().getTopology().getPlacement(replica.getShard());
    if (replica.isLeader() && placement.getJoiningNode() != placement.getLeavingNode()) {
      historyCheck.queryDestination(replica.getShard(), placement);
    }
    runStep(replica);
  }

  private void runStep(Replica replica) {
    EngineLoop loop = replica.getLoop();
    Topology topology = loop.getTopology();
    ShardPlacement placement = topology.getPlacement(replica.getShard());
    if (!replica.isWritable()) {
      return;
    }
    SystemValue storedPlacement = replica.getEvaluator().getSystemValue(SystemKeys.PLACEMENT);
    if (placement.getVersion() > readVersion(storedPlacement)) {
      replica
          .getEvaluator()
          .setSystemValue(
              SystemKeys.PLACEMENT,
              encodePlacement(placement, findSourceNode(placement, storedPlacement)));
    }
    if (hasDrainingLearner(replica, placement)) {
      reportMove(replica, placement, Topology.NO_NODE);
    } else if (!isSatisfied(replica.getRaft().configuration(), placement)
        && placement.getVersion()
            == readVersion(replica.getState().getSystemValue(SystemKeys.PLACEMENT))) {
      int replacedNode =
          findReplacedNode(
              replica.getRaft().configuration(),
              placement,
              findSourceNode(placement, storedPlacement));
      if (replacedNode != Topology.NO_NODE) {
        if (!replica.getRaft().committedConfiguration().isVoter(replacedNode)) {
          reportMove(replica, placement, replacedNode);
        }
      } else if (reconcileMembers(replica, placement)
          && placement.getJoiningNode() != Topology.NO_NODE) {
        reportMove(replica, placement, placement.getLeavingNode());
      }
    }
  }

  /**
   * Returns the node that the destination had replaced before {@code placement} undid its move, if
   * any. Such a move stands: only another one can remove the destination without losing a voter or
   * the retained log.
   *
   * @param sourceNode the source of the move, or {@link Topology#NO_NODE} to infer it from {@code
   *     configuration}
   */
  static int findReplacedNode(
      Configuration configuration, ShardPlacement placement, int sourceNode) {
    if (placement.getJoiningNode() != placement.getLeavingNode()
        || !configuration.isVoter(placement.getJoiningNode())) {
      return Topology.NO_NODE;
    }
    if (placement.getNodesList().contains(sourceNode)) {
      return configuration.isVoter(sourceNode) ? Topology.NO_NODE : sourceNode;
    }
    List<Integer> nonVoters =
        placement.getNodesList().stream().filter(nodeId -> !configuration.isVoter(nodeId)).toList();
    // A replaced node is first demoted. Several learners, or one during the exchange, are from a
    // rebuild.
    boolean isDemoted = nonVoters.size() == 1 && configuration.exchangedVoters().isEmpty();
    return nonVoters.stream()
        .filter(nodeId -> isDemoted || !configuration.isMember(nodeId))
        .findFirst()
        .orElse(Topology.NO_NODE);
  }

  /** Returns whether the destination was drained before it votes. Its copy may never end. */
  private static boolean hasDrainingLearner(Replica leader, ShardPlacement placement) {
    int joiningNode = placement.getJoiningNode();
    return joiningNode != placement.getLeavingNode()
        && !leader.getRaft().configuration().isVoter(joiningNode)
        && leader.getLoop().getTopology().isDraining(joiningNode);
  }

  private static void reportMove(Replica leader, ShardPlacement placement, int removedNode) {
    EngineLoop loop = leader.getLoop();
    int metadataShard = loop.getTopology().getMetadataShard();
    for (int nodeId : loop.getTopology().getReplicaNodes(metadataShard)) {
      loop.getMessenger()
          .sendToShard(nodeId, metadataShard, MessageType.MOVE_COMPLETED)
          .writeMessage(
              MoveCompletion.newBuilder()
                  .setShard(leader.getShard())
                  .setPlacementVersion(placement.getVersion())
                  .setRemovedNode(removedNode)
                  .build());
    }
  }

  private static boolean isSatisfied(Configuration configuration, ShardPlacement placement) {
    return placement.getJoiningNode() == Topology.NO_NODE
        && configuration.learners().isEmpty()
        && configuration.voters().size() == placement.getNodesCount()
        && configuration.voters().containsAll(placement.getNodesList());
  }

  /** Takes the next step, and returns whether the committed members satisfy {@code placement}. */
  private boolean reconcileMembers(Replica replica, ShardPlacement placement) {
    List<Integer> targetNodes = MapEditor.getTargetNodes(placement);
    RaftNode raft = replica.getRaft();
    // Waiters know the index of the open entry, so a configuration entry must not take it.
    replica.proposeOpenEntry();
    boolean hasAllVoters = true;
    for (int nodeId : targetNodes) {
      boolean isMember =
          raft.configuration().isMember(nodeId) || raft.addLearner(nodeId) == MembershipResult.DONE;
      if (nodeId != placement.getJoiningNode()) {
        hasAllVoters &= isMember && raft.promoteLearner(nodeId) == MembershipResult.DONE;
      }
    }

    boolean mayRemove;
    if (placement.getJoiningNode() == Topology.NO_NODE) {
      mayRemove = hasAllVoters;
    } else if (placement.getJoiningNode() == placement.getLeavingNode()) {
      // Undoing a move must not wait for the earlier member, which may be dead.
      mayRemove = true;
    } else {
      // A swap keeps the number of voters, so it need not wait for the other members, which may be
      // dead learners after a rebuild.
      boolean isSwap =
          raft.configuration().voters().stream()
              .allMatch(
                  nodeId -> targetNodes.contains(nodeId) || nodeId == placement.getLeavingNode());
      mayRemove = promoteDestination(replica, placement) && (hasAllVoters || isSwap);
    }
    return mayRemove
        && raft.committedConfiguration().members().stream()
            .allMatch(
                nodeId ->
                    targetNodes.contains(nodeId)
                        || raft.removeMember(nodeId) == MembershipResult.DONE);
  }

  /** Takes the next step, and returns whether the joining node votes and holds the retained log. */
  private boolean promoteDestination(Replica leader, ShardPlacement placement) {
    RaftNode raft = leader.getRaft();
    int leavingNode = placement.getLeavingNode();
    if (!historyCheck.isConfirmed(leader.getShard(), placement)) {
      // A rebuild may have made it a learner, and the move may take long.
      raft.promoteLearner(leavingNode);
      return false;
    }

    if (!raft.configuration().isVoter(placement.getJoiningNode())
        && raft.configuration().isVoter(leavingNode)) {
      if (leavingNode == leader.getLoop().getNodeId()
          && raft.transferLeadership(Configuration.NO_NODE)) {
        return false;
      }
      // With a dead voter and a new one, the majority would depend on the new one. But a single
      // remaining voter would acknowledge writes alone.
      if (raft.configuration().voters().size() > 2
          && leader.getLoop().getNode().getPeerHealth().getState(leavingNode)
              == PeerHealth.State.DOWN
          && raft.removeMember(leavingNode) != MembershipResult.NOT_READY) {
        return false;
      }
    }
    return raft.promoteLearner(placement.getJoiningNode(), leavingNode) == MembershipResult.DONE;
  }

  /**
   * Returns the source of the move in {@code placement}, or {@link Topology#NO_NODE}. An undo
   * overwrites the leaving node, so its source comes from {@code storedPlacement}.
   */
  private static int findSourceNode(
      ShardPlacement placement, @Nullable SystemValue storedPlacement) {
    if (placement.getJoiningNode() != placement.getLeavingNode()) {
      return placement.getLeavingNode();
    }
    if (storedPlacement == null) {
      return Topology.NO_NODE;
    }
    WireReader input = new WireReader(storedPlacement.bytes());
    input.readVarint();
    // Releases up to 0.2.0 stored only the version.
    return input.hasRemaining() && input.readVarint32() == placement.getJoiningNode()
        ? input.readVarint32()
        : Topology.NO_NODE;
  }

  static byte[] encodePlacement(ShardPlacement placement, int sourceNode) {
    return new WireWriter()
        .writeVarint(placement.getVersion())
        .writeVarint(placement.getJoiningNode())
        .writeVarint(sourceNode)
        .toByteArray();
  }

  private static long readVersion(@Nullable SystemValue value) {
    return value == null ? 0 : new WireReader(value.bytes()).readVarint();
  }
}
