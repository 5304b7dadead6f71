package io.raftgraph.cypher.temporal;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Builds durations from text, from a map of units, or from two instants. */
public final class Durations {
  private Durations() {}

  public static CypherDuration create(Object source) {
    if (source instanceof CypherDuration duration) {
      return duration;
    }
    if (source instanceof String text) {
      return sumAmounts(TemporalParser.parseDuration(text));
    }
    Map<String, BigDecimal> amounts = new HashMap<>();
    Values.asMap(source)
        .forEach(
            (unit, amount) -> amounts.put(unit.toLowerCase(Locale.ROOT), Values.toDecimal(amount)));
    return sumAmounts(amounts);
  }

  private static CypherDuration sumAmounts(Map<String, BigDecimal> amounts) {
    BigDecimal months =
        removeAmounts(amounts, Map.of("years", 12.0, "quarters", 3.0, "months", 1.0));
    BigDecimal days = removeAmounts(amounts, Map.of("weeks", 7.0, "days", 1.0));
    BigDecimal seconds =
        removeAmounts(
            amounts,
            Map.of(
                "hours",
                3600.0,
                "minutes",
                60.0,
                "seconds",
                1.0,
                "milliseconds",
                1e-3,
                "microseconds",
                1e-6,
                "nanoseconds",
                1e-9));
    if (!amounts.isEmpty()) {
      throw new TemporalException(
          "Unknown unit " + CypherException.quote(amounts.keySet().iterator().next()));
    }
    return CypherDuration.approximate(months, days, seconds);
  }

  private static BigDecimal removeAmounts(
      Map<String, BigDecimal> amounts, Map<String, Double> factors) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Map.Entry<String, Double> factor : factors.entrySet()) {
      BigDecimal amount = amounts.remove(factor.getKey());
      if (amount != null) {
        sum = sum.add(amount.multiply(BigDecimal.valueOf(factor.getValue())));
      }
    }
    return sum;
  }

  /**
   * Measures from {@code from} to {@code to} in {@code units}, which are among months, days and
   * seconds. An instant without a date or a zone takes that of the other.
   */
  public static CypherDuration measureBetween(Object from, Object to, Set<ChronoUnit> units) {
    ZonedDateTime start = complete(from, to);
    ZonedDateTime end = complete(to, from);
    boolean bothHaveDates =
        TemporalParts.of(from).date() != null && TemporalParts.of(to).date() != null;
    long months =
        bothHaveDates && units.contains(ChronoUnit.MONTHS)
            ? start.until(end, ChronoUnit.MONTHS)
            : 0;
    start = start.plusMonths(months);
    long days =
        bothHaveDates && units.contains(ChronoUnit.DAYS) ? start.until(end, ChronoUnit.DAYS) : 0;
    start = start.plusDays(days);
    return CypherDuration.of(
        months,
        days,
        units.contains(ChronoUnit.SECONDS) ? Duration.between(start, end) : Duration.ZERO);
  }

  private static ZonedDateTime complete(Object instant, Object other) {
    if (instant instanceof ZonedDateTime zoned) {
      return zoned;
    }
    TemporalParts own = TemporalParts.of(instant);
    TemporalParts fallback = TemporalParts.of(other);
    LocalDate date =
        own.date() != null
            ? own.date()
            : Objects.requireNonNullElse(fallback.date(), LocalDate.EPOCH);
    return (ZonedDateTime)
        new TemporalParts(date, own.time(), own.zone() != null ? own.zone() : fallback.zone())
            .build(ValueType.DATE_TIME, Instant.EPOCH);
  }
}
