package io.raftgraph.engine.stream.snapshot;

import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.wire.SystemKeys;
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
 * @param startUptimeMs when its maximum time began, which precedes its creation if it shares an
 *     older snapshot
 * @param writeUptimeMs when it was created or, once it is inactive, released
 * @param isActive false after the release, when a new snapshot may evict it
 */
public record SnapshotPin(long index, long startUptimeMs, long writeUptimeMs, boolean isActive) {
  private static final int FORMAT_VERSION = 4;

  /** The times of a pin from before format 4, which held wall times, until a leader sets them. */
  private static final long UNKNOWN_UPTIME = -1;

  public static String createKey(long pinId) {
    return SystemKeys.SNAPSHOT_PIN_PREFIX + Long.toHexString(pinId);
  }

  /** Returns the id of the pin that {@code token} names, or 0. */
  public static long getId(ResumeToken token) {
    return token.isInSnapshot() ? SnapshotCursor.decode(token).pinId() : token.catchUpPinId();
  }

  boolean hasUptimes() {
    return startUptimeMs != UNKNOWN_UPTIME;
  }

  /** Returns this pin as written at {@code uptimeMs}. */
  SnapshotPin rewriteAt(long uptimeMs, boolean staysActive) {
    return new SnapshotPin(index, hasUptimes() ? startUptimeMs : uptimeMs, uptimeMs, staysActive);
  }

  byte[] encode() {
    // The pin holds the floor until its deletion, whatever the cluster time.
    return new WireWriter()
        .writeLong(index)
        .writeLong(Long.MAX_VALUE)
        .writeByte(FORMAT_VERSION)
        .writeLong(startUptimeMs)
        .writeLong(writeUptimeMs)
        .writeBoolean(isActive)
        .toByteArray();
  }

  static SnapshotPin decode(SystemValue value) {
    WireReader input = new WireReader(value.bytes());
    long index = input.readLong();
    long floorExpiryMs = input.readLong();
    int version = input.readByte();
    long startMs = input.readLong();
    return switch (version) {
      case 1 -> new SnapshotPin(index, UNKNOWN_UPTIME, UNKNOWN_UPTIME, floorExpiryMs != 0);
      case 2, 3 -> new SnapshotPin(index, UNKNOWN_UPTIME, UNKNOWN_UPTIME, input.readBoolean());
      case FORMAT_VERSION -> new SnapshotPin(index, startMs, input.readLong(), input.readBoolean());
      default ->
          throw new MalformedDataException("unsupported snapshot pin format version " + version);
    };
  }
}
