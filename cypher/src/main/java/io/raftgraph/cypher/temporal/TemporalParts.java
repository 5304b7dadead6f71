package io.raftgraph.cypher.temporal;

import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalQueries;
import org.jspecify.annotations.Nullable;

/** The date, time and zone of a temporal value, each null if the value has none. */
record TemporalParts(@Nullable LocalDate date, @Nullable LocalTime time, @Nullable ZoneId zone) {
  static TemporalParts of(Object value) {
    if (!(value instanceof Temporal instant)) {
      throw Values.createTypeError(StaticType.INSTANT, value);
    }
    return new TemporalParts(
        instant.query(TemporalQueries.localDate()),
        instant.query(TemporalQueries.localTime()),
        instant.query(TemporalQueries.zone()));
  }

  LocalDate requireDate() {
    if (date == null) {
      throw new TemporalException("The value has no date");
    }
    return date;
  }

  LocalTime requireTime() {
    if (time == null) {
      throw new TemporalException("The value has no time of day");
    }
    return time;
  }

  /**
   * Builds a value of {@code type}. A time gets the offset that a named zone has at {@code now}.
   */
  Temporal build(ValueType type, Instant now) {
    LocalTime timeOfDay = time == null ? LocalTime.MIDNIGHT : time;
    ZoneId zoneOrUtc = zone == null ? ZoneOffset.UTC : zone;
    return switch (type) {
      case DATE -> requireDate();
      case LOCAL_TIME -> timeOfDay;
      case TIME ->
          OffsetTime.of(
              timeOfDay,
              date == null
                  ? zoneOrUtc.getRules().getOffset(now)
                  : date.atTime(timeOfDay).atZone(zoneOrUtc).getOffset());
      case LOCAL_DATE_TIME -> requireDate().atTime(timeOfDay);
      case DATE_TIME -> requireDate().atTime(timeOfDay).atZone(zoneOrUtc);
      default -> throw new IllegalArgumentException(type + " is not an instant type");
    };
  }

  static boolean hasDate(ValueType type) {
    return type != ValueType.TIME && type != ValueType.LOCAL_TIME;
  }

  static boolean hasZone(ValueType type) {
    return type == ValueType.TIME || type == ValueType.DATE_TIME;
  }
}
