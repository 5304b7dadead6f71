package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A validated {@link Filter}, compiled for evaluation without allocation. */
public final class PropertyFilter {
  private static final int INCOMPARABLE = Integer.MIN_VALUE;
  private static final int CONDITIONS_PER_COST_UNIT = 4;

  private final PropertyReader reader = new PropertyReader();
  private final Predicate<PropertySource> predicate;
  private int conditionCount;

  public PropertyFilter(Filter filter) {
    predicate = compile(filter);
  }

  static void write(@Nullable Filter filter, WireWriter output) {
    output.writeBoolean(filter != null);
    if (filter != null) {
      output.writeMessage(filter);
    }
  }

  static @Nullable PropertyFilter read(WireReader input) {
    return input.readBoolean() ? new PropertyFilter(input.readMessage(Filter.parser())) : null;
  }

  public boolean matches(PropertySource properties) {
    return predicate.test(properties);
  }

  /** Returns the estimated cost of one evaluation, in units of reading one edge. */
  public int getCost() {
    return conditionCount / CONDITIONS_PER_COST_UNIT;
  }

  private Predicate<PropertySource> compile(Filter filter) {
    conditionCount++;
    List<Predicate<PropertySource>> conditions = new ArrayList<>();
    Slice name = Slice.of(filter.getProperty());
    if (filter.hasExists()) {
      conditions.add(source -> source.findProperty(name, reader) == filter.getExists());
    }
    List<Predicate<PropertyReader>> comparisons = compileComparisons(filter);
    if (!comparisons.isEmpty()) {
      conditions.add(
          source -> source.findProperty(name, reader) && !anyReturns(comparisons, reader, false));
    }
    filter.getAndList().forEach(operand -> conditions.add(compile(operand)));
    if (filter.hasOr()) {
      List<Predicate<PropertySource>> alternatives =
          filter.getOr().getFiltersList().stream().map(this::compile).toList();
      conditions.add(source -> anyReturns(alternatives, source, true));
    }
    if (filter.hasNot()) {
      conditions.add(compile(filter.getNot()).negate());
    }
    return source -> !anyReturns(conditions, source, false);
  }

  private List<Predicate<PropertyReader>> compileComparisons(Filter filter) {
    List<Predicate<PropertyReader>> comparisons = new ArrayList<>();
    if (filter.hasEq()) {
      comparisons.add(compileEquality(filter.getEq()));
    }
    if (filter.hasNe()) {
      comparisons.add(compileEquality(filter.getNe()).negate());
    }
    if (filter.hasLt()) {
      comparisons.add(compileComparison(filter.getLt(), order -> order < 0));
    }
    if (filter.hasLte()) {
      comparisons.add(compileComparison(filter.getLte(), order -> order <= 0));
    }
    if (filter.hasGt()) {
      comparisons.add(compileComparison(filter.getGt(), order -> order > 0));
    }
    if (filter.hasGte()) {
      comparisons.add(compileComparison(filter.getGte(), order -> order >= 0));
    }
    if (filter.hasIn()) {
      List<Predicate<PropertyReader>> equalities =
          filter.getIn().getValuesList().stream().map(this::compileEquality).toList();
      comparisons.add(value -> anyReturns(equalities, value, true));
    }
    return comparisons;
  }

  private Predicate<PropertyReader> compileEquality(Value operand) {
    return compileComparison(operand, order -> order == 0);
  }

  private Predicate<PropertyReader> compileComparison(Value operand, IntPredicate acceptsOrder) {
    conditionCount++;
    // An encoded Value is a Property without a name.
    WireWriter map = new WireWriter(operand.getSerializedSize() + Long.BYTES);
    map.writeDelimitedTag(PropertyMap.PROPERTIES_FIELD_NUMBER).writeMessage(operand);
    PropertyReader operandReader = new PropertyReader().wrap(new Slice().wrap(map));
    operandReader.next();
    return value -> {
      int order = compare(value, operandReader);
      return order != INCOMPARABLE && acceptsOrder.test(order);
    };
  }

  private static int compare(PropertyReader left, PropertyReader right) {
    if (Numbers.isNumber(left.kind()) && Numbers.isNumber(right.kind())) {
      return Numbers.compare(
          Numbers.isDouble(left),
          Numbers.getBits(left),
          Numbers.isDouble(right),
          Numbers.getBits(right));
    }
    if (left.kind() != right.kind()) {
      return INCOMPARABLE;
    }
    return left.kind() == Property.KindCase.BOOLEAN_VALUE
        ? Boolean.compare(left.booleanValue(), right.booleanValue())
        : left.bytesValue().compareTo(right.bytesValue());
  }

  private static <T> boolean anyReturns(List<Predicate<T>> predicates, T argument, boolean result) {
    for (int index = 0; index < predicates.size(); index++) {
      if (predicates.get(index).test(argument) == result) {
        return true;
      }
    }
    return false;
  }
}
