package io.raftgraph.engine.retention;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The replicated start of a shard's retained log. It never moves back.
 *
 * @param index the first retained entry
 * @param sequence the first retained change, or the next change if none is retained
 * @param expiredTimeMs no earlier change has a later commit time
 */
public record RetentionFloor(long index, long sequence, long expiredTimeMs) {
  public static RetentionFloor read(ShardState state) {
    return decode(state.getSystemValue(SystemKeys.RETENTION_FLOOR));
  }

  /** Returns whether the log of {@code replica} starts after the floor, as after a repair. */
  public static boolean needsBackfill(Replica replica) {
    return replica.getLog().getFirstIndex() > read(replica.getState()).index();
  }

  static RetentionFloor decode(@Nullable SystemValue value) {
    if (value == null) {
      return new RetentionFloor(1, 1, Long.MIN_VALUE);
    }
    WireReader input = new WireReader(value.bytes());
    // Release 0.2.0 stored no time.
    return new RetentionFloor(
        input.readLong(),
        input.readLong(),
        input.hasRemaining() ? input.readLong() : Long.MAX_VALUE);
  }

  public byte[] encode() {
    return new WireWriter()
        .writeLong(index)
        .writeLong(sequence)
        .writeLong(expiredTimeMs)
        .toByteArray();
  }
}
