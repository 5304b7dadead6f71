package io.raftgraph.engine.stream;

import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The replicated record of one reader of a snapshot. It lasts until one {@code
 * stream.snapshot.lease} after its release, and at most for {@code stream.snapshot.time.max}. Its
 * encoding starts with the index and the expiry time that every system value under {@code pin/}
 * has.
 *
 * @param index the index of the checkpoint that the reader receives
 * @param isActive false after the release, when a new snapshot may evict it
 */
record SnapshotPin(long index, long createdMs, long expiryMs, boolean isActive) {
  static final String KEY_PREFIX = PinnedCheckpoints.KEY_PREFIX;
  private static final int FORMAT_VERSION = 2;

  static String createKey(long pinId) {
    return KEY_PREFIX + Long.toHexString(pinId);
  }

  /** Returns the id of the pin that {@code token} names, or 0. */
  static long getId(ResumeToken token) {
    return token.isInSnapshot() ? SnapshotCursor.decode(token).pinId() : token.catchUpPinId();
  }

  SnapshotPin toReleased() {
    return new SnapshotPin(index, createdMs, expiryMs, false);
  }

  byte[] encode() {
    WireWriter output = new WireWriter().writeLong(index).writeLong(expiryMs);
    return output
        .writeByte(FORMAT_VERSION)
        .writeLong(createdMs)
        .writeBoolean(isActive)
        .toByteArray();
  }

  static SnapshotPin decode(SystemValue value) {
    WireReader input = new WireReader(value.bytes());
    long index = input.readLong();
    long floorExpiryMs = input.readLong();
    int version = input.readByte();
    if (version == 1) {
      return new SnapshotPin(index, input.readLong(), input.readLong(), floorExpiryMs != 0);
    }
    // Format 3 appends fields that nothing reads.
    if (version != FORMAT_VERSION && version != 3) {
      throw new MalformedDataException("unsupported snapshot pin format version " + version);
    }
    return new SnapshotPin(index, input.readLong(), floorExpiryMs, input.readBoolean());
  }
}
