package io.raftgraph.cypher.transaction;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.VertexId;
import java.util.Map;
import java.util.SortedSet;

/** The 64-bit hashes by which a statement remembers elements without holding them. */
final class ElementHashes {
  /** The size of an entry in a primitive hash table, at its lowest load. */
  static final int ENTRY_BYTES = 48;

  /** No version and no hash of properties is negative. */
  static final long MISSING = -1;

  private ElementHashes() {}

  static long hashVertex(VertexId id) {
    return putVertex(Hashing.komihash5_0().hashStream(), id).getAsLong();
  }

  static long hashEdge(EdgeId id) {
    return putVertex(putVertex(Hashing.komihash5_0().hashStream(), id.source()), id.target())
        .putString(id.label())
        .putString(id.key())
        .getAsLong();
  }

  /** Returns a positive hash of the values of {@code names}. */
  static long hashProperties(Map<String, Object> properties, SortedSet<String> names) {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    for (String name : names) {
      Object value = properties.get(name);
      if (value != null) {
        stream.putString(name).putInt(ValueType.of(value).ordinal()).putString(value.toString());
      }
    }
    return (stream.getAsLong() >>> 1) | 1;
  }

  private static HashStream64 putVertex(HashStream64 stream, VertexId id) {
    return stream.putString(id.label()).putString(id.key()).putInt(id.incarnation());
  }
}
