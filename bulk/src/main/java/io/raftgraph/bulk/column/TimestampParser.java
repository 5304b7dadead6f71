package io.raftgraph.bulk.column;

import com.google.common.primitives.Longs;
import io.raftgraph.bulk.input.InvalidRowException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts epoch numbers to epoch milliseconds. */
public final class TimestampParser {
  /** The start of the year 10000. A later time almost surely has the wrong unit. */
  private static final double MAX_EPOCH_MS = 253_402_300_800_000.0;

  /** The unit of a numeric timestamp. */
  public enum EpochUnit {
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

  public static long parseNumber(String number, @Nullable EpochUnit unit) {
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
}
