package io.raftgraph.cypher.value;

import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * The types that an expression may have, as bit sets of {@link ValueType}: {@code types} for the
 * value, and {@code elementTypes} for its elements if it is a list. Every type includes null.
 */
public record StaticType(int types, int elementTypes) {
  private static final int ALL_TYPES = (1 << ValueType.NULL.ordinal()) - 1;

  public static final StaticType ANY = new StaticType(ALL_TYPES, ALL_TYPES);
  public static final StaticType NULL = new StaticType(0, 0);
  public static final StaticType BOOLEAN = of(ValueType.BOOLEAN);
  public static final StaticType INTEGER = of(ValueType.INTEGER);
  public static final StaticType FLOAT = of(ValueType.FLOAT);
  public static final StaticType NUMBER = INTEGER.or(FLOAT);
  public static final StaticType STRING = of(ValueType.STRING);
  public static final StaticType LIST = of(ValueType.LIST);
  public static final StaticType MAP = of(ValueType.MAP);
  public static final StaticType VERTEX = of(ValueType.VERTEX);
  public static final StaticType EDGE = of(ValueType.EDGE);
  public static final StaticType ELEMENT = VERTEX.or(EDGE);
  public static final StaticType PATH = of(ValueType.PATH);
  public static final StaticType DURATION = of(ValueType.DURATION);
  public static final StaticType INSTANT =
      of(ValueType.DATE_TIME)
          .or(of(ValueType.LOCAL_DATE_TIME))
          .or(of(ValueType.DATE))
          .or(of(ValueType.TIME))
          .or(of(ValueType.LOCAL_TIME));

  public static StaticType of(ValueType type) {
    return new StaticType(
        (1 << type.ordinal()) & ALL_TYPES, type == ValueType.LIST ? ALL_TYPES : 0);
  }

  public StaticType or(StaticType other) {
    return new StaticType(types | other.types, elementTypes | other.elementTypes);
  }

  /** Returns the type of a list with elements of this type. */
  public StaticType toList() {
    return new StaticType(LIST.types, types);
  }

  public StaticType getElementType() {
    return new StaticType(elementTypes, (elementTypes & LIST.types) == 0 ? 0 : ALL_TYPES);
  }

  /** Returns false if every non-null value of this type is outside {@code expected}. */
  public boolean mayBe(StaticType expected) {
    return types == 0 || (types & expected.types) != 0;
  }

  /** Returns true if every value of this type is within {@code expected}. */
  public boolean isAlways(StaticType expected) {
    return (types & ~expected.types) == 0;
  }

  public boolean accepts(Object value) {
    return ((1 << ValueType.of(value).ordinal()) & ALL_TYPES & ~types) == 0;
  }

  @Override
  public String toString() {
    return types == ALL_TYPES
        ? "Any"
        : Arrays.stream(ValueType.values())
            .filter(type -> (types & (1 << type.ordinal())) != 0)
            .map(ValueType::toString)
            .collect(Collectors.joining(" or "));
  }
}
