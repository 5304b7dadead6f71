package io.raftgraph.bulk.column;

import io.raftgraph.bulk.input.FieldType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The type of a property column.
 *
 * @param isArray whether a field holds several values, separated by semicolons
 * @param zone the zone of a timestamp that names none
 */
public record ColumnType(FieldType element, boolean isArray, ZoneId zone) {
  public static final ColumnType STRING = new ColumnType(FieldType.STRING, false);

  public ColumnType(FieldType element, boolean isArray) {
    this(element, isArray, ZoneOffset.UTC);
  }

  /** Returns the type of the stored value. */
  public FieldType getStoredType() {
    return isArray ? FieldType.LIST : element == FieldType.TIMESTAMP ? FieldType.INTEGER : element;
  }

  /** Accepts the type names of Neptune and Neo4j too. Returns null for an unknown name. */
  public static @Nullable ColumnType parseName(String name) {
    boolean isArray = name.endsWith("[]");
    FieldType element =
        switch (name.substring(0, name.length() - (isArray ? 2 : 0)).toLowerCase(Locale.ROOT)) {
          case "string", "char", "time", "localtime", "duration", "point" -> FieldType.STRING;
          case "integer", "int", "long", "short", "byte" -> FieldType.INTEGER;
          case "double", "float" -> FieldType.DOUBLE;
          case "boolean", "bool" -> FieldType.BOOLEAN;
          case "timestamp", "date", "datetime", "localdatetime" -> FieldType.TIMESTAMP;
          case "list" -> isArray ? null : FieldType.LIST;
          default -> null;
        };
    return element == null ? null : new ColumnType(element, isArray);
  }

  @Override
  public String toString() {
    return element.name().toLowerCase(Locale.ROOT) + (isArray ? "[]" : "");
  }
}
