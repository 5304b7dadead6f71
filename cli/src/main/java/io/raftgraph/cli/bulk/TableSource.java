package io.raftgraph.cli.bulk;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.client.Elements;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a table whose columns all have types. */
final class TableSource implements ImportSource {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int DERIVED_KEY_BYTES = 12;

  private final TableLayout layout;
  private final @Nullable Column timestamp;
  private final ValueParser parser;
  private final long rowCount;
  private final long[] headerHashes;

  /** In the canonical order, so that neither the validator nor the server has to sort them. */
  private final List<Column> sortedProperties;

  TableSource(TableLayout layout, @Nullable Column timestamp, ValueParser parser, long rowCount) {
    this.layout = layout;
    this.timestamp = timestamp;
    this.parser = parser;
    this.rowCount = rowCount;
    sortedProperties =
        layout.properties().stream()
            .sorted(Comparator.comparing(column -> Slice.of(column.name())))
            .toList();
    headerHashes =
        layout.table().headers().stream()
            .mapToLong(header -> HASHER.hashCharsToLong(header.toLowerCase(Locale.ROOT)))
            .toArray();
  }

  static long readTimestamp(Column column, Row row, ValueParser parser) {
    try {
      return parser.parseTimestamp(column.readText(row).strip());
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
    return rowCount;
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
      }
    }
    writeProperties(row, output);
    output.endDelimited(start);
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
      output.writeRaw(Elements.createValue(value).toByteArray());
    }
    output.endDelimited(start);
  }

  private void writeProperties(Row row, WireWriter output) {
    for (Column column : sortedProperties) {
      String text = column.readText(row);
      if (!row.hasValue(column.index())
          || (text.isEmpty() && !ColumnType.STRING.equals(column.type()))) {
        continue;
      }
      try {
        writeProperty(
            output, column.name(), parser.parseValue(text, requireNonNull(column.type())));
      } catch (InvalidRowException e) {
        String option = parser.isAmbiguousNumber(text) ? "--decimal-separator" : "--type";
        throw column.createRejection(row, e.getReason() + "; correct it or use " + option);
      }
    }
  }

  /**
   * Returns 56 bits of a hash of the fields followed by 40 bits of {@code rowIndex}. The key
   * depends on neither the column order nor the types, so an import with corrected options updates
   * the same edges. Changing this function would duplicate every edge that is imported again.
   */
  private String deriveKey(Row row, long rowIndex) {
    long hash = 0;
    for (int index = 0; index < headerHashes.length; index++) {
      String text = row.values().get(index);
      if (!text.isEmpty()) {
        hash += HASHER.hashLongLongToLong(headerHashes[index], HASHER.hashCharsToLong(text));
      }
    }
    byte[] key =
        ByteBuffer.allocate(DERIVED_KEY_BYTES)
            .putLong((hash << Byte.SIZE) | (rowIndex >>> Integer.SIZE))
            .putInt((int) rowIndex)
            .array();
    return Base64.getUrlEncoder().encodeToString(key);
  }
}
