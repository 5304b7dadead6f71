package io.raftgraph.cypher.error;

import org.jspecify.annotations.Nullable;

/**
 * A location in a statement's text. {@code line} and {@code column} start at 1 and {@code offset}
 * at 0; all count code points.
 */
public record Position(int line, int column, int offset) {
  /** All positions are equal, so that syntax trees compare by structure alone. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position;
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public String toString() {
    return "line " + line + ", column " + column + " (offset: " + offset + ")";
  }
}
