package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.protocol.v1.Property;
import java.math.BigDecimal;

/** Compares numbers that are stored in 64 bits, as an integer or as the bits of a finite double. */
public final class Numbers {
  private Numbers() {}

  static boolean isNumber(Property.KindCase kind) {
    return kind == Property.KindCase.INTEGER_VALUE || kind == Property.KindCase.DOUBLE_VALUE;
  }

  static boolean isDouble(PropertyReader number) {
    return number.kind() == Property.KindCase.DOUBLE_VALUE;
  }

  static long getBits(PropertyReader number) {
    return isDouble(number)
        ? Double.doubleToRawLongBits(number.doubleValue())
        : number.integerValue();
  }

  /** Compares the current values of two readers, which must be numbers. */
  public static int compare(PropertyReader left, PropertyReader right) {
    return compare(isDouble(left), getBits(left), isDouble(right), getBits(right));
  }

  /** Compares by exact value, also for an integer that a double cannot represent. */
  static int compare(boolean isLeftDouble, long left, boolean isRightDouble, long right) {
    if (!isLeftDouble && !isRightDouble) {
      return Long.compare(left, right);
    }
    double roundedLeft = isLeftDouble ? Double.longBitsToDouble(left) : (double) left;
    double roundedRight = isRightDouble ? Double.longBitsToDouble(right) : (double) right;
    if (roundedLeft != roundedRight) {
      return roundedLeft < roundedRight ? -1 : 1;
    }
    return isLeftDouble == isRightDouble
        ? 0
        : toDecimal(isLeftDouble, left).compareTo(toDecimal(isRightDouble, right));
  }

  private static BigDecimal toDecimal(boolean isDouble, long bits) {
    return isDouble ? new BigDecimal(Double.longBitsToDouble(bits)) : BigDecimal.valueOf(bits);
  }
}
