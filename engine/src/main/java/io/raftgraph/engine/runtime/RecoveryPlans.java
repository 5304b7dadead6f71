package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.raft.HistoryEpochs;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Interprets the recovery plans of a cluster map. They belong to the node and not to the metadata
 * group, which may be lost: each node applies its own plans to every map that it receives.
 */
public final class RecoveryPlans {
  /** The ids of plans are at least this, and below twice this. */
  private static final long MIN_PLAN_ID = 1L << 40;

  private RecoveryPlans() {}

  /** Returns an id from a narrow range, so that a history id reveals whether it names a plan. */
  public static long createPlanId(long randomBits) {
    return MIN_PLAN_ID + Math.floorMod(randomBits, MIN_PLAN_ID);
  }

  /** Returns 0, which stands for the time before the first plan, and the ids of all plans. */
  public static List<Long> listPlanIds(ClusterMap map) {
    return Stream.concat(
            Stream.of(0L), map.getRecoveryPlansList().stream().map(RecoveryPlan::getId))
        .toList();
  }

  /** Returns whether {@code historyId} names a plan of this cluster that {@code map} lacks. */
  public static boolean namesUnknownPlan(ClusterMap map, long historyId) {
    long planId = historyId - map.getHistoryId();
    return planId / MIN_PLAN_ID == 1 && !listPlanIds(map).contains(planId);
  }

  /** Returns the plan that a node with {@code map} runs; the default instance before the first. */
  public static RecoveryPlan getPlan(ClusterMap map) {
    return map.getRecoveryPlansCount() == 0
        ? RecoveryPlan.getDefaultInstance()
        : map.getRecoveryPlansList().getLast();
  }

  public static long getPlanId(ClusterMap map) {
    return getPlan(map).getId();
  }

  public static Optional<LostGroup> findGroup(RecoveryPlan plan, int shard) {
    return plan.getLostGroupsList().stream().filter(group -> group.getShard() == shard).findAny();
  }

  /** Returns the last plan that rebuilds {@code shard}, or the default instance. */
  public static RecoveryPlan getLastPlanOf(ClusterMap map, int shard) {
    return map.getRecoveryPlansList().reversed().stream()
        .filter(plan -> findGroup(plan, shard).isPresent())
        .findFirst()
        .orElse(RecoveryPlan.getDefaultInstance());
  }

  /** Returns the id that the tokens of a shard name while it is in {@code term}. */
  public static long getHistoryId(ClusterMap map, long term) {
    for (int index = map.getRecoveryPlansCount() - 1; index >= 0; index--) {
      if (map.getRecoveryPlans(index).getEpoch() == HistoryEpochs.getEpoch(term)) {
        return map.getHistoryId() + map.getRecoveryPlans(index).getId();
      }
    }
    return map.getHistoryId() + HistoryEpochs.getLegacyHistoryIdOffset(term);
  }

  /**
   * Returns {@code map} with {@code plans}. A lost group whose placement is older than its plan
   * gets its survivor as a node, and no move.
   */
  public static ClusterMap applyPlans(ClusterMap map, List<RecoveryPlan> plans) {
    ClusterMap.Builder result = map.toBuilder().clearRecoveryPlans().addAllRecoveryPlans(plans);
    for (RecoveryPlan plan : plans) {
      for (LostGroup group : plan.getLostGroupsList()) {
        ShardPlacement.Builder placement =
            group.getShard() == map.getShardsCount()
                ? result.getMetadataGroupBuilder()
                : result.getShardsBuilder(group.getShard());
        if (HistoryEpochs.getEpoch(placement.getVersion()) < plan.getEpoch()) {
          placeSurvivor(placement, plan, group.getSurvivor());
        }
      }
    }
    return result.build();
  }

  private static void placeSurvivor(
      ShardPlacement.Builder placement, RecoveryPlan plan, int survivor) {
    List<Integer> nodes = placement.getNodesList();
    if (!nodes.contains(survivor)) {
      int replacedNode =
          nodes.contains(placement.getLeavingNode()) && placement.getJoiningNode() == survivor
              ? placement.getLeavingNode()
              : nodes.stream()
                  .filter(node -> !plan.getMembersList().contains(node))
                  .findFirst()
                  .orElse(nodes.getLast());
      placement.setNodes(nodes.indexOf(replacedNode), survivor);
    }
    placement.clearJoiningNode().clearLeavingNode();
  }
}
