package io.raftgraph.raft;

import java.nio.ByteBuffer;

/**
 * The persistent state of a replica other than its log. It is never copied between replicas.
 *
 * @param votedFor the node that received the vote in {@code term}, or {@link Configuration#NO_NODE}
 */
public record HardState(long term, int votedFor, RecoveryReason recoveryReason, Stage stage) {
  /**
   * Why the disk may have lost state that the replica once reported as durable. The ordinal is
   * stored.
   */
  public enum RecoveryReason {
    /** The replica is not recovering. */
    NONE,
    /** A loss or damage was found. Releases up to 0.3.0 stored this value for every reason. */
    SUSPECT_DISK,
    /**
     * Since the replica was last current, the only finding is that no witness confirms the disk.
     */
    MISSING_WITNESS
  }

  /** How the replica came by its log. The ordinal is stored. */
  public enum Stage {
    /** It has been a current member with a log. */
    ESTABLISHED,
    /**
     * It took part in creating the group and has applied nothing. Only then may it campaign with an
     * empty log, so a group that lost every disk never restarts empty.
     */
    FOUNDING,
    /**
     * It started empty and has not yet been current. Its log may end in an old configuration with
     * itself as the only voter, so it never trusts such a configuration.
     */
    JOINING,
    /**
     * The host must finish deleting its files, which may hold a replaced history, before it starts
     * a node.
     */
    DISCARDED,
    /**
     * The host appends the first entries of the term's epoch by itself. The replica is suspended.
     */
    REBUILDING
  }

  /** The state of a founding voter. Valid only in the one-time creation of a group. */
  public static final HardState NEW_GROUP =
      new HardState(0, Configuration.NO_NODE, RecoveryReason.NONE, Stage.FOUNDING);

  /** The state of any other replica without stored state: a wiped voter or a new learner. */
  public static final HardState EMPTY_DISK =
      new HardState(0, Configuration.NO_NODE, RecoveryReason.SUSPECT_DISK, Stage.JOINING);

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 15;

  public boolean isRecovering() {
    return recoveryReason != RecoveryReason.NONE;
  }

  public HardState toRecovering() {
    return new HardState(term, votedFor, RecoveryReason.SUSPECT_DISK, stage);
  }

  /** Adds a missing witness to the reasons for a recovery. */
  public HardState toUnconfirmed() {
    return isRecovering()
        ? this
        : new HardState(term, votedFor, RecoveryReason.MISSING_WITNESS, stage);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put(FORMAT_VERSION)
        .putLong(term)
        .putInt(votedFor)
        .put((byte) recoveryReason.ordinal())
        .put((byte) stage.ordinal())
        .array();
  }

  /** Reverses {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static HardState decode(byte[] bytes) {
    if (bytes.length != ENCODED_BYTES
        || bytes[0] != FORMAT_VERSION
        || Byte.toUnsignedInt(bytes[ENCODED_BYTES - 2]) >= RecoveryReason.values().length
        || Byte.toUnsignedInt(bytes[ENCODED_BYTES - 1]) >= Stage.values().length) {
      throw new IllegalArgumentException(
          "hard state of " + bytes.length + " bytes is not in format " + FORMAT_VERSION);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(1);
    return new HardState(
        buffer.getLong(),
        buffer.getInt(),
        RecoveryReason.values()[buffer.get()],
        Stage.values()[buffer.get()]);
  }
}
