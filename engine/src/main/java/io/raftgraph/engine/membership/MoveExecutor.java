package io.raftgraph.engine.membership;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.MembershipResult;
import io.raftgraph.raft.RaftNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings the configuration of each shard that this loop leads in line with its placement: add a
 * learner, promote it, then remove the old voter.
 *
 * <p>The placement is first committed to the shard's own log. Otherwise a later leader with an
 * older cached map would undo the move.
 */
final class MoveExecutor {
  private static final String PLACEMENT_KEY = "placement";
  private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final HistoryCheck historyCheck;

  private MoveExecutor(HistoryCheck historyCheck) {
    this.historyCheck = historyCheck;
  }

  static void install(EngineLoop loop, Replicas replicas) {
    MoveExecutor executor = new MoveExecutor(new HistoryCheck(loop, replicas));
    loop.scheduleRepeating(STEP_INTERVAL_NS, () -> replicas.getAll().forEach(executor::runStep));
  }

  private void runStep(Replica replica) {
    EngineLoop loop = replica.getLoop();
    Topology topology = loop.getTopology();
    ShardPlacement placement = topology.getPlacement(replica.getShard());
    if (!replica.isWritable()) {
      return;
    }
    if (placement.getVersion()
        > readVersion(replica.getEvaluator().getSystemValue(PLACEMENT_KEY))) {
      replica
          .getEvaluator()
          .setSystemValue(
              PLACEMENT_KEY, new WireWriter().writeVarint(placement.getVersion()).toByteArray());
    }
    if (!isSatisfied(replica.getRaft().configuration(), placement)
        && placement.getVersion() == readVersion(replica.getState().getSystemValue(PLACEMENT_KEY))
        && reconcileMembers(replica, placement)
        && placement.getJoiningNode() != Topology.NO_NODE) {
      for (int nodeId : topology.getReplicaNodes(topology.getMetadataShard())) {
        loop.getMessenger()
            .sendToShard(nodeId, topology.getMetadataShard(), MembershipController.MOVE_COMPLETED)
            .writeVarint(replica.getShard())
            .writeVarint(placement.getVersion());
      }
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
      hasAllVoters &=
          (raft.configuration().isMember(nodeId)
                  || raft.addLearner(nodeId) == MembershipResult.DONE)
              && raft.promoteLearner(nodeId) == MembershipResult.DONE;
    }
    boolean isMoving = placement.getJoiningNode() != Topology.NO_NODE;
    // Undoing a move must not wait for the earlier member, which may be dead.
    boolean isUndoing = isMoving && placement.getJoiningNode() == placement.getLeavingNode();
    boolean mayRemove =
        isUndoing
            || (hasAllVoters && (!isMoving || historyCheck.pollDestination(replica, placement)));
    if (isMoving && !mayRemove) {
      // An override may have made it a learner, and the move may take long.
      raft.promoteLearner(placement.getLeavingNode());
    }
    return mayRemove
        && raft.committedConfiguration().members().stream()
            .allMatch(
                nodeId ->
                    targetNodes.contains(nodeId)
                        || raft.removeMember(nodeId) == MembershipResult.DONE);
  }

  private static long readVersion(@Nullable SystemValue value) {
    return value == null ? 0 : new WireReader(value.bytes()).readVarint();
  }
}
