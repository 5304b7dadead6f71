package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import java.time.temporal.Temporal;
import java.util.List;

/** The values that the store can hold. */
public final class StorableValues {
  private StorableValues() {}

  /**
   * Returns whether {@code value} is an integer, a finite float, a boolean, or a string that UTF-8
   * can encode.
   */
  public static boolean isScalar(Object value) {
    return switch (value) {
      case Long _, Boolean _ -> true;
      case Double number -> Double.isFinite(number);
      case String text -> !hasUnpairedSurrogate(text);
      default -> false;
    };
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      i += Character.charCount(codePoint);
    }
    return false;
  }

  static void checkProperty(String name, Object value) {
    if (name.isEmpty() || !isScalar(name)) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "A property name must be valid Unicode, and not empty");
    }
    for (Object element : value instanceof List<?> ? Values.asList(value) : List.of(value)) {
      if (element instanceof Temporal || element instanceof CypherDuration) {
        throw new CypherException(
            ErrorKind.UNSUPPORTED,
            "Storing a "
                + ValueType.of(element)
                + " in the property "
                + CypherException.quote(name)
                + " is not supported; store an integer such as datetime().epochMillis");
      }
      if (!isScalar(element)) {
        throw new CypherException(
            ErrorKind.TYPE_ERROR,
            "The property "
                + CypherException.quote(name)
                + " cannot hold this "
                + ValueType.of(element)
                + "; it takes a Unicode string, an integer, a finite float, a boolean, or a flat list of those");
      }
    }
  }
}
