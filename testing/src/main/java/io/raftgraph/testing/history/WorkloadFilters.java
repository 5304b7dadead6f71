package io.raftgraph.testing.history;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Generates the filters of the {@link Workload}, and evaluates the operators that they use. */
final class WorkloadFilters {
  private WorkloadFilters() {}

  /** Returns a filter on integer properties that {@code propertyNames} supplies. */
  static Filter createFilter(RandomGenerator random, Supplier<String> propertyNames, int maxDepth) {
    Filter.Builder filter = Filter.newBuilder();
    Value operand = Elements.createValue(random.nextLong(1, 4));
    switch (random.nextInt(maxDepth > 1 ? 0 : 2, 6)) {
      case 0 -> filter.setNot(createFilter(random, propertyNames, maxDepth - 1));
      case 1 ->
          filter
              .addAnd(createFilter(random, propertyNames, maxDepth - 1))
              .addAnd(createFilter(random, propertyNames, maxDepth - 1));
      case 2 -> filter.setProperty(propertyNames.get()).setExists(random.nextBoolean());
      case 3 -> filter.setProperty(propertyNames.get()).setLt(operand);
      default -> filter.setProperty(propertyNames.get()).setGte(operand);
    }
    return filter.build();
  }

  /** Returns whether the after image of {@code state} matches {@code filter}. */
  static boolean matchesState(Filter filter, Change state) {
    Property value = WriteChecker.getProperty(state.getAfter(), filter.getProperty());
    boolean exists = value.hasIntegerValue();
    return (!filter.hasExists() || filter.getExists() == exists)
        && (!filter.hasLt()
            || (exists && value.getIntegerValue() < filter.getLt().getIntegerValue()))
        && (!filter.hasGte()
            || (exists && value.getIntegerValue() >= filter.getGte().getIntegerValue()))
        && filter.getAndList().stream().allMatch(operand -> matchesState(operand, state))
        && !(filter.hasNot() && matchesState(filter.getNot(), state));
  }
}
