package io.raftgraph.cypher.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.function.UnaryOperator;

/**
 * A duration. Months, days and seconds are separate, because their lengths vary; {@code nanos} is
 * in [0, 10^9).
 */
public record CypherDuration(long months, long days, long seconds, int nanos) {
  public static final CypherDuration ZERO = new CypherDuration(0, 0, 0, 0);
  private static final long SECONDS_PER_DAY = 86_400;

  /** The average over the Gregorian calendar's cycle of 400 years. */
  private static final long SECONDS_PER_MONTH = 2_629_746;

  public static CypherDuration of(long months, long days, Duration time) {
    return new CypherDuration(months, days, time.toSeconds(), time.toNanosPart());
  }

  /** Carries the fraction of {@code months} to the days, and that of the days to the seconds. */
  public static CypherDuration approximate(BigDecimal months, BigDecimal days, BigDecimal seconds) {
    BigDecimal dayLength = BigDecimal.valueOf(SECONDS_PER_DAY);
    BigDecimal[] monthParts = months.divideAndRemainder(BigDecimal.ONE);
    BigDecimal[] dayParts =
        days.multiply(dayLength)
            .add(monthParts[1].multiply(BigDecimal.valueOf(SECONDS_PER_MONTH)))
            .divideAndRemainder(dayLength);
    // The first rounding removes the error of a non-terminating division.
    BigDecimal[] secondParts =
        seconds
            .add(dayParts[1])
            .setScale(15, RoundingMode.HALF_EVEN)
            .divideAndRemainder(BigDecimal.ONE);
    return of(
        monthParts[0].longValueExact(),
        dayParts[0].longValueExact(),
        Duration.ofSeconds(
            secondParts[0].longValueExact(), secondParts[1].movePointRight(9).longValue()));
  }

  public Duration getTime() {
    return Duration.ofSeconds(seconds, nanos);
  }

  public CypherDuration plus(CypherDuration other) {
    return of(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        getTime().plus(other.getTime()));
  }

  public CypherDuration negate() {
    return of(Math.negateExact(months), Math.negateExact(days), getTime().negated());
  }

  CypherDuration scale(UnaryOperator<BigDecimal> scaling) {
    return approximate(
        scaling.apply(BigDecimal.valueOf(months)),
        scaling.apply(BigDecimal.valueOf(days)),
        scaling.apply(getExactSeconds()));
  }

  /**
   * Adds the components that {@code instant} has. A date also takes the whole days of the seconds.
   */
  Temporal addTo(Temporal instant) {
    if (instant instanceof LocalDate date) {
      return date.plusMonths(months)
          .plusDays(days)
          .plusDays(getExactSeconds().longValue() / SECONDS_PER_DAY);
    }
    Temporal result =
        instant.isSupported(ChronoUnit.DAYS)
            ? instant.plus(months, ChronoUnit.MONTHS).plus(days, ChronoUnit.DAYS)
            : instant;
    return result.plus(getTime());
  }

  double getAverageSeconds() {
    return (double) months * SECONDS_PER_MONTH + (double) days * SECONDS_PER_DAY + seconds;
  }

  private BigDecimal getExactSeconds() {
    return BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, 9));
  }

  /** Returns the ISO 8601 form, with a sign on each negative component. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("P");
    appendComponent(text, BigDecimal.valueOf(months / 12), 'Y');
    appendComponent(text, BigDecimal.valueOf(months % 12), 'M');
    appendComponent(text, BigDecimal.valueOf(days), 'D');
    if (seconds != 0 || nanos != 0) {
      BigDecimal[] hours = getExactSeconds().divideAndRemainder(BigDecimal.valueOf(3600));
      BigDecimal[] minutes = hours[1].divideAndRemainder(BigDecimal.valueOf(60));
      appendComponent(text.append('T'), hours[0], 'H');
      appendComponent(text, minutes[0], 'M');
      appendComponent(text, minutes[1], 'S');
    }
    return text.length() == 1 ? "PT0S" : text.toString();
  }

  private static void appendComponent(StringBuilder text, BigDecimal amount, char unit) {
    if (amount.signum() != 0) {
      text.append(amount.stripTrailingZeros().toPlainString()).append(unit);
    }
  }
}
