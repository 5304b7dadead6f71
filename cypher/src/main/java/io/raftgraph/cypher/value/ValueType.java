package io.raftgraph.cypher.value;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;

/** The runtime types, in the ascending order of {@code ORDER BY}. Numbers sort together. */
public enum ValueType {
  MAP("Map"),
  VERTEX("Node"),
  EDGE("Relationship"),
  LIST("List"),
  PATH("Path"),
  DATE_TIME("DateTime"),
  LOCAL_DATE_TIME("LocalDateTime"),
  DATE("Date"),
  TIME("Time"),
  LOCAL_TIME("LocalTime"),
  DURATION("Duration"),
  STRING("String"),
  BOOLEAN("Boolean"),
  INTEGER("Integer"),
  FLOAT("Float"),
  NULL("Null");

  private final String displayName;

  ValueType(String displayName) {
    this.displayName = displayName;
  }

  public static ValueType of(Object value) {
    return switch (value) {
      case Long _ -> INTEGER;
      case String _ -> STRING;
      case Null _ -> NULL;
      case Double _ -> FLOAT;
      case Boolean _ -> BOOLEAN;
      case VertexId _ -> VERTEX;
      case Edge _ -> EDGE;
      case GraphPath _ -> PATH;
      case List<?> _ -> LIST;
      case Map<?, ?> _ -> MAP;
      case ZonedDateTime _ -> DATE_TIME;
      case LocalDateTime _ -> LOCAL_DATE_TIME;
      case LocalDate _ -> DATE;
      case OffsetTime _ -> TIME;
      case LocalTime _ -> LOCAL_TIME;
      case CypherDuration _ -> DURATION;
      default ->
          throw new CypherException(
              ErrorKind.TYPE_ERROR, value.getClass().getName() + " is not a Cypher type");
    };
  }

  @Override
  public String toString() {
    return displayName;
  }
}
