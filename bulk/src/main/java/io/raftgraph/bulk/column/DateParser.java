package io.raftgraph.bulk.column;

import io.raftgraph.bulk.input.InvalidRowException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts a date with an optional time and zone to epoch milliseconds. Thread-safe. */
public final class DateParser {
  /** The order of a numeric date that ends with the year. */
  public enum DateOrder {
    DMY,
    MDY
  }

  private static final List<String> UNAMBIGUOUS_PATTERNS =
      List.of(
          "uuuu-M-d",
          "uuuu/M/d",
          "uuuu.M.d",
          "[EEE, ]d MMM uuuu",
          "d MMMM uuuu",
          "d-MMM-uuuu",
          "MMM d[,] uuuu",
          "MMMM d[,] uuuu");
  private static final Pattern YEAR_LAST = Pattern.compile("\\d{1,2}[-/.]\\d{1,2}[-/.]\\d{4}");

  private final List<DateTimeFormatter> formats = new ArrayList<>();
  private final @Nullable DateOrder order;

  public DateParser(@Nullable DateOrder order) {
    this.order = order;
    UNAMBIGUOUS_PATTERNS.forEach(pattern -> formats.add(createFormat(pattern)));
    if (order != null) {
      for (String separator : List.of("/", ".", "-")) {
        formats.add(
            createFormat(
                (order == DateOrder.DMY ? "d/M/uuuu" : "M/d/uuuu").replace("/", separator)));
      }
    }
  }

  /** Reads a time without a zone in {@code defaultZone}. */
  public long parseDate(String text, ZoneId defaultZone) {
    for (DateTimeFormatter format : formats) {
      // Unlike parse, this neither throws on a mismatch nor validates the fields.
      ParsePosition position = new ParsePosition(0);
      try {
        TemporalAccessor fields = format.parseUnresolved(text, position);
        if (fields != null && position.getIndex() == text.length()) {
          return toEpochMs(fields, defaultZone);
        }
      } catch (DateTimeException | ArithmeticException _) {
        break;
      }
    }
    throw new InvalidRowException(
        order == null && YEAR_LAST.matcher(text).lookingAt()
            ? "is not an ISO date, and may start with the day or the month; add --date-order dmy or mdy"
            : "is not a valid date and time such as the ISO form 2024-01-31T23:59:00Z");
  }

  private static long toEpochMs(TemporalAccessor fields, ZoneId defaultZone) {
    int hour = getField(fields, ChronoField.HOUR_OF_DAY);
    if (fields.isSupported(ChronoField.AMPM_OF_DAY)) {
      hour =
          ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
              + 12 * getField(fields, ChronoField.AMPM_OF_DAY);
    }
    ZoneId zone = fields.query(TemporalQueries.offset());
    // In 2024-01-31-10:30, the last part may be a time or an offset. In UTC both give one instant.
    if (zone instanceof ZoneOffset offset
        && offset.getTotalSeconds() < 0
        && !fields.isSupported(ChronoField.HOUR_OF_DAY)
        && !defaultZone.normalized().equals(ZoneOffset.UTC)) {
      throw new DateTimeException("an offset without a time is ambiguous");
    }
    if (zone == null) {
      zone = Objects.requireNonNullElse(fields.query(TemporalQueries.zoneId()), defaultZone);
    }
    return LocalDate.of(
            getField(fields, ChronoField.YEAR),
            getField(fields, ChronoField.MONTH_OF_YEAR),
            getField(fields, ChronoField.DAY_OF_MONTH))
        .atTime(
            hour,
            getField(fields, ChronoField.MINUTE_OF_HOUR),
            getField(fields, ChronoField.SECOND_OF_MINUTE),
            getField(fields, ChronoField.NANO_OF_SECOND))
        .atZone(zone)
        .toInstant()
        .toEpochMilli();
  }

  private static int getField(TemporalAccessor fields, ChronoField field) {
    return fields.isSupported(field) ? field.checkValidIntValue(fields.getLong(field)) : 0;
  }

  private static DateTimeFormatter createFormat(String datePattern) {
    DateTimeFormatterBuilder format =
        new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(datePattern);
    for (String separator : List.of("'T'", "[,] ")) {
      format
          .optionalStart()
          .appendPattern(separator + "H:mm[:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .appendPattern("]]");
    }
    return format
        .appendPattern("[[ ]a][ ]")
        .optionalStart()
        .parseLenient()
        .appendOffset("+HH", "Z")
        .optionalEnd()
        .optionalStart()
        .appendLiteral("UTC")
        .appendOffset("+HH", "")
        .optionalEnd()
        .optionalStart()
        .appendLiteral("GMT")
        .appendOffset("+HH", "")
        .optionalEnd()
        .optionalStart()
        .appendLiteral('[')
        .appendZoneRegionId()
        .appendLiteral(']')
        .toFormatter(Locale.ENGLISH);
  }
}
