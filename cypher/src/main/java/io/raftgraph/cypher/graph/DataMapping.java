package io.raftgraph.cypher.graph;

import static io.raftgraph.cypher.value.Null.NULL;

import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How keys, timestamps and labels appear in Cypher. */
public final class DataMapping {
  /** The property that shows an element's key, and hides a stored property of this name. */
  public static final String KEY = "key";

  /** The property that shows an edge's timestamp, and hides a stored property of this name. */
  public static final String TIMESTAMP = "timestamp_ms";

  /** The stored label of a vertex that has none in Cypher. */
  public static final String NO_LABEL = "raftgraph:unlabeled";

  /** Starts the keys that {@code CREATE} generates, which read as absent. */
  public static final String GENERATED_KEY_PREFIX = "raftgraph:generated:";

  private DataMapping() {}

  /** Returns the value of the property {@link #KEY} for {@code storedKey}. */
  public static Object toKeyValue(String storedKey) {
    return storedKey.isEmpty() || storedKey.startsWith(GENERATED_KEY_PREFIX) ? NULL : storedKey;
  }

  public static List<String> getLabels(VertexId vertex) {
    return vertex.label().equals(NO_LABEL) ? List.of() : List.of(vertex.label());
  }

  public static String encodeElementId(VertexId vertex) {
    return "v:" + encode(vertex.label()) + ":" + encode(vertex.key());
  }

  public static String encodeElementId(EdgeId edge) {
    return Stream.of(
            edge.source().label(),
            edge.source().key(),
            edge.label(),
            edge.target().label(),
            edge.target().key(),
            edge.key())
        .map(DataMapping::encode)
        .collect(Collectors.joining(":", "e:", ""));
  }

  /**
   * Returns the {@link VertexId} or {@link EdgeId} that {@code elementId} encodes, or null if it is
   * malformed.
   */
  public static @Nullable Object decodeElementId(String elementId) {
    List<String> parts;
    try {
      parts = Arrays.stream(elementId.split(":", 8)).skip(1).map(DataMapping::decode).toList();
    } catch (IllegalArgumentException _) {
      return null;
    }
    if (parts.size() == 2) {
      return new VertexId(parts.get(0), parts.get(1));
    }
    return parts.size() == 6
        ? new EdgeId(
            new VertexId(parts.get(0), parts.get(1)),
            parts.get(2),
            new VertexId(parts.get(3), parts.get(4)),
            parts.get(5))
        : null;
  }

  /**
   * Returns the value of {@code id()}. Two elements may have the same. It has 53 bits, so that it
   * is exact in a client whose numbers are doubles.
   */
  public static long hashElementId(String elementId) {
    return Hashing.xxh3_64().hashCharsToLong(elementId) >>> (Long.SIZE - Double.PRECISION);
  }

  private static String encode(String text) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String decode(String text) {
    return new String(Base64.getUrlDecoder().decode(text), StandardCharsets.UTF_8);
  }
}
