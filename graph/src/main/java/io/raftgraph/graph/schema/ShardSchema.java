package io.raftgraph.graph.schema;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * What a shard's log says about the schema. It is a system value, so each leader evaluates a write
 * under the rules that precede it in the log, whatever its node has cached.
 *
 * @param isPrepared whether writes that violate the candidate wait for the next revision
 * @param violation describes a write of this revision that violated the candidate, or is empty.
 *     Never set together with {@code isPrepared}
 */
public record ShardSchema(SchemaState state, boolean isPrepared, String violation) {
  public static final String KEY = "schema/shard";
  public static final ShardSchema INITIAL = of(SchemaState.INITIAL);

  public static ShardSchema of(SchemaState state) {
    return new ShardSchema(state, false, "");
  }

  public static ShardSchema decode(byte[] bytes) {
    WireReader input = new WireReader(bytes);
    return new ShardSchema(SchemaState.decode(input), input.readBoolean(), input.readString());
  }

  public byte[] encode() {
    return state
        .encode(new WireWriter())
        .writeBoolean(isPrepared)
        .writeString(violation)
        .toByteArray();
  }
}
