package io.raftgraph.bulk.conversion;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.RowFormat;
import io.raftgraph.bulk.layout.TableLayout;
import io.raftgraph.bulk.lookup.ImportIndexes;
import io.raftgraph.bulk.lookup.PropertySets;
import io.raftgraph.client.Elements;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a table whose columns all have types. */
public final class TableSource implements ImportSource {
  /**
   * The rows of a table. The id of a row is {@code firstId} plus its index.
   *
   * @param hasher null if edges without a key column have the empty key
   * @param hasIgnoredColumns whether the hash covers a column that is not stored
   */
  public record Rows(
      long firstId,
      long count,
      long lastWellFormedIndex,
      @Nullable ToLongFunction<Row> hasher,
      boolean hasIgnoredColumns,
      IdentityCheck identities) {}

  private final TableLayout layout;
  private final @Nullable Column timestamp;
  private final ValueParser parser;
  private final ImportIndexes indexes;
  private final Rows rows;

  /** In the canonical order, so that neither the validator nor the server has to sort them. */
  private final List<Column> sortedProperties;

  public TableSource(
      TableLayout layout,
      @Nullable Column timestamp,
      ValueParser parser,
      ImportIndexes indexes,
      Rows rows) {
    this.layout = layout;
    this.timestamp = timestamp;
    this.parser = parser;
    this.indexes = indexes;
    this.rows = rows;
    sortedProperties =
        layout.properties().stream()
            .sorted(Comparator.comparing(column -> Slice.of(column.name())))
            .toList();
  }

  public static long readTimestamp(Column column, Row row, ValueParser parser) {
    try {
      return parser.parseTimestamp(
          column.readText(row).strip(),
          column.type() == null ? ZoneOffset.UTC : column.type().zone());
    } catch (InvalidRowException e) {
      throw column.createRejection(row, e.getReason());
    }
  }

  @Override
  public RowFormat getFormat() {
    return layout.table();
  }

  @Override
  public long getRowCount() {
    return rows.count;
  }

  @Override
  public boolean hasOnlyVertices() {
    return layout.element() instanceof TableLayout.VertexMapping;
  }

  @Override
  public Map<String, String> getPropertyTypes() {
    Map<String, String> types = new TreeMap<>();
    layout.properties().forEach(column -> types.put(column.name(), String.valueOf(column.type())));
    return types;
  }

  @Override
  public void writeMutation(Row row, long rowIndex, WireWriter output) {
    if (row.syntaxError() != null) {
      throw new InvalidRowException(row.syntaxError());
    }
    if (hasOnlyVertices() && rowIndex > 0 && rowIndex == rows.lastWellFormedIndex) {
      rows.identities.rejectTotalsRow(row);
    }
    rows.identities.rejectMissingIdentity(row);
    int start =
        output.beginDelimitedField(
            hasOnlyVertices() ? Mutation.PUT_VERTEX_FIELD_NUMBER : Mutation.PUT_EDGE_FIELD_NUMBER);
    switch (layout.element()) {
      case TableLayout.VertexMapping vertex ->
          writeVertexId(output, PutVertex.VERTEX_FIELD_NUMBER, vertex.id().apply(row));
      case TableLayout.EdgeMapping edge -> {
        writeVertexId(output, PutEdge.SOURCE_FIELD_NUMBER, edge.source().apply(row));
        output.writeDelimitedTag(PutEdge.LABEL_FIELD_NUMBER).writeString(edge.label().apply(row));
        writeVertexId(output, PutEdge.TARGET_FIELD_NUMBER, edge.target().apply(row));
        output
            .writeDelimitedTag(PutEdge.KEY_FIELD_NUMBER)
            .writeString(
                edge.key() == null ? deriveKey(row, rowIndex) : edge.key().readRequiredText(row));
        output.writeVarintField(
            PutEdge.TIMESTAMP_MS_FIELD_NUMBER,
            timestamp == null ? 0 : readTimestamp(timestamp, row, parser));
        if (timestamp == null) {
          output.writeVarintField(
              PutEdge.TIMESTAMP_MERGE_FIELD_NUMBER, PutEdge.TimestampMerge.KEEP_VALUE);
        }
      }
    }
    writeProperties(row, rowIndex, output);
    output.endDelimited(start);
  }

