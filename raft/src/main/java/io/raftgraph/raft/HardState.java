package io.raftgraph.raft;

import java.nio.ByteBuffer;

/**
 * The persistent state of a replica other than its log. It is never copied between replicas.
 *
 * @param votedFor the node that received the vote in {@code term}, or {@link Configuration#NO_NODE}
 * @param recovering whether the disk may have lost state that the replica once reported as durable
 */
public record HardState(long term, int votedFor, boolean recovering, Stage stage) {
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
      new HardState(0, Configuration.NO_NODE, false, Stage.FOUNDING);

  /** The state of any other replica without stored state: a wiped voter or a new learner. */
  public static final HardState EMPTY_DISK =
      new HardState(0, Configuration.NO_NODE, true, Stage.JOINING);

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 15;

  public HardState toRecovering() {
    return new HardState(term, votedFor, true, stage);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put(FORMAT_VERSION)
        .putLong(term)
        .putInt(votedFor)
        .put((byte) (recovering ? 1 : 0))
        .put((byte) stage.ordinal())
        .array();
  }

  /** Reverses {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static HardState decode(byte[] bytes) {
    if (bytes.length != ENCODED_BYTES
        || bytes[0] != FORMAT_VERSION
        || Byte.toUnsignedInt(bytes[ENCODED_BYTES - 1]) >= Stage.values().length) {
      throw new IllegalArgumentException(
          "hard state of " + bytes.length + " bytes is not in format " + FORMAT_VERSION);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(1);
    return new HardState(
        buffer.getLong(), buffer.getInt(), buffer.get() != 0, Stage.values()[buffer.get()]);
  }
}
