package io.raftgraph.cli.bulk;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts ISO-style dates and times, and epoch numbers, to epoch milliseconds. */
final class TimestampParser {
  /** The start of the year 10000. A later time almost surely has the wrong unit. */
  private static final double MAX_EPOCH_MS = 253_402_300_800_000.0;

  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ]['UTC']")
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .optionalStart()
          .appendLiteral('[')
          .appendZoneRegionId()
          .appendLiteral(']')
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** The unit of a numeric timestamp. */
  enum EpochUnit {
    S(3, TimeUnit.SECONDS),
    MS(0, TimeUnit.MILLISECONDS),
    US(-3, TimeUnit.MICROSECONDS),
    NS(-6, TimeUnit.NANOSECONDS);

    private final int exponentToMs;
    private final TimeUnit timeUnit;

    EpochUnit(int exponentToMs, TimeUnit timeUnit) {
      this.timeUnit = timeUnit;
      this.exponentToMs = exponentToMs;
    }
  }

  private TimestampParser() {}

  static long parseNumber(String number, @Nullable EpochUnit unit) {
    if (unit == null) {
      throw new InvalidRowException(
          "is a number; if it counts from 1970, add --timestamp-unit s or ms");
    }
    Long integer = Longs.tryParse(number);
    double approximateMs =
        integer != null
            ? (double) unit.timeUnit.toMillis(integer)
            : Double.parseDouble(number) * Math.pow(10, unit.exponentToMs);
    if (Math.abs(approximateMs) >= MAX_EPOCH_MS) {
      throw new InvalidRowException("is beyond the year 9999; check --timestamp-unit");
    }
    if (integer != null && integer >= 0) {
      return unit.timeUnit.toMillis(integer);
    }
    // Rounding a BigDecimal with a huge negative exponent would take unbounded time.
    return Math.abs(approximateMs) < 0.5
        ? (long) Math.floor(approximateMs)
        : new BigDecimal(number)
            .movePointRight(unit.exponentToMs)
            .setScale(0, RoundingMode.FLOOR)
            .longValueExact();
  }

  /** Reads a time without a zone as UTC. */
  static long parseDate(String text) {
    String isoText =
        text.startsWith(" ", DATE_LENGTH)
            ? text.substring(0, DATE_LENGTH) + 'T' + text.substring(DATE_LENGTH + 1)
            : text;
    try {
      TemporalAccessor fields = FORMAT.parse(isoText);
      LocalTime time =
          Objects.requireNonNullElse(fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
      ZoneId zone = fields.query(TemporalQueries.offset());
      if (zone == null) {
        zone = Objects.requireNonNullElse(fields.query(TemporalQueries.zoneId()), ZoneOffset.UTC);
      }
      return LocalDate.from(fields).atTime(time).atZone(zone).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidRowException("is not an ISO date and time such as 2024-01-31T23:59:00Z");
    }
  }
}
