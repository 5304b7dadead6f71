package io.raftgraph.cypher.temporal;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.value.CypherDuration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.util.Locale;

/** Reads components such as {@code .year} and {@code .epochMillis}, whose names ignore case. */
public final class TemporalFields {
  private TemporalFields() {}

  public static Object getComponent(Temporal instant, String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return switch (lowerCaseName) {
      case "timezone" -> ZoneId.from(instant).getId();
      case "offset" -> ZoneOffset.from(instant).getId();
      case "offsetminutes" -> instant.getLong(ChronoField.OFFSET_SECONDS) / 60;
      case "epochmillis" -> Instant.from(instant).toEpochMilli();
      default -> instant.getLong(getField(lowerCaseName));
    };
  }

  public static long getComponent(CypherDuration duration, String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "years" -> duration.months() / 12;
      case "quarters" -> duration.months() / 3;
      case "months" -> duration.months();
      case "weeks" -> duration.days() / 7;
      case "days" -> duration.days();
      case "hours" -> duration.seconds() / 3600;
      case "minutes" -> duration.seconds() / 60;
      case "seconds" -> duration.seconds();
      case "milliseconds" ->
          Math.addExact(Math.multiplyExact(duration.seconds(), 1000), duration.nanos() / 1_000_000);
      case "microseconds" ->
          Math.addExact(Math.multiplyExact(duration.seconds(), 1_000_000), duration.nanos() / 1000);
      case "nanoseconds" -> duration.getTime().toNanos();
      case "quartersofyear" -> duration.months() / 3 % 4;
      case "monthsofquarter" -> duration.months() % 3;
      case "monthsofyear" -> duration.months() % 12;
      case "daysofweek" -> duration.days() % 7;
      case "minutesofhour" -> duration.seconds() / 60 % 60;
      case "secondsofminute" -> duration.seconds() % 60;
      case "millisecondsofsecond" -> duration.nanos() / 1_000_000;
      case "microsecondsofsecond" -> duration.nanos() / 1000;
      case "nanosecondsofsecond" -> duration.nanos();
      default ->
          throw new TemporalException("A Duration has no component " + CypherException.quote(name));
    };
  }

  static TemporalField getField(String lowerCaseName) {
    return switch (lowerCaseName) {
      case "year" -> ChronoField.YEAR;
      case "quarter" -> IsoFields.QUARTER_OF_YEAR;
      case "month" -> ChronoField.MONTH_OF_YEAR;
      case "week" -> IsoFields.WEEK_OF_WEEK_BASED_YEAR;
      case "weekyear" -> IsoFields.WEEK_BASED_YEAR;
      case "day" -> ChronoField.DAY_OF_MONTH;
      case "ordinalday" -> ChronoField.DAY_OF_YEAR;
      case "dayofweek", "weekday" -> ChronoField.DAY_OF_WEEK;
      case "dayofquarter", "quarterday" -> IsoFields.DAY_OF_QUARTER;
      case "hour" -> ChronoField.HOUR_OF_DAY;
      case "minute" -> ChronoField.MINUTE_OF_HOUR;
      case "second" -> ChronoField.SECOND_OF_MINUTE;
      case "millisecond" -> ChronoField.MILLI_OF_SECOND;
      case "microsecond" -> ChronoField.MICRO_OF_SECOND;
      case "nanosecond" -> ChronoField.NANO_OF_SECOND;
      case "offsetseconds" -> ChronoField.OFFSET_SECONDS;
      case "epochseconds" -> ChronoField.INSTANT_SECONDS;
      default ->
          throw new TemporalException(
              "A temporal value has no component " + CypherException.quote(lowerCaseName));
    };
  }
}
