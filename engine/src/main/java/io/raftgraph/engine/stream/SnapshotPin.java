package io.raftgraph.engine.stream;

import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The replicated record of one bootstrap. Its encoding starts with the index and the expiry time
 * that retention reads from every system value under {@code pin/}.
 *
 * @param index the entry after which each replica freezes the bootstrap's {@link SnapshotView}
 * @param isActive whether the pin holds the retention floor at {@code index}
 */
record SnapshotPin(long index, long createdMs, long expiryMs, boolean isActive) {
  static final String KEY_PREFIX = "pin/snapshot/";
  private static final int FORMAT_VERSION = 1;

  static String createKey(long pinId) {
    return KEY_PREFIX + Long.toHexString(pinId);
  }

  byte[] encode() {
    WireWriter output = new WireWriter().writeLong(index).writeLong(isActive ? expiryMs : 0);
    return output.writeByte(FORMAT_VERSION).writeLong(createdMs).writeLong(expiryMs).toByteArray();
  }

  static SnapshotPin decode(SystemValue value) {
    WireReader input = new WireReader(value.bytes());
    long index = input.readLong();
    boolean isActive = input.readLong() != 0;
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("unsupported snapshot pin format version " + version);
    }
    return new SnapshotPin(index, input.readLong(), input.readLong(), isActive);
  }
}
