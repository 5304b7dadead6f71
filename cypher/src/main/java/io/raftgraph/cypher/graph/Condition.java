package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A condition of a native filter on one stored property. Except for {@code EXISTS}, it holds only
 * if the property exists. Numbers compare by exact value, and strings by their UTF-8 bytes.
 */
public record Condition(String property, Relation relation, Object value) {
  /**
   * {@code IN} takes a list of scalars, {@code EXISTS} a boolean, {@code EQ} and {@code NE} a
   * scalar, {@code STARTS_WITH} a string, and the others a number or a string.
   */
  public enum Relation {
    EQ,
    NE,
    LT,
    LTE,
    GT,
    GTE,
    STARTS_WITH,
    IN,
    EXISTS
  }

  public static boolean meetsAll(Map<String, Object> properties, List<Condition> conditions) {
    return conditions.stream()
        .allMatch(condition -> condition.accepts(properties.get(condition.property)));
  }

  private boolean accepts(@Nullable Object stored) {
    if (stored == null) {
      return relation == Relation.EXISTS && value.equals(false);
    }
    Object result =
        switch (relation) {
          case EQ -> Comparisons.evaluateEquality(stored, value);
          case NE -> Comparisons.evaluateEquality(stored, value).equals(false);
          case LT -> Comparisons.evaluateInequality(stored, value, sign -> sign < 0);
          case LTE -> Comparisons.evaluateInequality(stored, value, sign -> sign <= 0);
          case GT -> Comparisons.evaluateInequality(stored, value, sign -> sign > 0);
          case GTE -> Comparisons.evaluateInequality(stored, value, sign -> sign >= 0);
          case STARTS_WITH -> stored instanceof String text && text.startsWith((String) value);
          case IN -> Comparisons.evaluateMembership(stored, Values.asList(value));
          case EXISTS -> value;
        };
    return result.equals(true);
  }
}
