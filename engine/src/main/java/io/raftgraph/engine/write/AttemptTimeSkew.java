package io.raftgraph.engine.write;

import com.google.common.math.LongMath;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Records the requests whose {@code first_attempt_time_ms} was in the future. Their retries look
 * younger than they are, so outcomes must stay longer by that skew, until one window after that
 * time. Each power of two has its own end, so that small skews do not prolong a large one.
 */
final class AttemptTimeSkew {
  private static final String KEY_PREFIX = "write/attempt-time-skew/";

  /** Covers the age of an open log entry, whose time its outcomes get. A power of two. */
  private static final long MARGIN_MS = 512;

  private final long maxSkewMs;
  private final long headroomMs;

  /** A skew is logged at most once per {@code headroomMs}, and ignored above {@code maxSkewMs}. */
  AttemptTimeSkew(long maxSkewMs, long headroomMs) {
    this.maxSkewMs = maxSkewMs;
    this.headroomMs = headroomMs;
  }

  /** Must precede the evaluation of the request. */
  void recordAttempt(Replica leader, long attemptTimeMs, long nowMs) {
    long skewMs = attemptTimeMs - nowMs;
    if (skewMs > 0 && skewMs <= maxSkewMs && readEndMs(leader, roundSkew(skewMs)) < attemptTimeMs) {
      leader
          .getEvaluator()
          .setSystemValue(
              KEY_PREFIX + roundSkew(skewMs),
              new WireWriter().writeLong(attemptTimeMs + headroomMs).toByteArray());
    }
  }

  /** Limits {@code timeMs}, through which outcomes would otherwise expire. */
  long limitExpiryTime(Replica leader, long timeMs) {
    for (long skewMs = roundSkew(maxSkewMs); skewMs > MARGIN_MS; skewMs /= 2) {
      if (timeMs < readEndMs(leader, skewMs)) {
        return timeMs - Math.min(skewMs, maxSkewMs + MARGIN_MS);
      }
    }
    return timeMs;
  }

  private static long roundSkew(long skewMs) {
    return LongMath.ceilingPowerOfTwo(skewMs + MARGIN_MS);
  }

  private static long readEndMs(Replica leader, long roundedSkewMs) {
    SystemValue value = leader.getEvaluator().getSystemValue(KEY_PREFIX + roundedSkewMs);
    return value == null ? Long.MIN_VALUE : new WireReader(value.bytes()).readLong();
  }
}
