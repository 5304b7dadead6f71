package io.raftgraph.graph.outcome;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** The 128-bit hash of a principal and a request id. */
public record RequestKey(long high, long low) {
  static final int BYTES = 2 * Long.BYTES;

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  public static RequestKey of(String principal, byte[] requestId) {
    WireWriter input = new WireWriter().writeString(principal).writeRaw(requestId);
    HashValue128 hash = HASHER.hashBytesTo128Bits(input.array(), 0, input.size());
    return new RequestKey(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public static RequestKey decode(WireReader input) {
    return new RequestKey(input.readLong(), input.readLong());
  }

  public void encode(WireWriter output) {
    output.writeLong(high).writeLong(low);
  }
}
