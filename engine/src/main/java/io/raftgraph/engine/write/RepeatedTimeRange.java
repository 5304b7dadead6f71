package io.raftgraph.engine.write;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The logged times that cluster time passes again after a backward step. A retry from this range
 * looks younger than it is, so its outcome must stay until one window after {@code endMs}.
 */
record RepeatedTimeRange(long startMs, long endMs) {
  private static final String KEY = "write/repeated-times";

  static RepeatedTimeRange read(Replica leader) {
    SystemValue value = leader.getEvaluator().getSystemValue(KEY);
    if (value == null) {
      return new RepeatedTimeRange(0, 0);
    }
    WireReader input = new WireReader(value.bytes());
    return new RepeatedTimeRange(input.readLong(), input.readLong());
  }

  /** Logs this range, merged with the logged one if that ends within {@code maxDistanceMs}. */
  void logRange(Replica leader, long maxDistanceMs) {
    RepeatedTimeRange logged = read(leader);
    RepeatedTimeRange merged =
        Math.abs(logged.endMs - startMs) <= maxDistanceMs
            ? new RepeatedTimeRange(
                Math.min(startMs, logged.startMs), Math.max(endMs, logged.endMs))
            : this;
    if (!merged.equals(logged)) {
      leader
          .getEvaluator()
          .setSystemValue(
              KEY,
              new WireWriter().writeLong(merged.startMs).writeLong(merged.endMs).toByteArray());
    }
  }

  /** Limits {@code timeMs}, through which outcomes would otherwise expire. */
  long limitExpiryTime(long timeMs) {
    return timeMs < endMs ? Math.min(timeMs, startMs) : timeMs;
  }
}
