package io.raftgraph.bulk.analysis;

import io.raftgraph.bulk.conversion.ConversionPipeline;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.lookup.DerivedKeys;
import io.raftgraph.bulk.lookup.KeyFormat;
import io.raftgraph.bulk.lookup.StoredEdgeIndex;
import io.raftgraph.bulk.stored.EdgeSearch;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.protocol.v1.PutEdge;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the format of an import's derived keys, and finds the rows that an earlier release or
 * another cluster has stored under other keys. Those rows keep them.
 *
 * @param tables the tables whose keys are derived
 * @param matchesCopiedRows whether the user has confirmed that equal values mean the same row. The
 *     key that another cluster has derived cannot tell
 */
record StoredKeyMatcher(
    List<TableSource> tables,
    DerivedKeys keys,
    StoredGraph graph,
    @Nullable String batch,
    boolean matchesCopiedRows) {
  private record EdgeRow(TableSource table, ConvertedRow.Accepted row, PutEdge edge) {}

  void resolveKeys(Set<String> labels) throws IOException {
    if (labels.isEmpty()) {
      return;
    }
    KeyFormat format = new KeyFormat(graph.readImportSecret(), batch);
    EdgeSearch search = graph.getEdgeSearch();
    List<String> oldLabels =
        labels.stream()
            .filter(
                label ->
                    format.hasSecret()
                        && search.hasEdges(label, format.selectForeignOrUnsaltedKeys()))
            .toList();
    // Without a secret, the cluster is below feature level 2 and cannot search for foreign keys.
    if (((isLegacyBatch() || !format.hasSecret()) && labels.stream().anyMatch(search::hasEdges))
        || oldLabels.stream()
            .anyMatch(label -> search.hasEdges(label, format.selectForeignKeys()))) {
      matchStoredEdges(format);
      return;
    }
    if (!oldLabels.isEmpty()) {
      forEachChunk(this::keepUnsaltedKeys);
    }
    keys.applyFormat(format);
  }

  private boolean isLegacyBatch() {
    return DerivedKeys.LEGACY_BATCH.equals(batch);
  }

  private void keepUnsaltedKeys(List<EdgeRow> rows) {
    Iterator<EdgeRow> iterator = rows.iterator();
    graph
        .streamExistence(rows.stream().map(EdgeRow::edge))
        .forEachOrdered(
            exists -> {
              String key = iterator.next().edge.getKey();
              if (exists) {
                keys.addStoredKey(key, key);
              }
            });
  }

  /** Reads the edges of each source once, so that the time is linear even for a hub. */
  private void matchStoredEdges(KeyFormat format) throws IOException {
    try (StoredEdgeIndex index = new StoredEdgeIndex(format)) {
      forEachChunk(
          rows ->
              graph.readOutEdges(
                  rows.stream().map(EdgeRow::edge).filter(index::addSource), index::addEdge));
      if (!format.hasSecret() && !isLegacyBatch() && !index.hasForeignEdges()) {
        keys.applyFormat(format);
        return;
      }
      index.buildTable();
      forEachChunk(
          rows ->
              rows.forEach(
                  row -> {
                    String storedKey = index.assignKey(row.edge);
                    if (storedKey != null) {
                      if (format.isForeign(storedKey)) {
                        checkMatchByValues(row);
                      }
                      keys.addStoredKey(row.edge.getKey(), storedKey);
                    }
                  }));
      keys.applyFormat(format);
      forEachChunk(rows -> rows.forEach(row -> requireUnambiguousRow(row, index)));
    }
  }

  private void checkMatchByValues(EdgeRow row) {
    String problem =
        "another cluster imported an edge of this batch with the same values, which may be this row or one that differs in ";
    if (row.table.hasIgnoredColumns()) {
      throw createRefusal(row, problem + "an ignored column");
    }
    // Without a batch, only an exact repeat of an import into this cluster is accepted.
    if (!matchesCopiedRows && batch != null) {
      throw row.row
          .file()
          .createError(
              row.row.line(),
              problem
                  + "its text, as 12.50 does from 12.5. Nothing was written. Add --match-copied-rows if such rows are the stored ones, or use a new --batch if they are new");
    }
  }

  private void requireUnambiguousRow(EdgeRow row, StoredEdgeIndex index) {
    if (index.containsKey(row.edge, row.edge.getKey())) {
      return;
    }
    String problem;
    if (index.hasUnassignedForeignEdge(row.edge)) {
      problem =
          "another cluster imported an edge of this batch between the same vertices, which equals no row and may be this one before a change";
    } else if (isLegacyBatch() && index.hasUnassignedEqualEdge(row.edge)) {
      problem =
          "an edge with another key has the same values, as after --equal-values of release 0.3.0, and may be this row";
    } else {
      return;
    }
    throw createRefusal(row, problem);
  }

  private static RuntimeException createRefusal(EdgeRow row, String problem) {
    return row.row
        .file()
        .createError(
            row.row.line(),
            problem
                + ". Nothing was written. Remove the rows that are stored, and import the others with a new --batch");
  }

  private void forEachChunk(Consumer<List<EdgeRow>> consumer) {
    for (TableSource table : tables) {
      ConversionPipeline.convertRows(
          table,
          0,
          _ -> {},
          rows ->
              consumer.accept(
                  rows.stream()
                      .filter(ConvertedRow.Accepted.class::isInstance)
                      .map(ConvertedRow.Accepted.class::cast)
                      .map(row -> new EdgeRow(table, row, row.decodeMutation().getPutEdge()))
                      .toList()));
    }
  }
}
