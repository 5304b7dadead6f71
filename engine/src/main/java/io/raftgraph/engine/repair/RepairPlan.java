package io.raftgraph.engine.repair;

import io.raftgraph.storage.segment.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica copies: {@code snapshot} if it is not null, and the log through {@code lastIndex}.
 *
 * @param logBytes the size of the log to copy
 */
record RepairPlan(Manifest.@Nullable SnapshotOffer snapshot, long lastIndex, long logBytes) {
  /** A log byte must be applied, while a snapshot byte is only copied. See journal/repair.md. */
  private static final double LOG_BYTE_COST = 1.5;

  /** A compressed log costs at least this much per change, although it is smaller. */
  private static final int CHANGE_COST = 250;

  /**
   * Replicas write a snapshot at different times; one that only the leader has loads the leader.
   * This applies only if a follower could send something instead.
   */
  private static final int LEADER_BYTE_COST = 4;

  /**
   * Returns the cheapest plan, or null if no peer can extend a log that ends at {@code
   * appliedIndex}.
   *
   * @param prefersLog whether to take a snapshot only if no peer holds the log. Each round of log
   *     is shorter than the last, whereas one snapshot after another need never catch up
   */
  static @Nullable RepairPlan choose(
      List<Manifest> manifests, long appliedIndex, long nextSequence, boolean prefersLog) {
    boolean skipsSnapshots =
        prefersLog
            && manifests.stream()
                .flatMap(manifest -> listPlans(manifest, appliedIndex).stream())
                .anyMatch(plan -> plan.snapshot == null);
    long lastIndex =
        manifests.stream().mapToLong(manifest -> manifest.end().index()).max().orElse(0);
    boolean canSpareLeader =
        manifests.stream()
            .anyMatch(
                manifest -> !manifest.isLeader() && !listPlans(manifest, appliedIndex).isEmpty());
    RepairPlan best = null;
    double bestCost = Double.MAX_VALUE;
    for (Manifest manifest : manifests) {
      for (RepairPlan plan : listPlans(manifest, appliedIndex)) {
        long changeCount = plan.snapshot == null ? manifest.nextSequence() - nextSequence : 0;
        // Comparing the cost per entry keeps a source that itself lags from looking cheap.
        double cost =
            (Math.max(plan.logBytes * LOG_BYTE_COST, (double) changeCount * CHANGE_COST)
                    + plan.getSnapshotBytes()
                        * (manifest.isLeader() && canSpareLeader ? LEADER_BYTE_COST : 1))
                * (lastIndex - appliedIndex)
                / (plan.lastIndex - appliedIndex);
        if (cost < bestCost && (plan.snapshot == null || !skipsSnapshots)) {
          best = plan;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private static List<RepairPlan> listPlans(Manifest manifest, long appliedIndex) {
    List<RepairPlan> plans = new ArrayList<>();
    LogPosition end = manifest.end();
    if (manifest.requested() != null && end.index() > appliedIndex) {
      plans.add(new RepairPlan(null, end.index(), end.offset() - manifest.requested().offset()));
    }
    Manifest.SnapshotOffer snapshot = manifest.snapshot();
    if (snapshot != null && snapshot.position().index() > appliedIndex) {
      plans.add(new RepairPlan(snapshot, end.index(), end.offset() - snapshot.position().offset()));
    }
    return plans;
  }

  long getSnapshotBytes() {
    return snapshot == null ? 0 : snapshot.table().getContentLength();
  }
}
