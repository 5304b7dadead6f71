package io.raftgraph.engine.write;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The retry time by which the shards judge the age of a request.
 *
 * @param timeMs 0 if neither the client nor the coordinator knew the time
 */
record AttemptTime(long timeMs, Source source) {
  enum Source {
    /** The request's {@code first_attempt_time_ms}, which all of its attempts share. */
    CLIENT,
    /** The arrival of a request without an id, which has no other attempt. */
    ONLY_ARRIVAL,
    /** The arrival of a request with an id, whose first attempt may be much older. */
    LATEST_ARRIVAL
  }

  /** Every shard refuses it, so a request with this time can only learn a stored outcome. */
  static final AttemptTime EXPIRED = new AttemptTime(1, Source.CLIENT);

  private static final Source[] SOURCES = Source.values();

  static AttemptTime decode(WireReader input) {
    return new AttemptTime(input.readVarint(), SOURCES[input.readVarint32()]);
  }

  void encode(WireWriter output) {
    output.writeVarint(timeMs).writeVarint(source.ordinal());
  }
}
