package io.raftgraph.engine.write;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Bounds the requests whose {@code first_attempt_time_ms} was in the future when their outcome was
 * logged: by at most {@code skewMs}, and not beyond {@code endMs}. Their retries look younger than
 * they are, so outcomes must stay {@code skewMs} longer until one window after {@code endMs}.
 */
record AttemptTimeSkew(long skewMs, long endMs) {
  private static final String KEY = "write/attempt-time-skew";

  static AttemptTimeSkew read(Replica leader) {
    SystemValue value = leader.getEvaluator().getSystemValue(KEY);
    if (value == null) {
      return new AttemptTimeSkew(0, 0);
    }
    WireReader input = new WireReader(value.bytes());
    return new AttemptTimeSkew(input.readLong(), input.readLong());
  }

  boolean covers(AttemptTimeSkew other) {
    return skewMs >= other.skewMs && endMs >= other.endMs;
  }

  AttemptTimeSkew merge(AttemptTimeSkew other) {
    return new AttemptTimeSkew(Math.max(skewMs, other.skewMs), Math.max(endMs, other.endMs));
  }

  void logSkew(Replica leader) {
    leader
        .getEvaluator()
        .setSystemValue(KEY, new WireWriter().writeLong(skewMs).writeLong(endMs).toByteArray());
  }

  /** Limits {@code timeMs}, through which outcomes would otherwise expire. */
  long limitExpiryTime(long timeMs) {
    return timeMs < endMs ? timeMs - skewMs : timeMs;
  }
}
