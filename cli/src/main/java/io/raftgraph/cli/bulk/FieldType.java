package io.raftgraph.cli.bulk;

/** How the text of a field becomes a value. */
enum FieldType {
  STRING,
  INTEGER,
  DOUBLE,
  BOOLEAN,
  /** A date and time, stored as integer epoch milliseconds. */
  TIMESTAMP,
  /** A JSON array. */
  LIST;

  boolean isNumeric() {
    return this == INTEGER || this == DOUBLE;
  }

  /** Returns whether a filter can compare stored values of the two types. */
  boolean isComparableWith(FieldType other) {
    return this == other || (isNumeric() && other.isNumeric());
  }
}
