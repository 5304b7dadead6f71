package io.raftgraph.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.v1.VertexId;

/**
 * Maps a vertex to its shard. The hash is XXH3-64 with seed 0 of the canonical protobuf encoding of
 * the {@link VertexId}. Each shard owns an equal range of the hash's upper 32 bits.
 */
public final class ShardRouting {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private ShardRouting() {}

  /** Hashes the encoded {@link VertexId} at {@code offset} of {@code bytes}. */
  public static long hashVertex(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  public static int getShard(long vertexHash, int shardCount) {
    return (int) (((vertexHash >>> 32) * shardCount) >>> 32);
  }

  public static int getShard(VertexId vertex, int shardCount) {
    byte[] encoded = vertex.toByteArray();
    return getShard(hashVertex(encoded, 0, encoded.length), shardCount);
  }
}
