package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A leader's history epoch, and the overrides after which its shard has repaired its edge halves.
 */
public final class OverrideState {
  /**
   * Each epoch adds 2^38 to the versions, so they exceed those of fewer lost changes than that.
   * With 15 bits of epoch, the offset is below 2^53, and so exact in every JSON parser.
   */
  private static final int VERSION_EPOCH_SHIFT = 38;

  /** As in the Raft module, on which this one does not depend. */
  private static final int EPOCHS_PER_GENERATION = 128;

  /**
   * Followed by a shard number. Holds that shard's epoch at the start of the last complete repair.
   */
  private static final String KEY_PREFIX = "repaired-epoch/";

  /**
   * Holds the epoch for which {@link #PUT_KEY_PREFIX} covers all puts since the last complete
   * repair. Earlier releases recorded none.
   */
  private static final String TRACKED_EPOCH_KEY = "override/tracked-epoch";

  /**
   * Followed by an edge's version modulo {@link #PUT_BUCKET_COUNT}. Marks a put that left the edge
   * unchanged after an override, and so is later than any lost delete. A collision keeps an edge.
   */
  private static final String PUT_KEY_PREFIX = "override/unchanged-put/";

  private static final int PUT_BUCKET_COUNT = 4096;

  private final BitSet stagedPutBuckets = new BitSet();
  private final Evaluator evaluator;
  private final int shard;
  private final int epoch;

  OverrideState(Evaluator evaluator, int shard, int epoch) {
    this.evaluator = evaluator;
    this.shard = shard;
    this.epoch = epoch;
  }

  /**
   * Returns whether {@code version} was assigned no later than {@code bound}. The epochs of one
   * generation belong to concurrent overrides, so a lower one among them may be the later one.
   */
  public static boolean isVersionWithinBound(long version, long bound) {
    long versionEpoch = version >>> VERSION_EPOCH_SHIFT;
    long boundEpoch = bound >>> VERSION_EPOCH_SHIFT;
    return versionEpoch == boundEpoch
        ? version <= bound
        : Math.ceilDiv(versionEpoch, EPOCHS_PER_GENERATION)
            < Math.ceilDiv(boundEpoch, EPOCHS_PER_GENERATION);
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the last epoch of {@code overriddenShard} whose repair this shard has ended, or 0. */
  public int getRepairedEpoch(int overriddenShard) {
    return decodeEpoch(evaluator.getSystemValue(KEY_PREFIX + overriddenShard));
  }

  /** Like {@link #getRepairedEpoch}, for the applied {@code state} of any replica. */
  public static int readRepairedEpoch(ShardState state, int overriddenShard) {
    return decodeEpoch(state.getSystemValue(KEY_PREFIX + overriddenShard));
  }

  private static int decodeEpoch(@Nullable SystemValue value) {
    return value == null ? 0 : new WireReader(value.bytes()).readVarint32();
  }

  public void setRepairedEpoch(int overriddenShard, int repairedEpoch) {
    storeEpoch(KEY_PREFIX + overriddenShard, repairedEpoch);
    if (overriddenShard == shard && !isRepairPending()) {
      evaluator
          .listSystemValues(PUT_KEY_PREFIX)
          .keySet()
          .forEach(key -> evaluator.setSystemValue(key, null));
    }
  }

  /**
   * Records that this release runs the first leader of its epoch, unless the last leader's {@code
   * previousEpoch} is the same.
   */
  public void recordOverride(int previousEpoch) {
    if (previousEpoch < epoch
        && (getRepairedEpoch(shard) >= previousEpoch || getTrackedEpoch() == previousEpoch)) {
      storeEpoch(TRACKED_EPOCH_KEY, epoch);
    }
  }

  /** Stages the record of a put that left an edge with {@code version} unchanged. */
  void stageUnchangedPut(long version) {
    if (isUnverified(version)) {
      stagedPutBuckets.set(Math.floorMod(version, PUT_BUCKET_COUNT));
    }
  }

  void logStagedPuts() {
    if (!stagedPutBuckets.isEmpty()) {
      stagedPutBuckets.stream()
          .forEach(
              bucket ->
                  evaluator.compareAndSetSystemValue(PUT_KEY_PREFIX + bucket, 0, new byte[] {1}));
      discardStagedPuts();
    }
  }

  void discardStagedPuts() {
    stagedPutBuckets.clear();
  }

  /** Returns true only if no put of the edge with {@code version} has followed the override. */
  boolean isLastPutBeforeOverride(long version) {
    return isUnverified(version)
        && getTrackedEpoch() == epoch
        && evaluator.getSystemValue(PUT_KEY_PREFIX + Math.floorMod(version, PUT_BUCKET_COUNT))
            == null;
  }

  private boolean isUnverified(long version) {
    return version <= getVersionOffset() && isRepairPending();
  }

  private int getTrackedEpoch() {
    return decodeEpoch(evaluator.getSystemValue(TRACKED_EPOCH_KEY));
  }

  private void storeEpoch(String key, int value) {
    evaluator.setSystemValue(key, new WireWriter().writeVarint(value).toByteArray());
  }

  /** Returns whether the repair after this shard's own override has yet to end. */
  public boolean isRepairPending() {
    return epoch > 0 && getRepairedEpoch(shard) < epoch;
  }

  /** Returns the version of a new change minus its sequence. */
  long getVersionOffset() {
    return (long) epoch << VERSION_EPOCH_SHIFT;
  }
}
