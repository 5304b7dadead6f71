package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;

/**
 * The last entry that a shard's part of the index reflects, and the last configuration up to it.
 */
public record PartPosition(long index, long term, Configuration configuration) {
  public void writeTo(WireWriter output) {
    output.writeVarint(index).writeVarint(term).writeBytes(configuration.encode());
  }

  public static PartPosition readFrom(WireReader input) {
    return new PartPosition(
        input.readVarint(), input.readVarint(), Configuration.decode(input.readBytes()));
  }
}
