package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.Null.NULL;
import static io.raftgraph.cypher.value.StaticType.ANY;
import static io.raftgraph.cypher.value.StaticType.DURATION;
import static io.raftgraph.cypher.value.StaticType.FLOAT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.NUMBER;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Arithmetic;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The aggregates. Each ignores null. */
public enum AggregateFunction {
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  COLLECT,
  STDEV,
  STDEVP,
  PERCENTILECONT,
  PERCENTILEDISC;

  public static @Nullable AggregateFunction findByName(String name) {
    return Arrays.stream(values())
        .filter(function -> function.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  public Signature getSignature() {
    return switch (this) {
      case COUNT -> Signature.of(INTEGER, ANY);
      case SUM, AVG -> Signature.of(NUMBER.or(DURATION), NUMBER.or(DURATION));
      case MIN, MAX -> Signature.of(List::getFirst, ANY);
      case COLLECT -> Signature.of(types -> types.getFirst().toList(), ANY);
      case STDEV, STDEVP -> Signature.of(FLOAT, NUMBER);
      case PERCENTILECONT, PERCENTILEDISC -> Signature.of(NUMBER, NUMBER, NUMBER);
    };
  }

  public Accumulator createAccumulator() {
    return switch (this) {
      case COUNT -> new Count();
      case SUM, AVG -> new Sum(this == AVG);
      case MIN, MAX -> new Extreme(this == MIN ? -1 : 1);
      case COLLECT -> new Collect();
      case STDEV, STDEVP -> new Deviation(this == STDEV ? 1 : 0);
      case PERCENTILECONT, PERCENTILEDISC -> new Percentile(this == PERCENTILECONT);
    };
  }

  private static final class Count implements Accumulator {
    private long count;

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      count++;
      return 0;
    }

    @Override
    public Object getResult() {
      return count;
    }
  }

  /** Sums integers in 128 bits, so that only a total out of range is an error, in any order. */
  private static final class Sum implements Accumulator {
    private final boolean average;
    private long count;
    private long lowBits;
    private long carryCount;

    /** The sum of the floats or of the durations. */
    private Object otherSum = NULL;

    Sum(boolean average) {
      this.average = average;
    }

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      StaticType expected =
          count == 0 ? NUMBER.or(DURATION) : otherSum instanceof CypherDuration ? DURATION : NUMBER;
      if (!expected.accepts(value)) {
        throw Values.createTypeError(expected, value);
      }
      count++;
      if (value instanceof Long integer) {
        long sum = lowBits + integer;
        carryCount += ((lowBits ^ sum) & (integer ^ sum)) < 0 ? Long.signum(integer) : 0;
        lowBits = sum;
      } else {
        otherSum = otherSum == NULL ? value : Arithmetic.add(otherSum, value);
      }
      return 0;
    }

    @Override
    public Object getResult() {
      if (otherSum == NULL && !average) {
        if (carryCount != 0) {
          throw new ArithmeticException("long overflow");
        }
        return lowBits;
      }
      Object total =
          otherSum instanceof CypherDuration
              ? otherSum
              : Arithmetic.add(
                  carryCount * 0x1p64 + lowBits, otherSum == NULL ? (Object) 0L : otherSum);
      return !average ? total : count == 0 ? NULL : Arithmetic.divide(total, count);
    }
  }

  private static final class Extreme implements Accumulator {
    private final int sign;
    private Object extreme = NULL;

    Extreme(int sign) {
      this.sign = sign;
    }

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      if (extreme == NULL || Integer.signum(Comparisons.order(value, extreme)) == sign) {
        long growth = budget.estimateBytes(value) - budget.estimateBytes(extreme);
        extreme = value;
        return growth;
      }
      return 0;
    }

    @Override
    public Object getResult() {
      return extreme;
    }
  }

  private static final class Collect implements Accumulator {
    private final List<Object> values = new ArrayList<>();

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      values.add(value);
      return budget.estimateElementBytes(value);
    }

    @Override
    public Object getResult() {
      return values;
    }
  }

  /** Welford's algorithm. */
  private static final class Deviation implements Accumulator {
    private final int lostDegreesOfFreedom;
    private long count;
    private double mean;
    private double squaredDeviations;

    Deviation(int lostDegreesOfFreedom) {
      this.lostDegreesOfFreedom = lostDegreesOfFreedom;
    }

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      double number = Values.asDouble(value);
      double difference = number - mean;
      count++;
      mean += difference / count;
      squaredDeviations += difference * (number - mean);
      return 0;
    }

    @Override
    public Object getResult() {
      return count < 2 ? 0.0 : Math.sqrt(squaredDeviations / (count - lostDegreesOfFreedom));
    }
  }

  private static final class Percentile implements Accumulator {
    private final boolean interpolates;
    private final List<Object> values = new ArrayList<>();
    private double fraction;

    Percentile(boolean interpolates) {
      this.interpolates = interpolates;
    }

    @Override
    public long add(Object value, Object parameter, Budget budget) {
      fraction = Values.asDouble(parameter);
      if (!(fraction >= 0 && fraction <= 1)) {
        throw new CypherException(
            ErrorKind.ARGUMENT_ERROR, "A percentile must be between 0.0 and 1.0");
      }
      if (!(value instanceof Number)) {
        throw Values.createTypeError(NUMBER, value);
      }
      values.add(value);
      return budget.estimateElementBytes(value);
    }

    @Override
    public Object getResult() {
      if (values.isEmpty()) {
        return NULL;
      }
      values.sort(Comparisons::order);
      if (!interpolates) {
        return values.get(Math.max(0, (int) Math.ceil(fraction * values.size()) - 1));
      }
      double rank = fraction * (values.size() - 1);
      double lower = Values.asDouble(values.get((int) rank));
      double upper = Values.asDouble(values.get((int) Math.ceil(rank)));
      return lower == upper ? lower : lower + (rank - Math.floor(rank)) * (upper - lower);
    }
  }
}
