package io.raftgraph.cypher.execution;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.VertexId;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The sequence of keys of one element in the pattern of a {@code MERGE}. */
final class DerivedKeys {
  private static final String ALGORITHM = "HmacSHA256";

  private final GraphReader reader;
  private final String prefix;

  /** False while nodes of release 0.4.0 may derive keys too, which must be the same. */
  private final boolean hasSecret;

  DerivedKeys(HashValue128 elementHash, GraphReader reader) {
    this.reader = reader;
    byte[] secret = reader.getSecret();
    hasSecret = secret.length > 0;
    byte[] hash = elementHash.toByteArray();
    prefix =
        DataMapping.GENERATED_KEY_PREFIX
            + HexFormat.of().formatHex(hasSecret ? computeMac(secret, hash) : hash)
            + "-";
  }

  /** Returns a hash of the sequence that confirms as little as its keys. */
  long hashSequence() {
    return Hashing.xxh3_64().hashCharsToLong(prefix);
  }

  String getKey(long index) {
    return prefix + index;
  }

  /** All vertices of a sequence are in one shard, which can so check them in one step. */
  String getVertexKey(String label, long index) {
    int shard = reader.getShard(new VertexId(label, getKey(0)));
    String key = getKey(index);
    for (int nonce = 0; hasSecret && reader.getShard(new VertexId(label, key)) != shard; nonce++) {
      key = getKey(index) + "-" + nonce;
    }
    return key;
  }

  private static byte[] computeMac(byte[] secret, byte[] hash) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      return Arrays.copyOf(mac.doFinal(hash), hash.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform has " + ALGORITHM, e);
    }
  }
}
