package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Identifies the requests from before a shard's last rebuild. Such a request may have an outcome
 * without its edges, or its edges without an outcome, so a retry can be neither confirmed nor
 * applied.
 *
 * @param attemptTimeMs the retry time at which the rebuild began, or 0 if there was none
 * @param outcomeTimeMs the time of the last outcome from before it
 */
public record RebuildTimes(long attemptTimeMs, long outcomeTimeMs) {
  public static final String KEY = "rebuild/times";

  public static RebuildTimes read(ShardState state) {
    SystemValue value = state.getSystemValue(KEY);
    if (value == null) {
      return new RebuildTimes(0, 0);
    }
    WireReader input = new WireReader(value.bytes());
    return new RebuildTimes(input.readLong(), input.readLong());
  }

  byte[] encode() {
    return new WireWriter().writeLong(attemptTimeMs).writeLong(outcomeTimeMs).toByteArray();
  }
}
