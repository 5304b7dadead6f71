package io.raftgraph.cli.bulk;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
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

  TableSource(TableLayout layout, @Nullable Column timestamp, ValueParser parser, long rowCount) {
    this.layout = layout;
    this.timestamp = timestamp;
    this.parser = parser;
    this.rowCount = rowCount;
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
  public InputFile getFile() {
    return layout.table().file();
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
  public RowReader openRows(BufferedReader text) throws IOException {
    return layout.table().openRows(text);
  }

  @Override
  public Mutation convertRow(Row row, long rowIndex) {
    if (row.syntaxError() != null) {
      throw new InvalidRowException(row.syntaxError());
    }
    Mutation.Builder mutation = Mutation.newBuilder();
    switch (layout.element()) {
      case TableLayout.VertexMapping vertex ->
          mutation.setPutVertex(
              PutVertex.newBuilder()
                  .setVertex(vertex.id().apply(row))
                  .addAllProperties(readProperties(row)));
      case TableLayout.EdgeMapping edge ->
          mutation.setPutEdge(
              PutEdge.newBuilder()
                  .setSource(edge.source().apply(row))
                  .setLabel(edge.label().apply(row))
                  .setTarget(edge.target().apply(row))
                  .setKey(
                      edge.key() == null
                          ? deriveKey(row, rowIndex)
                          : edge.key().readRequiredText(row))
                  .setTimestampMs(timestamp == null ? 0 : readTimestamp(timestamp, row, parser))
                  .addAllProperties(readProperties(row)));
    }
    return mutation.build();
  }

  private List<Property> readProperties(Row row) {
    List<Property> properties = new ArrayList<>(layout.properties().size());
    for (Column column : layout.properties()) {
      String text = column.readText(row);
      if (!row.hasValue(column.index())
          || (text.isEmpty() && !ColumnType.STRING.equals(column.type()))) {
        continue;
      }
      try {
        properties.add(
            Elements.createProperty(
                column.name(), parser.parseValue(text, requireNonNull(column.type()))));
      } catch (InvalidRowException e) {
        String option = parser.isAmbiguousNumber(text) ? "--decimal-separator" : "--type";
        throw column.createRejection(row, e.getReason() + "; correct it or use " + option);
      }
    }
    return properties;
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
