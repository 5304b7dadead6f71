package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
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

  /**
   * Followed by a shard number. Holds that shard's epoch at the start of the last complete repair.
   */
  private static final String KEY_PREFIX = "repaired-epoch/";

  private final Evaluator evaluator;
  private final int shard;
  private final int epoch;

  OverrideState(Evaluator evaluator, int shard, int epoch) {
    this.evaluator = evaluator;
    this.shard = shard;
    this.epoch = epoch;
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
    evaluator.setSystemValue(
        KEY_PREFIX + overriddenShard, new WireWriter().writeVarint(repairedEpoch).toByteArray());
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
