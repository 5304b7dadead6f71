package io.raftgraph.bench.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.client.stream.ChangeEvent;

/** Hashes the changes that a consumer received, so that consumers can be compared byte for byte. */
public final class StreamHashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private StreamHashes() {}

  /** Returns the hash of the changes of {@code streamHash} followed by {@code event}. */
  public static long appendChange(long streamHash, ChangeEvent event) {
    return 31 * streamHash
        + HASHER.hashBytesToLong(
            event.getEncodedArray(), event.getEncodedOffset(), event.getEncodedLength());
  }
}
