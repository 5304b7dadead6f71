package io.raftgraph.raft;

/** One log entry. Indexes start at 1. Nobody modifies {@code payload} after construction. */
public record Entry(long index, long term, byte type, byte[] payload) {
  /** The payload is the argument of {@link RaftNode#propose}. */
  public static final byte COMMAND = 0;

  /** A leader's first entry of its term. The payload is empty. */
  public static final byte NO_OP = 1;

  /** The payload is an encoded {@link Configuration}. The entry at index 1 has this type. */
  public static final byte CONFIGURATION = 2;

  private static final int OVERHEAD_BYTES = 48;

  /** Returns the size that counts against byte limits, including the object overhead. */
  public int sizeBytes() {
    return payload.length + OVERHEAD_BYTES;
  }
}
