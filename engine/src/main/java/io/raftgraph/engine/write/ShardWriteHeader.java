package io.raftgraph.engine.write;

import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * What precedes the mutations in a call to a deciding shard.
 *
 * @param isIdReused whether another body has claimed the request's id
 * @param awaitsInHalves false for {@code wait_for: SOURCE}
 * @param origin see {@link Origins}. A decoded one is valid as long as the input
 * @param remainingMs the time until the request's timeout
 * @param writerId 0 if the request is not fenced; {@code writerEpoch} is then not encoded
 */
record ShardWriteHeader(
    RequestIdentity identity,
    boolean isIdReused,
    boolean awaitsInHalves,
    AttemptTime attemptTime,
    Slice origin,
    long remainingMs,
    long writerId,
    long writerEpoch) {

  static ShardWriteHeader decode(WireReader input) {
    RequestIdentity identity = RequestIdentity.decode(input);
    boolean isIdReused = input.readBoolean();
    boolean awaitsInHalves = input.readBoolean();
    AttemptTime attemptTime = AttemptTime.decode(input);
    Slice origin = new Slice().readDelimited(input);
    long remainingMs = input.readVarint();
    long writerId = input.readVarint();
    long writerEpoch = writerId == 0 ? 0 : input.readVarint();
    return new ShardWriteHeader(
        identity,
        isIdReused,
        awaitsInHalves,
        attemptTime,
        origin,
        remainingMs,
        writerId,
        writerEpoch);
  }

  void encode(WireWriter output) {
    identity.encode(output);
    output.writeBoolean(isIdReused).writeBoolean(awaitsInHalves);
    attemptTime.encode(output);
    origin.writeDelimited(output);
    output.writeVarint(remainingMs).writeVarint(writerId);
    if (writerId != 0) {
      output.writeVarint(writerEpoch);
    }
  }

  ShardWriteHeader withReusedId() {
    return new ShardWriteHeader(
        identity, true, awaitsInHalves, attemptTime, origin, remainingMs, writerId, writerEpoch);
  }
}
