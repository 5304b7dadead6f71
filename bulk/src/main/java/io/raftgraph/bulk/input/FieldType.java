package io.raftgraph.bulk.input;

import io.raftgraph.protocol.v1.Property;

/** How the text of a field becomes a value. */
public enum FieldType {
  STRING,
  INTEGER,
  DOUBLE,
  BOOLEAN,
  /** A date and time, stored as integer epoch milliseconds. */
  TIMESTAMP,
  /** A JSON array. */
  LIST;

  /** Returns the type of a stored value of {@code kind}. */
  public static FieldType of(Property.KindCase kind) {
    return switch (kind) {
      case INTEGER_VALUE -> INTEGER;
      case DOUBLE_VALUE -> DOUBLE;
      case BOOLEAN_VALUE -> BOOLEAN;
      case LIST_VALUE -> LIST;
      case STRING_VALUE, KIND_NOT_SET -> STRING;
    };
  }

  public boolean isNumeric() {
    return this == INTEGER || this == DOUBLE;
  }

  /** Returns whether a filter can compare stored values of the two types. */
  public boolean isComparableWith(FieldType other) {
    return this == other || (isNumeric() && other.isNumeric());
  }
}
