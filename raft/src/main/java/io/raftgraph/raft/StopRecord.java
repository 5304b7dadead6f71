package io.raftgraph.raft;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last thing that a cleanly stopped incarnation stored; see {@link CleanStops}.
 *
 * @param holderIncarnations by node id, the voters that can confirm this record
 */
public record StopRecord(
    long incarnation,
    long lastIndex,
    long lastTerm,
    long configurationIndex,
    Map<Integer, Long> holderIncarnations) {
  byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            4 * Long.BYTES + holderIncarnations.size() * (Integer.BYTES + Long.BYTES));
    buffer.putLong(incarnation).putLong(lastIndex).putLong(lastTerm).putLong(configurationIndex);
    holderIncarnations.forEach((nodeId, holder) -> buffer.putInt(nodeId).putLong(holder));
    return buffer.array();
  }

  static StopRecord decode(ByteBuffer buffer) {
    StopRecord record =
        new StopRecord(
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getLong(),
            new TreeMap<>());
    while (buffer.hasRemaining()) {
      record.holderIncarnations.put(buffer.getInt(), buffer.getLong());
    }
    return record;
  }
}
