package io.raftgraph.raft;

import java.nio.ByteBuffer;

/**
 * The persistent state of a replica other than its log. It is never copied between replicas.
 *
 * @param votedFor the node that received the vote in {@code term}, or {@link Configuration#NO_NODE}
 * @param recovering whether the disk may have lost state that the replica once reported as durable
 * @param founding whether the replica took part in creating the group and has applied nothing yet.
 *     Only then may it campaign with an empty log, so a group that lost every disk never restarts
 *     empty
 */
public record HardState(long term, int votedFor, boolean recovering, boolean founding) {
  /** The state of a founding voter. Valid only in the one-time creation of a group. */
  public static final HardState NEW_GROUP = new HardState(0, Configuration.NO_NODE, false, true);

  /** The state of any other replica without stored state: a wiped voter or a new learner. */
  public static final HardState EMPTY_DISK = new HardState(0, Configuration.NO_NODE, true, false);

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 15;

  public HardState toRecovering() {
    return new HardState(term, votedFor, true, founding);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put(FORMAT_VERSION)
        .putLong(term)
        .putInt(votedFor)
        .put((byte) (recovering ? 1 : 0))
        .put((byte) (founding ? 1 : 0))
        .array();
  }

  /** Reverses {@link #encode}, or throws {@link IllegalArgumentException}. */
  public static HardState decode(byte[] bytes) {
    if (bytes.length != ENCODED_BYTES || bytes[0] != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "hard state of " + bytes.length + " bytes is not in format " + FORMAT_VERSION);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(1);
    return new HardState(buffer.getLong(), buffer.getInt(), buffer.get() != 0, buffer.get() != 0);
  }
}
