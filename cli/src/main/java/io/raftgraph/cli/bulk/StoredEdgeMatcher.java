package io.raftgraph.cli.bulk;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cli.bulk.TableSource.EdgeRow;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import java.math.BigDecimal;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that an earlier import stored under another derived key, because it read another
 * spelling of their values or used positional keys. It reads the stored edges of every source in
 * the time range of the rows. Each stored edge is given to at most one row.
 */
final class StoredEdgeMatcher implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final StoredGraph graph;
  private final DerivedKeys keys;
  private final @Nullable EqualValues equalValues;
  private final LongSummaryStatistics timestamps = new LongSummaryStatistics();

  /** The edge ids that the rows have before any is assigned. */
  private final MappedLongMap rowEdgeIds = new MappedLongMap();

  /** The ids of the stored edges that belong to a row, including the assigned ones. */
  private final MappedLongMap storedRowEdgeIds = new MappedLongMap();

  private final MappedLongMap visitedSources = new MappedLongMap();

  /**
   * A candidate is the id of a stored edge with a derived key that no row has. It is listed under
   * two hashes: that of its values, and that of its values and its row's text.
   */
  private final MappedLongMap candidatesByHashAndIndex = new MappedLongMap();

  private final MappedLongMap candidateCountsByHash = new MappedLongMap();
  private final MappedLongMap nextIndexesByHash = new MappedLongMap();
  private final MappedLongMap rowHashesByCandidate = new MappedLongMap();
  private final MappedLongMap numbersByCandidate = new MappedLongMap();
  private long unassignedCount;

  private final DecimalSpellings spellings = new DecimalSpellings();

  /** The candidates that have the id of a row, but another spelling of one of its decimals. */
  private final MappedLongMap conflictingIds = new MappedLongMap();

  private boolean hasConflicts;

  /** What a row is if it has the values of a stored edge, but not the text of that edge's row. */
  enum EqualValues {
    MERGE,
    SEPARATE
  }

  StoredEdgeMatcher(StoredGraph graph, DerivedKeys keys, @Nullable EqualValues equalValues) {
    this.graph = graph;
    this.keys = keys;
    this.equalValues = equalValues;
  }

  /** {@code tables} are all tables of the import that have derived keys, in import order. */
  void assignStoredKeys(List<TableSource> tables) {
    tables.forEach(table -> table.readEdges(rows -> rows.forEach(this::addRow)));
    tables.forEach(table -> table.readEdges(this::readStoredEdges));
    tables.forEach(table -> assignCandidates(table, this::takeByText));
    if (equalValues != EqualValues.SEPARATE) {
      tables.forEach(table -> assignCandidates(table, row -> takeByValues(table, row)));
    }
    if (hasConflicts) {
      tables.forEach(table -> assignCandidates(table, row -> resolveConflict(table, row)));
    }
  }

  @Override
  public void close() {
    spellings.close();
    List.of(
            conflictingIds,
            rowEdgeIds,
            storedRowEdgeIds,
            visitedSources,
            candidatesByHashAndIndex,
            candidateCountsByHash,
            nextIndexesByHash,
            rowHashesByCandidate,
            numbersByCandidate)
        .forEach(MappedLongMap::close);
  }

  private void addRow(EdgeRow row) {
    timestamps.accept(row.edge().getTimestampMs());
    long id = hashId(toEdge(row.edge()));
    if (rowEdgeIds.getAndAdd(id, 1) == 0) {
      spellings.addRow(id, row.edge().getPropertiesList());
    }
  }

  private void readStoredEdges(List<EdgeRow> rows) {
    Step window =
        Step.newBuilder().setFromMs(timestamps.getMin()).setToMs(timestamps.getMax() + 1).build();
    graph
        .streamEdges(
            rows.stream()
                .map(EdgeRow::edge)
                .filter(
                    edge ->
                        visitedSources.getAndAdd(
                                hashSource(edge.getSource(), edge.getLabel()).getAsLong(), 1)
                            == 0)
                .map(
                    edge ->
                        StoredGraph.createPagedEdgeRead(
                            edge.getSource(),
                            window.toBuilder().addLabels(edge.getLabel()).build())))
        .forEach(this::addStoredEdge);
  }

  private void addStoredEdge(Edge edge) {
    long id = hashId(edge);
    if (spellings.hasConflict(id, edge.getPropertiesList())) {
      conflictingIds.getAndAdd(id, 1);
      hasConflicts = true;
    }
    if (rowEdgeIds.getValue(id) > 0 && conflictingIds.getValue(id) == 0) {
      storedRowEdgeIds.getAndAdd(id, 1);
    } else if (DerivedKeys.isDerivedKey(edge.getKey()) && rowHashesByCandidate.getValue(id) == 0) {
      addCandidate(hashValues(edge), id);
      addCandidate(hashValuesAndText(edge), id);
      rowHashesByCandidate.getAndAdd(id, DerivedKeys.readRowHash(edge.getKey()));
      numbersByCandidate.getAndAdd(id, DerivedKeys.readNumber(edge.getKey()));
      unassignedCount++;
    }
  }

  private void addCandidate(long hash, long candidate) {
    candidatesByHashAndIndex.getAndAdd(
        HASHER.hashLongLongToLong(hash, candidateCountsByHash.getAndAdd(hash, 1)), candidate);
  }

  private void assignCandidates(
      TableSource table, Function<EdgeRow, OptionalLong> candidateSource) {
    if (unassignedCount == 0 && !hasConflicts) {
      return;
    }
    // The pass reads the keys on other threads, so the assignments take effect after it.
    try (MappedLongMap candidatesByRowId = new MappedLongMap()) {
      table.readEdges(
          rows -> {
            for (EdgeRow row : rows) {
              if (storedRowEdgeIds.getValue(hashId(toEdge(row.edge()))) == 0
                  || hasUnresolvedConflict(row)) {
                candidateSource
                    .apply(row)
                    .ifPresent(candidate -> candidatesByRowId.getAndAdd(row.rowId(), candidate));
              }
            }
          });
      candidatesByRowId.forEachEntry(
          (rowId, candidate) ->
              keys.assignKey(
                  rowId,
                  rowHashesByCandidate.getValue(candidate),
                  numbersByCandidate.getValue(candidate)));
    }
  }

  private OptionalLong takeByText(EdgeRow row) {
    return takeCandidate(hashValuesAndText(toEdge(row.edge())));
  }

  /** An edge does not record whether its import dropped what distinguished it from {@code row}. */
  private OptionalLong takeByValues(TableSource table, EdgeRow row) {
    if (table.dropsInformation(row.row())) {
      return OptionalLong.empty();
    }
    OptionalLong candidate = takeCandidate(hashValues(toEdge(row.edge())));
    if (candidate.isPresent() && equalValues == null) {
      throw createAmbiguityError(
          table,
          row,
          "has the values of a stored edge that was imported from a row with other text");
    }
    return candidate;
  }

  private boolean hasUnresolvedConflict(EdgeRow row) {
    return hasConflicts
        && conflictingIds.getValue(hashId(toEdge(row.edge()))) > 0
        && !keys.hasAssignedKey(row.rowId());
  }

  /**
   * Returns a candidate with an unused key if {@code row} must not overwrite the edge with its id.
   */
  private OptionalLong resolveConflict(TableSource table, EdgeRow row) {
    if (!hasUnresolvedConflict(row)) {
      return OptionalLong.empty();
    }
    Edge edge = toEdge(row.edge());
    boolean belongsToAnotherRow = storedRowEdgeIds.getValue(hashId(edge)) > 0;
    if (belongsToAnotherRow || equalValues == EqualValues.SEPARATE) {
      return OptionalLong.of(allocateCandidate(edge));
    }
    if (equalValues == null) {
      throw createAmbiguityError(
          table,
          row,
          "differs from a stored edge in the spelling of a decimal in a string column, such as 1.10 for 1.1 (releases before 0.3.0 dropped such zeros)");
    }
    return OptionalLong.empty();
  }

  /** The key keeps the row hash, so {@link #takeByText} finds the edge in a later import. */
  private long allocateCandidate(Edge edge) {
    long rowHash = DerivedKeys.readRowHash(edge.getKey());
    while (true) {
      long number = DerivedKeys.OCCURRENCE_FLAG | nextIndexesByHash.getAndAdd(rowHash, 1);
      long id = hashId(edge.toBuilder().setKey(DerivedKeys.encodeKey(rowHash, number)).build());
      if (rowEdgeIds.getValue(id) == 0 && rowHashesByCandidate.getValue(id) == 0) {
        rowHashesByCandidate.getAndAdd(id, rowHash);
        numbersByCandidate.getAndAdd(id, number);
        return id;
      }
    }
  }

  private static RuntimeException createAmbiguityError(
      TableSource table, EdgeRow row, String cause) {
    return table
        .getFormat()
        .file()
        .createError(
            "line %d %s; add --equal-values merge if such rows are the same edges in another spelling, or --equal-values separate if they are new edges"
                .formatted(row.row().line(), cause));
  }

  /**
   * Returns the next unassigned candidate that is listed under {@code hash}, and marks it assigned.
   */
  private OptionalLong takeCandidate(long hash) {
    while (nextIndexesByHash.getValue(hash) < candidateCountsByHash.getValue(hash)) {
      long candidate =
          candidatesByHashAndIndex.getValue(
              HASHER.hashLongLongToLong(hash, nextIndexesByHash.getAndAdd(hash, 1)));
      if (storedRowEdgeIds.getAndAdd(candidate, 1) == 0) {
        unassignedCount--;
        return OptionalLong.of(candidate);
      }
    }
    return OptionalLong.empty();
  }

  private static Edge toEdge(PutEdge put) {
    return Edge.newBuilder()
        .setSource(put.getSource())
        .setLabel(put.getLabel())
        .setTarget(put.getTarget())
        .setKey(put.getKey())
        .setTimestampMs(put.getTimestampMs())
        .addAllProperties(put.getPropertiesList())
        .build();
  }

  private static HashStream64 hashSource(VertexId source, String label) {
    return HASHER
        .hashStream()
        .putString(source.getLabel())
        .putString(source.getKey())
        .putString(label);
  }

  private static HashStream64 hashEndpoints(Edge edge) {
    return hashSource(edge.getSource(), edge.getLabel())
        .putString(edge.getTarget().getLabel())
        .putString(edge.getTarget().getKey());
  }

  private static long hashId(Edge edge) {
    return hashEndpoints(edge).putString(edge.getKey()).getAsLong();
  }

  private static long hashValuesAndText(Edge edge) {
    return HASHER.hashLongLongToLong(hashValues(edge), DerivedKeys.readRowHash(edge.getKey()));
  }

  /** Covers everything but the key. An integer and a double with the same value are equal. */
  private static long hashValues(Edge edge) {
    long propertyHashSum = 0;
    for (Property property : edge.getPropertiesList()) {
      HashStream64 hash = HASHER.hashStream().putString(property.getName());
      switch (property.getKindCase()) {
        case INTEGER_VALUE -> hash.putString(Long.toString(property.getIntegerValue()));
        case DOUBLE_VALUE -> hash.putString(new BigDecimal(property.getDoubleValue()).toString());
        default -> hash.putByteArray(property.toByteArray());
      }
      propertyHashSum += hash.getAsLong();
    }
    return hashEndpoints(edge).putLong(edge.getTimestampMs()).putLong(propertyHashSum).getAsLong();
  }
}
