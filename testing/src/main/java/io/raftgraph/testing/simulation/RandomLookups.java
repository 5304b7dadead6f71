package io.raftgraph.testing.simulation;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws vertex properties and filters on them, with many values at the edges of an index's order.
 */
public final class RandomLookups {
  public static final List<String> PROPERTY_NAMES = List.of("email", "risk", "tier");

  private static final List<Number> SPECIAL_NUMBERS =
      List.of(
          0L,
          0.0,
          -0.0,
          1L << 53,
          (1L << 53) + 1,
          (1L << 53) - 1,
          0x1p53,
          -(1L << 53) - 1,
          -0x1p53,
          Long.MAX_VALUE,
          Long.MAX_VALUE - 1,
          Long.MIN_VALUE,
          0x1p63,
          Double.MIN_VALUE,
          -Double.MAX_VALUE);

  /** The long ones end around the length from which an index stores only a prefix. */
  private static final List<String> PREFIXES =
      List.of("", "", "", "user", "x".repeat(126), "x".repeat(127), "x".repeat(128));

  private static final List<String> CHARACTERS = List.of("\0", "a", "b", "x", "é", "\uDBFF\uDFFF");

  private final RandomGenerator random;

  public RandomLookups(RandomGenerator random) {
    this.random = random;
  }

  public Map<String, Object> drawProperties() {
    Map<String, Object> properties = new HashMap<>();
    for (String name : PROPERTY_NAMES) {
      if (random.nextInt(5) > 0) {
        properties.put(name, drawValue());
      }
    }
    return properties;
  }

  public Filter drawFilter() {
    return drawFilter(2);
  }

  private Filter drawFilter(int maxDepth) {
    Filter.Builder filter = Filter.newBuilder();
    switch (maxDepth == 0 ? -1 : random.nextInt(10)) {
      case 0, 1 -> filter.addAnd(drawFilter(maxDepth - 1)).addAnd(drawFilter(maxDepth - 1));
      case 2, 3 ->
          filter.getOrBuilder().addFilters(drawFilter(maxDepth - 1)).addFilters(drawFilter(0));
      case 4 -> filter.setNot(drawFilter(maxDepth - 1));
      default -> {
        filter.setProperty(drawElement(PROPERTY_NAMES));
        do {
          addComparison(filter);
        } while (random.nextInt(3) == 0);
      }
    }
    return filter.build();
  }

  private void addComparison(Filter.Builder filter) {
    Value bound = Elements.createValue(random.nextBoolean() ? drawNumber() : drawString());
    switch (random.nextInt(10)) {
      case 0 -> filter.setLt(bound);
      case 1 -> filter.setLte(bound);
      case 2 -> filter.setGt(bound);
      case 3 -> filter.setGte(bound);
      case 4 -> filter.setStartsWith(Elements.createValue(drawString()));
      case 5 -> filter.setNe(Elements.createValue(drawValue()));
      case 6 -> filter.setExists(random.nextBoolean());
      case 7 -> {
        filter.getInBuilder();
        for (int count = random.nextInt(8); count > 0; count--) {
          filter.getInBuilder().addValues(Elements.createValue(drawScalar()));
        }
      }
      default -> filter.setEq(Elements.createValue(drawValue()));
    }
  }

  private Object drawValue() {
    return random.nextInt(12) == 0 ? List.of((long) random.nextInt(3)) : drawScalar();
  }

  private Object drawScalar() {
    return switch (random.nextInt(9)) {
      case 0 -> random.nextBoolean();
      case 1, 2, 3, 4 -> drawNumber();
      default -> drawString();
    };
  }

  private Number drawNumber() {
    return switch (random.nextInt(3)) {
      case 0 -> drawElement(SPECIAL_NUMBERS);
      case 1 -> Double.valueOf(random.nextInt(-8, 8) / 2.0);
      default -> Long.valueOf(random.nextInt(-4, 4));
    };
  }

  private String drawString() {
    StringBuilder text = new StringBuilder(drawElement(PREFIXES));
    for (int count = random.nextInt(3); count > 0; count--) {
      text.append(drawElement(CHARACTERS));
    }
    return text.toString();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
