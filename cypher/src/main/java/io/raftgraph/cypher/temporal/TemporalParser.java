package io.raftgraph.cypher.temporal;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.value.ValueType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the ISO 8601 forms of instants and durations into maps of fields. */
final class TemporalParser {
  private static final String DATE =
      "(?<year>\\d{4}|[+-]\\d{1,9}(?=-|$))(?:-?(?:(?<month>\\d{2})(?:-?(?<day>\\d{2}))?|W(?<week>\\d{2})(?:-?(?<dayofweek>\\d))?|Q(?<quarter>\\d)(?:-?(?<dayofquarter>\\d{2}))?|(?<ordinalday>\\d{3})))?";
  private static final String TIME =
      "(?<hour>\\d{2})(?::?(?<minute>\\d{2})(?::?(?<second>\\d{2})(?:[.,](?<nanosecond>\\d{1,9}))?)?)?";
  private static final String OFFSET = "(?<offset>Z|[+-]\\d{2}(?::?\\d{2}){0,2})?";
  private static final Map<ValueType, Pattern> INSTANT_PATTERNS =
      Map.of(
          ValueType.DATE, Pattern.compile(DATE),
          ValueType.LOCAL_TIME, Pattern.compile("T?" + TIME),
          ValueType.TIME, Pattern.compile("T?" + TIME + OFFSET),
          ValueType.LOCAL_DATE_TIME, Pattern.compile(DATE + "(?:T" + TIME + ")?"),
          ValueType.DATE_TIME,
              Pattern.compile(DATE + "(?:T" + TIME + OFFSET + "(?:\\[(?<timezone>[^\\]]+)])?)?"));
  private static final String AMOUNT = "[+-]?\\d{1,19}(?:[.,]\\d{1,19})?";
  private static final List<Pattern> DURATION_PATTERNS =
      List.of(
          Pattern.compile(
              "P(?=.)(?:(?<years>#)Y)?(?:(?<months>#)M)?(?:(?<weeks>#)W)?(?:(?<days>#)D)?(?:T(?=.)(?:(?<hours>#)H)?(?:(?<minutes>#)M)?(?:(?<seconds>#)S)?)?"
                  .replace("#", AMOUNT),
              Pattern.CASE_INSENSITIVE),
          Pattern.compile(
              "P(?<years>\\d{4})-?(?<months>\\d{2})-?(?<days>\\d{2})T(?<hours>\\d{2}):?(?<minutes>\\d{2}):?(?<seconds>\\d{2}(?:[.,]\\d{1,9})?)"));

  private TemporalParser() {}

  static Temporal parseInstant(ValueType type, String text, Instant now) {
    Map<String, String> groups =
        matchGroups(List.of(requireNonNull(INSTANT_PATTERNS.get(type))), text, type);
    String offset = groups.remove("offset");
    String zone = groups.remove("timezone");
    groups.computeIfPresent("nanosecond", (_, digits) -> digits + "0".repeat(9 - digits.length()));
    Map<String, Object> fields = new HashMap<>();
    groups.forEach((name, digits) -> fields.put(name, Long.parseLong(digits)));
    if (offset != null || zone != null) {
      fields.put("timezone", requireNonNull(offset != null ? offset : zone));
    }
    Temporal instant = Instants.create(type, fields, now);
    if (offset != null && zone != null && instant instanceof ZonedDateTime zoned) {
      return ZonedDateTime.ofStrict(zoned.toLocalDateTime(), zoned.getOffset(), ZoneId.of(zone));
    }
    return instant;
  }

  static Map<String, BigDecimal> parseDuration(String text) {
    boolean negative = text.startsWith("-");
    Map<String, BigDecimal> amounts = new HashMap<>();
    matchGroups(DURATION_PATTERNS, negative ? text.substring(1) : text, ValueType.DURATION)
        .forEach(
            (unit, digits) -> {
              BigDecimal amount = new BigDecimal(digits.replace(',', '.'));
              amounts.put(unit, negative ? amount.negate() : amount);
            });
    return amounts;
  }

  private static Map<String, String> matchGroups(
      List<Pattern> patterns, String text, ValueType type) {
    for (Pattern pattern : patterns) {
      Matcher matcher = pattern.matcher(text);
      if (matcher.matches()) {
        Map<String, String> groups = new HashMap<>();
        for (String name : pattern.namedGroups().keySet()) {
          if (matcher.group(name) != null) {
            groups.put(name, matcher.group(name));
          }
        }
        return groups;
      }
    }
    throw new TemporalException("Cannot parse the string as a " + type);
  }
}