  private String deriveKey(Row row, long rowIndex) {
    return rows.hasher == null
        ? ""
        : indexes.keys().getKey(rows.hasher.applyAsLong(row), rows.firstId + rowIndex);
  }

  public boolean hasDerivedKeys() {
    return rows.hasher != null
        && layout.element() instanceof TableLayout.EdgeMapping edge
        && edge.key() == null;
  }

  public boolean hasIgnoredColumns() {
    return rows.hasIgnoredColumns;
  }

  public boolean lacksTimestamps() {
    return timestamp == null && !hasOnlyVertices();
  }

  /** Adds the values of the rows that share a vertex to the {@link PropertySets}. */
  public void collectSetMembers() {
    if (!indexes.labels().hasRepeatedId() || sortedProperties.stream().noneMatch(Column::isSet)) {
      return;
    }
    ParallelPass.mapFile(
        layout.table(),
        (chunk, firstRowIndex) -> {
          List<PropertySets.Member> members = new ArrayList<>();
          for (int index = 0; index < chunk.size(); index++) {
            members.addAll(readSetMembers(chunk.get(index), firstRowIndex + index));
          }
          return members;
        },
        members -> members.forEach(indexes.sets()::addMember));
  }

  /** A row with an invalid field has no members. */
  private List<PropertySets.Member> readSetMembers(Row row, long rowIndex) {
    List<PropertySets.Member> members = new ArrayList<>();
    try {
      String key = row.syntaxError() == null ? findRepeatedKey(row) : null;
      if (key == null) {
        return List.of();
      }
      for (Column column : sortedProperties) {
        Object value = readValue(row, column);
        if (value != null && column.isSet()) {
          members.add(createMember(key, column, rowIndex, value));
        }
      }
      return members;
    } catch (InvalidRowException _) {
      return List.of();
    }
  }

  private PropertySets.Member createMember(String key, Column column, long rowIndex, Object value) {
    return new PropertySets.Member(
        key, column.name(), rows.firstId + rowIndex, Elements.createValue(value));
  }

  private @Nullable String findRepeatedKey(Row row) {
    if (indexes.labels().hasRepeatedId()
        && layout.element() instanceof TableLayout.VertexMapping vertex) {
      String key = vertex.id().apply(row).getKey();
      return indexes.labels().isRepeated(key) ? key : null;
    }
    return null;
  }

  private static void writeVertexId(WireWriter output, int fieldNumber, VertexId id) {
    int start = output.beginDelimitedField(fieldNumber);
    output.writeDelimitedTag(VertexId.LABEL_FIELD_NUMBER).writeString(id.getLabel());
    output.writeDelimitedTag(VertexId.KEY_FIELD_NUMBER).writeString(id.getKey());
    output.endDelimited(start);
  }

  /** {@link PutVertex} and {@link PutEdge} have the same field number for properties. */
  private static void writeProperty(WireWriter output, String name, Object value) {
    int start = output.beginDelimitedField(PutEdge.PROPERTIES_FIELD_NUMBER);
    output.writeDelimitedTag(Property.NAME_FIELD_NUMBER).writeString(name);
    if (value instanceof String text) {
      output.writeDelimitedTag(Property.STRING_VALUE_FIELD_NUMBER).writeString(text);
    } else {
      output.writeRaw(
          (value instanceof Value message ? message : Elements.createValue(value)).toByteArray());
    }
    output.endDelimited(start);
  }

  private void writeProperties(Row row, long rowIndex, WireWriter output) {
    String repeatedKey = findRepeatedKey(row);
    for (Column column : sortedProperties) {
      Object value = readValue(row, column);
      if (value != null && repeatedKey != null && column.isSet()) {
        value = indexes.sets().findUnion(createMember(repeatedKey, column, rowIndex, value));
      }
      if (value != null) {
        writeProperty(output, column.name(), value);
      }
    }
  }

  private @Nullable Object readValue(Row row, Column column) {
    if (!parser.hasValue(row, column)) {
      return null;
    }
    String text = column.readText(row);
    try {
      return parser.parseValue(text, requireNonNull(column.type()));
    } catch (InvalidRowException e) {
      String option =
          parser.isAmbiguousNumber(text)
              ? "--decimal-separator"
              : "--null, or --type unless the schema declares the property";
      throw column.createRejection(row, e.getReason() + "; correct it or use " + option);
    }
  }
}
