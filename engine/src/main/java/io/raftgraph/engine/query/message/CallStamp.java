package io.raftgraph.engine.query.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Orders a call and the start of its request among the calls of one coordinating loop.
 *
 * @param coordinatorId identifies the loop and the start of its node
 * @param firstCallNumber the number of the loop's first call after the request's start
 */
public record CallStamp(long coordinatorId, long callNumber, long firstCallNumber) {
  static CallStamp readFrom(WireReader input) {
    return new CallStamp(input.readLong(), input.readLong(), input.readLong());
  }

  void writeTo(WireWriter output) {
    output.writeLong(coordinatorId).writeLong(callNumber).writeLong(firstCallNumber);
  }
}
