package io.raftgraph.cli.bulk;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cli.bulk.EmptyStrings.Comparison;
import io.raftgraph.cli.bulk.TableSource.EdgeRow;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that an earlier import stored under another derived key, because it read another
 * spelling of their values or used positional keys. It reads the stored edges of every source in
 * the time range of the rows, or at any time if {@link #needsAllTimestamps}. Each stored edge is
 * given to at most one row.
 */
final class StoredEdgeMatcher implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final StoredGraph graph;
  private final DerivedKeys keys;
  private final @Nullable EqualValues equalValues;
  private final boolean createsUnmatched;
  private final List<TableSource> tables;
  private final LongSummaryStatistics timestamps = new LongSummaryStatistics();

  /**
   * The variant of each row, by the edge id that it has before any is assigned. A variant is the
   * row's {@link #hashValuesAndText}, which separates rows that have one {@link #hashText}.
   */
  private final MappedLongMap variantsByEdgeId = new MappedLongMap();

  private final MappedLongMap variantsByTextAndIndex = new MappedLongMap();

  /** The ids of the stored edges that belong to a row, including the assigned ones. */
  private final MappedLongMap storedRowEdgeIds = new MappedLongMap();

  private final MappedLongMap visitedSources = new MappedLongMap();
  private final MappedLongMap visitedConflictSources = new MappedLongMap();

  /**
   * A candidate is the id of a stored edge with a derived key that no row has. {@link
   * #indexCandidate} lists it under several hashes.
   */
  private final MappedLongMap candidatesByHashAndIndex = new MappedLongMap();

  private final MappedLongMap candidateCountsByHash = new MappedLongMap();
  private final MappedLongMap nextIndexesByHash = new MappedLongMap();
  private final MappedLongMap rowHashesByCandidate = new MappedLongMap();
  private final MappedLongMap numbersByCandidate = new MappedLongMap();
  private long unassignedCount;

  private final DecimalSpellings spellings = new DecimalSpellings();
  private final EmptyStrings emptyStrings;

  /** The candidates that have the id of a row, but differ from it in what a key does not hash. */
  private final MappedLongMap conflictingIds = new MappedLongMap();

  private boolean hasAbsentStrings;
  private boolean hasConflicts;
  private boolean hasStableKeys = true;

  /** The kinds of inexact match that the candidates have, in the order of preference. */
  private final Set<Comparison> inexactComparisons = EnumSet.noneOf(Comparison.class);

  /** What a row is if it has the values of a stored edge, but not the text of that edge's row. */
  enum EqualValues {
    MERGE,
    SEPARATE
  }

  /** {@code tables} are all tables of the import that have derived keys, in import order. */
  StoredEdgeMatcher(
      StoredGraph graph, DerivedKeys keys, MappingOptions options, List<TableSource> tables) {
    this.graph = graph;
    this.keys = keys;
    this.tables = tables;
    equalValues = options.equalValues;
    createsUnmatched = options.createsUnmatched;
    emptyStrings =
        new EmptyStrings(
            tables.stream().flatMap(table -> table.getEmptyStringProperties().stream()).toList());
  }

  void assignStoredKeys() {
    tables.forEach(table -> table.readEdges(rows -> rows.forEach(this::addRow)));
    tables.forEach(table -> table.readEdges(this::readStoredEdges));
    if (hasAbsentStrings && !needsAllTimestamps()) {
      tables.forEach(table -> table.readEdges(this::readRetimedEdges));
    }
    tables.forEach(table -> assignCandidates(table, this::takeByText));
    inexactComparisons.forEach(this::assignInexactMatches);
    if (equalValues != EqualValues.SEPARATE) {
      tables.forEach(table -> assignCandidates(table, row -> takeByValues(table, row)));
    }
    if (hasConflicts) {
      tables.forEach(table -> assignCandidates(table, row -> resolveConflict(table, row)));
    }
    if (equalValues == EqualValues.MERGE && !createsUnmatched && unassignedCount > 0) {
      tables.forEach(
          table -> table.readEdges(rows -> rows.forEach(row -> checkUnmatchedRow(table, row))));
    }
  }

  /**
   * Returns whether the rows get the same edges after some of them are written. A write removes no
   * property, so an {@link Comparison#EXCHANGED} edge may then equal a later row. The order of
   * several changed candidates depends on their timestamps, which a write may change.
   */
  boolean hasStableKeys() {
    return hasStableKeys;
  }

  @Override
  public void close() {
    spellings.close();
    emptyStrings.close();
    List.of(
            conflictingIds,
            variantsByEdgeId,
            variantsByTextAndIndex,
            storedRowEdgeIds,
            visitedSources,
            visitedConflictSources,
            candidatesByHashAndIndex,
            candidateCountsByHash,
            nextIndexesByHash,
            rowHashesByCandidate,
            numbersByCandidate)
        .forEach(MappedLongMap::close);
  }

  private void addRow(EdgeRow row) {
    timestamps.accept(row.edge().getTimestampMs());
    Edge edge = toEdge(row.edge());
    long id = hashId(edge);
    if (variantsByEdgeId.getValue(id) != 0) {
      return;
    }
    long variant = hashValuesAndText(edge);
    variantsByEdgeId.getAndAdd(id, variant);
    long textHash = hashText(edge);
    List<Long> variants = listVariants(textHash);
    if (!variants.contains(variant)) {
      variantsByTextAndIndex.getAndAdd(
          HASHER.hashLongLongToLong(textHash, variants.size()), variant);
      hasAbsentStrings |= emptyStrings.hasAbsentProperty(edge.getPropertiesList());
      spellings.addRow(variant, edge.getPropertiesList());
      emptyStrings.addRow(variant, edge.getPropertiesList());
    }
  }

  private List<Long> listVariants(long textHash) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> variantsByTextAndIndex.getValue(HASHER.hashLongLongToLong(textHash, index)))
        .takeWhile(variant -> variant != 0)
        .toList();
  }

  /**
   * Returns whether a row's edge may have another key, or its key may belong to a different row.
   * Such an edge must be found even if its timestamp has changed.
   */
  private boolean needsAllTimestamps() {
    return equalValues != null || emptyStrings.hasEmptyString() || spellings.hasDecimals();
  }

  private void readStoredEdges(List<EdgeRow> rows) {
    Step window =
        needsAllTimestamps()
            ? Step.getDefaultInstance()
            : Step.newBuilder()
                .setFromMs(timestamps.getMin())
                .setToMs(timestamps.getMax() + 1)
                .build();
    graph
        .streamEdges(
            rows.stream()
                .map(EdgeRow::edge)
                .filter(edge -> markVisited(visitedSources, edge))
                .map(
                    edge ->
                        StoredGraph.createPagedEdgeRead(
                            edge.getSource(),
                            window.toBuilder().addLabels(edge.getLabel()).build())))
        .forEach(this::addStoredEdge);
  }

  /**
   * Reads the edges outside the time range that matter to rows with an absent string. The id of
   * such a row may belong to the edge of a row with {@code ""}. Only then are all keys of its
   * source read.
   */
  private void readRetimedEdges(List<EdgeRow> rows) {
    List<PutEdge> edges =
        rows.stream()
            .map(EdgeRow::edge)
            .filter(edge -> emptyStrings.hasAbsentProperty(edge.getPropertiesList()))
            .toList();
    readEdgesById(edges.stream());
    readEdgesById(
        graph
            .streamEdges(
                edges.stream()
                    .filter(edge -> conflictingIds.getValue(hashId(toEdge(edge))) > 0)
                    .filter(edge -> markVisited(visitedConflictSources, edge))
                    .map(
                        edge ->
                            StoredGraph.createPagedKeyRead(
                                edge.getSource(),
                                Step.newBuilder().addLabels(edge.getLabel()).build())))
            .filter(edge -> DerivedKeys.isDerivedKey(edge.getKey()))
            .filter(edge -> !listVariants(hashText(edge)).isEmpty())
            .map(
                edge ->
                    PutEdge.newBuilder()
                        .setSource(edge.getSource())
                        .setLabel(edge.getLabel())
                        .setTarget(edge.getTarget())
                        .setKey(edge.getKey())
                        .build()));
  }

  private void readEdgesById(Stream<PutEdge> edges) {
    graph
        .streamEdgesById(edges.filter(edge -> !isIndexed(hashId(toEdge(edge)))))
        .forEach(this::addStoredEdge);
  }

  private boolean isIndexed(long id) {
    return storedRowEdgeIds.getValue(id) != 0 || rowHashesByCandidate.getValue(id) != 0;
  }

  /** Returns false if {@code sources} already had the source and label of {@code edge}. */
  private static boolean markVisited(MappedLongMap sources, PutEdge edge) {
    return sources.getAndAdd(hashSource(edge.getSource(), edge.getLabel()).getAsLong(), 1) == 0;
  }

  private void addStoredEdge(Edge edge) {
    long id = hashId(edge);
    long variant = variantsByEdgeId.getValue(id);
    if (variant != 0 && compareVariant(variant, edge) != Comparison.EQUAL) {
      conflictingIds.getAndAdd(id, 1);
      hasConflicts = true;
    }
    if (variant != 0 && conflictingIds.getValue(id) == 0) {
      storedRowEdgeIds.getAndAdd(id, 1);
    } else if (DerivedKeys.isDerivedKey(edge.getKey()) && rowHashesByCandidate.getValue(id) == 0) {
      indexCandidate(edge, id);
      rowHashesByCandidate.getAndAdd(id, DerivedKeys.readRowHash(edge.getKey()));
      numbersByCandidate.getAndAdd(id, DerivedKeys.readNumber(edge.getKey()));
      unassignedCount++;
    }
  }

  private void indexCandidate(Edge edge, long id) {
    addCandidate(hashValues(edge), id);
    addCandidate(hashValuesAndText(edge), id);
    for (long variant : listVariants(hashText(edge))) {
      Comparison comparison = compareVariant(variant, edge);
      if (comparison != Comparison.CONFLICTING) {
        addCandidate(hashComparison(variant, comparison), id);
      }
      if (comparison == Comparison.OVERWRITTEN || comparison == Comparison.EXCHANGED) {
        inexactComparisons.add(comparison);
        if (variant == variantsByEdgeId.getValue(id)) {
          addCandidate(hashComparison(id, comparison), id);
        }
      }
    }
    if (equalValues == EqualValues.MERGE) {
      addCandidate(hashEndpoints(edge).getAsLong(), id);
    }
  }

  /** Compares only what a key does not hash, so other changes to {@code edge} have no effect. */
  private Comparison compareVariant(long variant, Edge edge) {
    return spellings.hasConflict(variant, edge.getPropertiesList())
        ? Comparison.CONFLICTING
        : emptyStrings.compareProperties(variant, edge.getPropertiesList());
  }

  private void addCandidate(long hash, long candidate) {
    candidatesByHashAndIndex.getAndAdd(
        HASHER.hashLongLongToLong(hash, candidateCountsByHash.getAndAdd(hash, 1)), candidate);
  }

  /**
   * Every row takes the edge with its own id first. If an earlier row wrote that edge, a resumed
   * import would assign it to the row with its id, and skip the earlier row.
   */
  private void assignInexactMatches(Comparison comparison) {
    long previousUnassignedCount = unassignedCount;
    for (TableSource table : tables) {
      assignCandidates(
          table, row -> takeCandidate(hashComparison(hashId(toEdge(row.edge())), comparison)));
    }
    tables.forEach(table -> assignCandidates(table, row -> takeByVariant(row, comparison)));
    if (comparison == Comparison.EXCHANGED && unassignedCount < previousUnassignedCount) {
      hasStableKeys = false;
    }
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
    OptionalLong unchanged = takeCandidate(hashValuesAndText(toEdge(row.edge())));
    return unchanged.isPresent() ? unchanged : takeByVariant(row, Comparison.EQUAL);
  }

  private OptionalLong takeByVariant(EdgeRow row, Comparison comparison) {
    long hash = hashComparison(hashValuesAndText(toEdge(row.edge())), comparison);
    OptionalLong candidate = takeCandidate(hash);
    if (candidate.isPresent() && candidateCountsByHash.getValue(hash) > 1) {
      hasStableKeys = false;
    }
    return candidate;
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
          "differs from a stored edge in a string column, as 1.10 differs from 1.1 (releases before 0.3.0 dropped such zeros)");
    }
    markAssigned(hashId(edge));
    return OptionalLong.empty();
  }

  /** A merge stores nothing, so a merged edge that has changed looks like that of another row. */
  private void checkUnmatchedRow(TableSource table, EdgeRow row) {
    Edge edge = toEdge(row.edge());
    if (storedRowEdgeIds.getValue(hashId(edge)) > 0) {
      return;
    }
    OptionalLong candidate = takeCandidate(hashEndpoints(edge).getAsLong());
    if (candidate.isPresent()) {
      String key =
          DerivedKeys.encodeKey(
              rowHashesByCandidate.getValue(candidate.getAsLong()),
              numbersByCandidate.getValue(candidate.getAsLong()));
      throw table
          .getFile()
          .createError(
              "line %d matches no stored edge, but its endpoints have the imported edge %s, which an earlier --equal-values merge may have matched before the edge changed; remove such rows if they are already stored, or add --create-unmatched if they are new edges"
                  .formatted(row.row().line(), InvalidRowException.quoteText(key)));
    }
  }

  /** The key keeps the row hash, so {@link #takeByText} finds the edge in a later import. */
  private long allocateCandidate(Edge edge) {
    long rowHash = DerivedKeys.readRowHash(edge.getKey());
    while (true) {
      long number = DerivedKeys.OCCURRENCE_FLAG | nextIndexesByHash.getAndAdd(rowHash, 1);
      long id = hashId(edge.toBuilder().setKey(DerivedKeys.encodeKey(rowHash, number)).build());
      if (variantsByEdgeId.getValue(id) == 0 && rowHashesByCandidate.getValue(id) == 0) {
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
      if (storedRowEdgeIds.getValue(candidate) == 0) {
        markAssigned(candidate);
        return OptionalLong.of(candidate);
      }
    }
    return OptionalLong.empty();
  }

  private void markAssigned(long candidate) {
    storedRowEdgeIds.getAndAdd(candidate, 1);
    unassignedCount--;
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

  /** Covers the id without the number of its key. */
  private static long hashText(Edge edge) {
    return hashEndpoints(edge).putLong(DerivedKeys.readRowHash(edge.getKey())).getAsLong();
  }

  private static long hashComparison(long variantOrId, Comparison comparison) {
    return HASHER.hashStream().putLong(variantOrId).putString(comparison.name()).getAsLong();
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
