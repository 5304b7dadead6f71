package io.raftgraph.cypher.temporal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds the five instant types from text, from a map of fields, or from another instant. */
public final class Instants {
  private final ValueType type;
  private final Instant now;

  /** The fields that are not consumed yet, by lower-case name. */
  private final Map<String, Object> fields = new TreeMap<>();

  private Instants(ValueType type, Map<String, Object> givenFields, Instant now) {
    this.type = type;
    this.now = now;
    givenFields.forEach((name, value) -> fields.put(name.toLowerCase(Locale.ROOT), value));
  }

  public static Temporal create(ValueType type, Object source, Instant now) {
    return switch (source) {
      case String text -> TemporalParser.parseInstant(type, text, now);
      case Map<?, ?> map -> new Instants(type, Values.asMap(map), now).buildFromFields();
      default -> convert(type, source, now);
    };
  }

  public static Temporal getCurrent(ValueType type, Object zone, Instant now) {
    return convert(type, now.atZone(ZoneId.of(Values.asString(zone))), now);
  }

  /** Keeps the offset of a time that a change of daylight saving time makes ambiguous. */
  private static Temporal convert(ValueType type, Object source, Instant now) {
    if (source instanceof ZonedDateTime zoned && TemporalParts.hasZone(type)) {
      return type == ValueType.TIME ? zoned.toOffsetDateTime().toOffsetTime() : zoned;
    }
    TemporalParts parts = TemporalParts.of(source);
    if (!TemporalParts.hasDate(type)) {
      parts.requireTime();
    }
    return parts.build(type, now);
  }

  /** Truncates {@code source} to {@code unit}, then replaces the fields in {@code overrides}. */
  public static Temporal truncate(
      ValueType type, String unit, Object source, Map<String, Object> overrides, Instant now) {
    TemporalParts parts = TemporalParts.of(source);
    Instants builder = new Instants(type, overrides, now);
    String unitName = unit.toLowerCase(Locale.ROOT);
    ChronoUnit timeUnit =
        switch (unitName) {
          case "day" -> ChronoUnit.DAYS;
          case "hour" -> ChronoUnit.HOURS;
          case "minute" -> ChronoUnit.MINUTES;
          case "second" -> ChronoUnit.SECONDS;
          case "millisecond" -> ChronoUnit.MILLIS;
          case "microsecond" -> ChronoUnit.MICROS;
          default -> null;
        };
    LocalDate date = timeUnit == null ? truncateDate(parts.requireDate(), unitName) : parts.date();
    LocalTime time =
        timeUnit == null || timeUnit == ChronoUnit.DAYS
            ? LocalTime.MIDNIGHT
            : parts.requireTime().truncatedTo(timeUnit);
    if (timeUnit == ChronoUnit.MILLIS || timeUnit == ChronoUnit.MICROS) {
      builder.fields.putIfAbsent("millisecond", time.getLong(ChronoField.MILLI_OF_SECOND));
    }
    if (timeUnit == ChronoUnit.MICROS) {
      builder.fields.putIfAbsent("microsecond", time.getLong(ChronoField.MICRO_OF_SECOND) % 1000);
    }
    ZoneId zone = builder.removeZone();
    Temporal result =
        builder.applyFields(new TemporalParts(date, time, zone == null ? parts.zone() : zone));
    return zone == null ? keepOffset(result, source) : result;
  }

  /** Chooses the offset of {@code source} if the local time of {@code result} occurs twice. */
  private static Temporal keepOffset(Temporal result, @Nullable Object source) {
    return result instanceof ZonedDateTime zoned && source instanceof ZonedDateTime original
        ? ZonedDateTime.ofLocal(zoned.toLocalDateTime(), zoned.getZone(), original.getOffset())
        : result;
  }

  private static LocalDate truncateDate(LocalDate date, String unit) {
    return switch (unit) {
      case "millennium" -> LocalDate.of(Math.floorDiv(date.getYear(), 1000) * 1000, 1, 1);
      case "century" -> LocalDate.of(Math.floorDiv(date.getYear(), 100) * 100, 1, 1);
      case "decade" -> LocalDate.of(Math.floorDiv(date.getYear(), 10) * 10, 1, 1);
      case "year" -> date.withDayOfYear(1);
      case "weekyear" -> date.with(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 1).with(DayOfWeek.MONDAY);
      case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case "month" -> date.withDayOfMonth(1);
      case "week" -> date.with(DayOfWeek.MONDAY);
      default -> throw new TemporalException("The unit of the truncation is unknown");
    };
  }

