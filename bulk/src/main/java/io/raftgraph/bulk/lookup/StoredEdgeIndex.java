package io.raftgraph.bulk.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored edges of an import's sources, for the rows whose stored key cannot be computed: keys
 * of release 0.1.0, and foreign keys. Each such edge is assigned to at most one row.
 */
public final class StoredEdgeIndex implements Closeable {
  /** What a hash identifies, within one source, label and target. */
  private enum Kind {
    SOURCE,
    KEY,
    /** The edges of release 0.1.0 with one row hash. */
    ROW_HASH,
    FOREIGN,
    FOREIGN_VALUES,
    /** The edges with equal values whose key has no secret. */
    OTHER_VALUES
  }

  private final KeyFormat format;
  private final MappedLongMap counts = new MappedLongMap();
  private final MappedLongMap assignedCounts = new MappedLongMap();

  /** The keys of each group of interchangeable edges, by its hash and their ordinal. */
  private final MappedMultimap keys = new MappedMultimap();

  private boolean hasForeignEdges;

  public StoredEdgeIndex(KeyFormat format) throws IOException {
    this.format = format;
  }

  /** Returns whether {@code row} is the first with its source and label. */
  public boolean addSource(PutEdge row) {
    return counts.getAndAdd(
            startHash(Kind.SOURCE, row.toBuilder().clearTarget().build()).getAsLong(), 1)
        == 0;
  }

  public void addEdge(Edge stored) {
    String key = stored.getKey();
    PutEdge edge =
        PutEdge.newBuilder()
            .setSource(stored.getSource())
            .setLabel(stored.getLabel())
            .setTarget(stored.getTarget())
            .setTimestampMs(stored.getTimestampMs())
            .addAllProperties(stored.getPropertiesList())
            .build();
    counts.getAndAdd(hashKey(edge, key), 1);
    KeyFormat.Parts parts = KeyFormat.parseUnsaltedKey(key);
    if (format.isForeign(key)) {
      hasForeignEdges = true;
      counts.getAndAdd(startHash(Kind.FOREIGN, edge).getAsLong(), 1);
      addToGroup(hashValues(Kind.FOREIGN_VALUES, edge), key);
    } else if (!KeyFormat.isSalted(key)) {
      counts.getAndAdd(hashValues(Kind.OTHER_VALUES, edge), 1);
    }
    if (parts != null && parts.occurrence() < 0) {
      addToGroup(hashRowHash(edge, parts.rowHash()), key);
    }
  }

  /** Follows the last {@link #addEdge}. */
  public void buildTable() throws IOException {
    keys.buildTable();
  }

  public boolean hasForeignEdges() {
    return hasForeignEdges;
  }

  public boolean containsKey(PutEdge row, String key) {
    return counts.getValue(hashKey(row, key)) > 0;
  }

  /** Returns the key of the stored edge of {@code row}, whose own key is unsalted, or null. */
  public @Nullable String assignKey(PutEdge row) {
    KeyFormat.Parts parts = requireNonNull(KeyFormat.parseUnsaltedKey(row.getKey()));
    String ownKey = format.formatKey(parts.rowHash(), parts.occurrence());
    if (format.hasSecret() && containsKey(row, ownKey)) {
      return ownKey;
    }
    String key =
        containsKey(row, row.getKey())
            ? row.getKey()
            : takeFromGroup(hashRowHash(row, parts.rowHash()));
    if (key != null) {
      assignedCounts.getAndAdd(hashValues(Kind.OTHER_VALUES, row), 1);
      return key;
    }
    key = takeFromGroup(hashValues(Kind.FOREIGN_VALUES, row));
    if (key != null) {
      assignedCounts.getAndAdd(startHash(Kind.FOREIGN, row).getAsLong(), 1);
    }
    return key;
  }

  /** Returns whether the endpoints of {@code row} have a foreign edge that no row was assigned. */
  public boolean hasUnassignedForeignEdge(PutEdge row) {
    return hasUnassignedEdge(startHash(Kind.FOREIGN, row).getAsLong());
  }

  /** Returns whether an edge that no row was assigned has the values of {@code row}. */
  public boolean hasUnassignedEqualEdge(PutEdge row) {
    return hasUnassignedEdge(hashValues(Kind.OTHER_VALUES, row));
  }

  @Override
  public void close() throws IOException {
    try (counts;
        assignedCounts) {
      keys.close();
    }
  }

  private boolean hasUnassignedEdge(long group) {
    return counts.getValue(group) > assignedCounts.getValue(group);
  }

  private void addToGroup(long group, String key) {
    keys.addEntry(group + " " + counts.getAndAdd(group, 1), key.getBytes(UTF_8));
  }

  private @Nullable String takeFromGroup(long group) {
    return hasUnassignedEdge(group)
        ? new String(
            requireNonNull(keys.findFirstValue(group + " " + assignedCounts.getAndAdd(group, 1))),
            UTF_8)
        : null;
  }

  private static long hashKey(PutEdge edge, String key) {
    return startHash(Kind.KEY, edge).putString(key).getAsLong();
  }

  private static long hashRowHash(PutEdge edge, long rowHash) {
    return startHash(Kind.ROW_HASH, edge).putLong(rowHash).getAsLong();
  }

  private static long hashValues(Kind kind, PutEdge edge) {
    HashStream64 hash = startHash(kind, edge).putLong(edge.getTimestampMs());
    edge.getPropertiesList().stream()
        .sorted(Comparator.comparing(Property::getName))
        .forEach(property -> hash.putByteArray(property.toByteArray()));
    return hash.getAsLong();
  }

  private static HashStream64 startHash(Kind kind, PutEdge edge) {
    HashStream64 hash =
        Hashing.xxh3_64().hashStream().putString(kind.name()).putString(edge.getLabel());
    for (VertexId vertex : List.of(edge.getSource(), edge.getTarget())) {
      hash.putString(vertex.getLabel()).putString(vertex.getKey());
    }
    return hash;
  }
}
