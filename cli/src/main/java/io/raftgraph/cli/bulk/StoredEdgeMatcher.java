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

/**
 * Finds the rows that an earlier import stored under another derived key, because it read another
 * spelling of their values or used positional keys. It reads the stored edges of every source in
 * the time range of the rows. Each stored edge is given to at most one row.
 */
final class StoredEdgeMatcher implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final StoredGraph graph;
  private final DerivedKeys keys;
  private final LongSummaryStatistics timestamps = new LongSummaryStatistics();

  /** The edge ids that the rows have before any is assigned. */
  private final MappedLongMap rowEdgeIds = new MappedLongMap();

  private final MappedLongMap storedRowEdgeIds = new MappedLongMap();
  private final MappedLongMap visitedSources = new MappedLongMap();

  /** A candidate is a stored edge with a derived key that no row has. */
  private final MappedLongMap candidateCountsByValueHash = new MappedLongMap();

  private final MappedLongMap assignedCountsByValueHash = new MappedLongMap();
  private final MappedLongMap rowHashesByCandidate = new MappedLongMap();
  private final MappedLongMap numbersByCandidate = new MappedLongMap();
  private boolean hasCandidates;

  StoredEdgeMatcher(StoredGraph graph, DerivedKeys keys) {
    this.graph = graph;
    this.keys = keys;
  }

  /** {@code tables} are all tables of the import that have derived keys, in import order. */
  void assignStoredKeys(List<TableSource> tables) {
    tables.forEach(table -> table.readEdges(rows -> rows.forEach(this::addRow)));
    tables.forEach(table -> table.readEdges(this::readStoredEdges));
    if (!hasCandidates) {
      return;
    }
    for (TableSource table : tables) {
      // The pass reads the keys on other threads, so the assignments take effect after it.
      try (MappedLongMap candidatesByRowId = new MappedLongMap()) {
        table.readEdges(
            rows -> rows.forEach(row -> chooseCandidate(table, row, candidatesByRowId)));
        candidatesByRowId.forEachEntry(
            (rowId, candidate) ->
                keys.assignKey(
                    rowId,
                    rowHashesByCandidate.getValue(candidate),
                    numbersByCandidate.getValue(candidate)));
      }
    }
  }

  @Override
  public void close() {
    List.of(
            rowEdgeIds,
            storedRowEdgeIds,
            visitedSources,
            candidateCountsByValueHash,
            assignedCountsByValueHash,
            rowHashesByCandidate,
            numbersByCandidate)
        .forEach(MappedLongMap::close);
  }

  private void addRow(EdgeRow row) {
    timestamps.accept(row.edge().getTimestampMs());
    rowEdgeIds.getAndAdd(hashId(toEdge(row.edge())), 1);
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
    if (rowEdgeIds.getValue(id) > 0) {
      storedRowEdgeIds.getAndAdd(id, 1);
    } else if (DerivedKeys.isDerivedKey(edge.getKey())) {
      long valueHash = hashValues(edge);
      long candidate =
          HASHER.hashLongLongToLong(valueHash, candidateCountsByValueHash.getAndAdd(valueHash, 1));
      rowHashesByCandidate.getAndAdd(candidate, DerivedKeys.readRowHash(edge.getKey()));
      numbersByCandidate.getAndAdd(candidate, DerivedKeys.readNumber(edge.getKey()));
      hasCandidates = true;
    }
  }

  private void chooseCandidate(TableSource table, EdgeRow row, MappedLongMap candidatesByRowId) {
    Edge edge = toEdge(row.edge());
    if (storedRowEdgeIds.getValue(hashId(edge)) > 0) {
      return;
    }
    long valueHash = hashValues(edge);
    if (!hasUnassignedCandidate(valueHash)) {
      // The row may correct the type of a column from double to string.
      valueHash = hashValues(toEdge(table.convertJsonDecimals(row)));
    }
    if (hasUnassignedCandidate(valueHash) && !table.dropsInformation(row.row())) {
      candidatesByRowId.getAndAdd(
          row.rowId(),
          HASHER.hashLongLongToLong(valueHash, assignedCountsByValueHash.getAndAdd(valueHash, 1)));
    }
  }

  private boolean hasUnassignedCandidate(long valueHash) {
    return assignedCountsByValueHash.getValue(valueHash)
        < candidateCountsByValueHash.getValue(valueHash);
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
