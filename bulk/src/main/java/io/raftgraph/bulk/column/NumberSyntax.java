package io.raftgraph.bulk.column;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Classifies text by the grammar {@code [sign] digits [. digits] [e [sign] digits]}. */
public enum NumberSyntax {
  INTEGER,
  DECIMAL,
  INVALID;

  /** A double holds every integer with this many digits. */
  public static final int EXACT_DOUBLE_DIGITS = 15;

  public static NumberSyntax classifyText(String text) {
    int start = skipSign(text, 0);
    int end = skipDigits(text, start);
    int digitCount = end - start;
    if (end == text.length()) {
      return digitCount > 0 ? INTEGER : INVALID;
    }
    if (text.charAt(end) == '.') {
      start = end + 1;
      end = skipDigits(text, start);
      digitCount += end - start;
    }
    if (end < text.length() && (text.charAt(end) == 'e' || text.charAt(end) == 'E')) {
      start = skipSign(text, end + 1);
      end = skipDigits(text, start);
      if (end == start) {
        return INVALID;
      }
    }
    return digitCount > 0 && end == text.length() ? DECIMAL : INVALID;
  }

  private static int skipSign(String text, int index) {
    return text.startsWith("-", index) || text.startsWith("+", index) ? index + 1 : index;
  }

  private static int skipDigits(String text, int index) {
    while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    return index;
  }

  /**
   * Returns whether the nearest double, printed with as many digits, equals the decimal {@code
   * number}.
   */
  public static boolean fitsDouble(String number) {
    if (number.length() <= EXACT_DOUBLE_DIGITS
        && number.indexOf('e') < 0
        && number.indexOf('E') < 0) {
      return true;
    }
    double value = Double.parseDouble(number);
    if (!Double.isFinite(value)) {
      // parseDouble rejects the row.
      return true;
    }
    try {
      BigDecimal exact = new BigDecimal(number);
      return BigDecimal.valueOf(value).compareTo(exact) == 0
          || new BigDecimal(value)
                  .round(new MathContext(exact.precision(), RoundingMode.HALF_EVEN))
                  .compareTo(exact)
              == 0;
    } catch (NumberFormatException _) {
      return false;
    }
  }
}