  private Temporal buildFromFields() {
    if (fields.keySet().equals(Set.of("timezone"))) {
      return getCurrent(type, requireNonNull(fields.get("timezone")), now);
    }
    ZoneId zone = removeZone();
    Object base = removeBaseInstant(zone == null ? ZoneOffset.UTC : zone);
    Object dateSource = fields.containsKey("date") ? fields.remove("date") : base;
    Object timeSource = fields.containsKey("time") ? fields.remove("time") : base;
    TemporalParts timeParts =
        timeSource == null ? new TemporalParts(null, null, null) : TemporalParts.of(timeSource);
    LocalDate date =
        dateSource == null ? timeParts.date() : TemporalParts.of(dateSource).requireDate();
    if (timeSource == null && !TemporalParts.hasDate(type) && !fields.containsKey("hour")) {
      throw new TemporalException("The field hour is missing");
    }
    Temporal result =
        keepOffset(
            applyFields(
                new TemporalParts(
                    date,
                    timeSource == null ? null : timeParts.requireTime(),
                    timeParts.zone() == null ? zone : timeParts.zone())),
            timeSource);
    if (zone != null && result instanceof ZonedDateTime zoned) {
      return zoned.withZoneSameInstant(zone);
    }
    return zone != null && result instanceof OffsetTime time
        ? time.withOffsetSameInstant(zone.getRules().getOffset(now))
        : result;
  }

  /** An epoch time has no zone of its own, so the other fields apply to it in {@code zone}. */
  private @Nullable Object removeBaseInstant(ZoneId zone) {
    if (fields.containsKey("epochmillis")) {
      return Instant.ofEpochMilli(removeInteger("epochmillis")).atZone(zone);
    }
    if (fields.containsKey("epochseconds")) {
      return Instant.ofEpochSecond(removeInteger("epochseconds")).atZone(zone);
    }
    return fields.remove("datetime");
  }

  private @Nullable ZoneId removeZone() {
    Object name = TemporalParts.hasZone(type) ? fields.remove("timezone") : null;
    return name == null ? null : ZoneId.of(Values.asString(name));
  }

  private Temporal applyFields(TemporalParts base) {
    LocalDate date = TemporalParts.hasDate(type) ? applyDateFields(base.date()) : base.date();
    LocalTime time = type == ValueType.DATE ? null : applyTimeFields(base.time());
    if (!fields.isEmpty()) {
      throw new TemporalException(
          "A "
              + type
              + " cannot take the field "
              + CypherException.quote(fields.keySet().iterator().next())
              + " here");
    }
    return new TemporalParts(date, time, base.zone()).build(type, now);
  }

  private LocalDate applyDateFields(@Nullable LocalDate base) {
    if (base == null && !fields.containsKey("year")) {
      throw new TemporalException("The field year is missing");
    }
    boolean weekBased = fields.containsKey("week") || fields.containsKey("dayofweek");
    // 4 January is always in week 1.
    Temporal date =
        base != null
            ? base
            : weekBased ? LocalDate.of(2000, 1, 4).with(DayOfWeek.MONDAY) : LocalDate.EPOCH;
    List<String> names =
        weekBased
            ? List.of("year", "week", "dayofweek")
            : fields.containsKey("quarter") || fields.containsKey("dayofquarter")
                ? List.of("year", "quarter", "dayofquarter")
                : fields.containsKey("ordinalday")
                    ? List.of("year", "ordinalday")
                    : List.of("year", "month", "day");
    return (LocalDate) setFields(date, names, base == null, weekBased);
  }

  private LocalTime applyTimeFields(@Nullable LocalTime base) {
    LocalTime time =
        (LocalTime)
            setFields(
                base == null ? LocalTime.MIDNIGHT : base,
                List.of("hour", "minute", "second"),
                base == null,
                false);
    long nanos = -1;
    long unitNanos = 1_000_000;
    long limitNanos = 1_000_000_000;
    for (String name : List.of("millisecond", "microsecond", "nanosecond")) {
      if (fields.containsKey(name)) {
        long amount = removeInteger(name);
        if (amount < 0 || amount >= limitNanos / unitNanos) {
          throw new TemporalException("Invalid value for " + name);
        }
        nanos = Math.max(nanos, 0) + amount * unitNanos;
        limitNanos = unitNanos;
      }
      unitNanos /= 1000;
    }
    return nanos < 0 ? time : time.with(ChronoField.NANO_OF_SECOND, nanos);
  }

  /** With {@code contiguous}, a field after a missing one stays unconsumed, and is then refused. */
  private Temporal setFields(
      Temporal base, List<String> names, boolean contiguous, boolean weekBased) {
    Temporal result = base;
    for (String name : names) {
      if (fields.containsKey(name)) {
        TemporalField field =
            TemporalFields.getField(weekBased && name.equals("year") ? "weekyear" : name);
        result =
            result.with(field, result.range(field).checkValidValue(removeInteger(name), field));
      } else if (contiguous) {
        break;
      }
    }
    return result;
  }

  private long removeInteger(String name) {
    return Values.asInteger(requireNonNull(fields.remove(name)));
  }
}
