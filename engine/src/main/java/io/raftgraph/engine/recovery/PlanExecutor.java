package io.raftgraph.engine.recovery;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.rebuild.Rebuilds;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Applies the node's plans to the replicas of one loop. A replica of a lost group is suspended
 * until it has the plan's epoch: the survivor's through its rebuild, and the others when the
 * rebuilt group makes them discard their logs. Until then, they can be the survivors of another
 * plan.
 */
final class PlanExecutor implements ReplicaListener, Topology.Listener {
  /** The loop's part of a {@link NodeReport}. */
  record LoopReport(boolean isLoading, int highestEpoch, List<NodeReport.ReplicaReport> replicas) {}

  private final EngineLoop loop;
  private final Replicas replicas;
  private final Rebuilds rebuilds;
  private final MetadataStore metadata;
  private List<RecoveryPlan> storedPlans = List.of();

  /** The stored plans that an earlier process has prepared. */
  private List<RecoveryPlan> loadedPlans = List.of();

  PlanExecutor(EngineLoop loop, Replicas replicas, Rebuilds rebuilds, MetadataStore metadata) {
    this.loop = loop;
    this.replicas = replicas;
    this.rebuilds = rebuilds;
    this.metadata = metadata;
  }

  void install() {
    replicas.addListener(this);
    loop.getTopology().addListener(this);
  }

  EngineLoop getLoop() {
    return loop;
  }

  void loadStoredPlans(List<RecoveryPlan> plans) {
    loadedPlans = plans;
    setStoredPlans(plans);
  }

  void setStoredPlans(List<RecoveryPlan> plans) {
    storedPlans = plans;
    updateReplicas();
  }

  void updateReplicas() {
    replicas.getAll().forEach(this::updateReplica);
  }

  @Override
  public void onMapChanged() {
    updateReplicas();
  }

  @Override
  public void onOpened(Replica replica) {
    updateReplica(replica);
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (replica.getRaft().isRebuilding() && !replica.isClosed()) {
      // Only the stored stage suspends it from now on, which the end of the rebuild changes.
      replica.getRaft().setSuspended(mustSuspend(replica));
    }
  }

  LoopReport createReport() {
    return new LoopReport(
        replicas.isLoading(),
        replicas.getAll().stream().mapToInt(PlanExecutor::findHighestEpoch).max().orElse(0),
        replicas.getAll().stream().map(this::describeReplica).toList());
  }

  private void updateReplica(Replica replica) {
    int shard = replica.getShard();
    RecoveryPlan plan = getLastPlanOf(replica);
    replica.getRaft().setSuspended(mustSuspend(replica));
    if (rebuilds.isRunning(shard, plan.getEpoch())) {
      return;
    }
    rebuilds.stopRebuild(shard);
    if (isOutdated(replica) || replica.getRaft().isRebuilding()) {
      RecoveryPlans.findGroup(plan, shard)
          .filter(group -> isSurvivor(replica, plan, group))
          .ifPresent(group -> startRebuild(replica, plan, group));
    }
  }

  private boolean mustSuspend(Replica replica) {
    return loop.getNode().isFenced()
        || isOutdated(replica)
        || storedPlans.stream()
            .anyMatch(
                plan ->
                    plan.getPredecessorId() == loop.getTopology().getPlanId()
                        && RecoveryPlans.findGroup(plan, replica.getShard()).isPresent());
  }

  private boolean isOutdated(Replica replica) {
    return HistoryEpochs.getEpoch(replica.getTerm()) < getLastPlanOf(replica).getEpoch();
  }

  /**
   * A survivor that has since lost its disk or its log must not start the plan's epoch again. A
   * recovering one may have a copy of its disk from before a rebuild that has since ended.
   */
  private boolean isSurvivor(Replica replica, RecoveryPlan plan, LostGroup group) {
    return group.getSurvivor() == loop.getNodeId()
        && storedPlans.contains(plan)
        && !(loadedPlans.contains(plan) && replica.getRaft().isRecovering())
        && Planner.LOG_ORDER.compare(describeLog(replica), group) >= 0;
  }

  private void startRebuild(Replica replica, RecoveryPlan plan, LostGroup group) {
    if (replica.isMetadataGroup()) {
      rebuilds.rebuildMetadata(
          replica,
          plan.getEpoch(),
          metadata,
          name -> !plan.getRevokesTokens() || name.equals(plan.getOperatorName()));
    } else {
      rebuilds.rebuildShard(
          replica,
          plan.getEpoch(),
          group.getFirstUnconfirmedVersion(),
          plan.getLostGroupsList().stream()
              .collect(Collectors.toMap(LostGroup::getShard, LostGroup::getSurvivor)));
    }
  }

  private RecoveryPlan getLastPlanOf(Replica replica) {
    return RecoveryPlans.getLastPlanOf(loop.getTopology().getClusterMap(), replica.getShard());
  }

  private NodeReport.ReplicaReport describeReplica(Replica replica) {
    RaftNode raft = replica.getRaft();
    int epoch = getLastPlanOf(replica).getEpoch();
    boolean canVote = !raft.isRecovering() && !raft.isRebuilding() && !isOutdated(replica);
    return new NodeReport.ReplicaReport(
        describeLog(replica),
        raft.configuration(),
        canVote,
        rebuilds.isRunning(replica.getShard(), epoch),
        raft.isJoining(),
        raft.leaderId());
  }

  /** A repair or a rebuild applies entries before Raft learns of them. */
  private LostGroup describeLog(Replica replica) {
    AppliedState applied = replica.getAppliedState();
    LostGroup.Builder log =
        LostGroup.newBuilder()
            .setShard(replica.getShard())
            .setSurvivor(loop.getNodeId())
            .setFirstUnconfirmedVersion(
                Versions.getOffset(HistoryEpochs.getEpoch(applied.getTerm()))
                    + replica.getState().getNextSequence());
    return Collections.max(
        List.of(
            log.setLastTerm(applied.getTerm()).setLastIndex(applied.getIndex()).build(),
            log.setLastTerm(replica.getRaft().lastTerm())
                .setLastIndex(replica.getRaft().lastIndex())
                .build()),
        Planner.LOG_ORDER);
  }

  /** The links may know an epoch of another shard that its remaining replicas have missed. */
  private static int findHighestEpoch(Replica replica) {
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    for (int peer = 0; peer < replica.getState().getShardCount(); peer++) {
      MirrorLink link = replica.getState().findLink(peer);
      if (link != null) {
        epoch =
            Math.max(
                epoch,
                Math.max(
                    Versions.getEpoch(link.getReceivedVersion()),
                    BookmarkPositions.getEpoch(link.getPeerIndex())));
      }
    }
    return epoch;
  }
}
