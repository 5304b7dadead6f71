package io.raftgraph.index.list;

/** The columns of an edge half. The listed properties of its label follow the constant ones. */
public final class Columns {
  public static final int NEIGHBOR = 0;
  public static final int TIMESTAMP = 1;

  /** The length of the tail: the edge key and the values that are not in columns. */
  public static final int TAIL_LENGTH = 2;

  /** A bit for each property column that has no value. */
  public static final int EMPTY_MASK = 3;

  public static final int FIRST_PROPERTY = 4;

  private Columns() {}
}
