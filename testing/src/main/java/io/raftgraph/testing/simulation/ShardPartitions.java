package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Partitions that are aimed at the state of one shard. They make a minority of its replicas
 * outdated while it can still exchange the reports of a read barrier, which a partition of random
 * nodes at a random time almost never does. See journal/barrier-reads.md.
 */
final class ShardPartitions {
  private static final long MOVE_TIMEOUT_NS = 3 * Scheduler.SECOND_NS;

  /** About twice the time from a promotion to the end of its move. */
  private static final long MAX_FOLLOWER_CUT_NS = 800 * Scheduler.MILLISECOND_NS;

  private static final int UNCOMMITTED_ENTRY_COUNT = 64;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final BiConsumer<Long, Runnable> undoAfter;

  /** {@code undoAfter} takes the duration of a fault in nanoseconds and the action that ends it. */
  ShardPartitions(SimulatedCluster cluster, BiConsumer<Long, Runnable> undoAfter) {
    this.undoAfter = undoAfter;
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
  }

  /** Cuts the replication between a shard's leader and all other nodes for {@code durationNs}. */
  void partitionLeader(SimulatedProcess process, long durationNs) {
    int shard = drawShard();
    int leaderId = process.getTopology().getLeader(shard);
    if (leaderId == Topology.NO_NODE) {
      return;
    }
    undoAfter.accept(
        durationNs,
        cluster.network.cutReplication(
            (senderId, receiverId) -> senderId == leaderId || receiverId == leaderId));
    if (scheduler.drawChance(0.5)) {
      // The followers then elect a successor before the leader steps down.
      cluster.network.resetConnections(cluster.getMachine(leaderId));
    } else {
      extendLog(cluster.getMachine(leaderId), shard, UNCOMMITTED_ENTRY_COUNT);
    }
  }

  /**
   * Makes the leader's log longer than its successor's, with verification markers, which change no
   * data.
   */
  private void extendLog(Machine leader, int shard, int entryCount) {
    if (entryCount > 0 && leader.process != null) {
      ClientConnection.sendRequest(
          cluster,
          leader.process,
          VerifyReplicasRequest.newBuilder().setShard(shard).build(),
          _ -> {});
      scheduler.scheduleRandomly(
          Scheduler.MILLISECOND_NS, () -> extendLog(leader, shard, entryCount - 1));
    }
  }

  /**
   * Drains a follower of a shard, and cuts the replication to it and to a second follower, so that
   * the move ends without a majority of the old voters. The second follower either has the
   * promotion of the destination unapplied, or misses it. It is cut off again once it has caught
   * up.
   */
  void partitionDuringMove(SimulatedProcess process, long durationNs) {
    int shard = drawShard();
    Topology topology = process.getTopology();
    List<Integer> followers = new ArrayList<>(topology.getPlacement(shard).getNodesList());
    followers.removeIf(nodeId -> nodeId == topology.getLeader(shard));
    if (followers.size() < 2) {
      return;
    }
    Collections.shuffle(followers, scheduler.getRandom());
    int leavingId = followers.getLast();
    int stayingId = followers.getFirst();
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      if (node.getDraining()) {
        sendChange(process, MembershipChange.newBuilder().setUndrainNode(node.getId()));
      }
    }
    sendChange(process, MembershipChange.newBuilder().setDrainNode(leavingId));
    Runnable cutStayingNode =
        () -> cutReplicationTo(stayingId, scheduler.getRandom().nextLong(MAX_FOLLOWER_CUT_NS));
    boolean missesPromotion = scheduler.drawChance(0.5);
    scheduleWhen(
        stayingId,
        shard,
        missesPromotion ? ShardPartitions::hasLearner : ShardPartitions::hasUnappliedPromotion,
        cutStayingNode);
    scheduleWhen(
        missesPromotion ? leavingId : stayingId,
        shard,
        ShardPartitions::hasUnappliedPromotion,
        () -> {
          cluster.coverage.increment("fault.after_promotion");
          cutReplicationTo(leavingId, 2 * MAX_FOLLOWER_CUT_NS + durationNs);
          scheduleWhen(
              stayingId,
              shard,
              replica ->
                  !replica.getRaft().isRepairing()
                      && !replica.getAppliedState().getConfiguration().isVoter(leavingId),
              cutStayingNode);
        });
  }

  private static boolean hasLearner(Replica replica) {
    return !replica.getRaft().configuration().learners().isEmpty();
  }

  private static boolean hasUnappliedPromotion(Replica replica) {
    return replica.getRaft().configuration().voters().size()
        > replica.getAppliedState().getConfiguration().voters().size();
  }

  private void scheduleWhen(int nodeId, int shard, Predicate<Replica> condition, Runnable action) {
    Machine machine = cluster.getMachine(nodeId);
    scheduler.scheduleWhen(
        () -> machine.process != null && machine.process.hasReplicaMatching(shard, condition),
        MOVE_TIMEOUT_NS,
        action);
  }

  private void cutReplicationTo(int nodeId, long durationNs) {
    undoAfter.accept(
        durationNs, cluster.network.cutReplication((_, receiverId) -> receiverId == nodeId));
  }

  private void sendChange(SimulatedProcess process, MembershipChange.Builder change) {
    ClientConnection.sendRequest(cluster, process, change.build(), _ -> {});
  }

  private int drawShard() {
    return scheduler.getRandom().nextInt(cluster.profile.shardCount());
  }
}
