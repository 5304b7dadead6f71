package io.raftgraph.cli.bulk;

import com.google.common.base.CharMatcher;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes a column's decimal or hexadecimal keys that have more digits than a spreadsheet keeps,
 * in consecutive rows. A number that ends with 0 and lacks the check digit of a card number counts
 * as rounded, unless the column has an <em>arbitrary</em> key: one that is neither such a number
 * nor a card number.
 */
final class LongKeys {
  /** A spreadsheet replaces the later digits of an integer with zeros. */
  private static final int SPREADSHEET_DIGIT_COUNT = 15;

  private static final CharMatcher HEXADECIMAL_LETTERS = CharMatcher.anyOf("abcdefABCDEF");
  private static final CharMatcher HEXADECIMAL_DIGITS =
      CharMatcher.inRange('0', '9').or(HEXADECIMAL_LETTERS).precomputed();

  /** A key and the first line that has it. */
  record Key(String text, long line) {}

  private @Nullable String firstKey;
  private boolean hasSeveralKeys;
  private boolean hasArbitraryKey;
  private @Nullable Key roundedKey;

  static boolean isLongKey(String key) {
    return key.length() > SPREADSHEET_DIGIT_COUNT && HEXADECIMAL_DIGITS.matchesAllOf(key);
  }

  void addKey(String key, long line) {
    if (hasArbitraryKey || key.startsWith("0") || HEXADECIMAL_LETTERS.matchesAnyOf(key)) {
      hasArbitraryKey = true;
      return;
    }
    countKey(key);
    if (hasLuhnCheckDigit(key)) {
      return;
    }
    if (!key.endsWith("0")) {
      hasArbitraryKey = true;
    } else if (roundedKey == null) {
      roundedKey = new Key(key, line);
    }
  }

  LongKeys addLaterRows(LongKeys later) {
    if (later.firstKey != null) {
      countKey(later.firstKey);
    }
    hasSeveralKeys |= later.hasSeveralKeys;
    hasArbitraryKey |= later.hasArbitraryKey;
    if (roundedKey == null) {
      roundedKey = later.roundedKey;
    }
    return this;
  }

  /** Returns the first rounded key. A column's only key is no evidence of rounding. */
  @Nullable Key findRoundedKey() {
    return hasSeveralKeys && !hasArbitraryKey ? roundedKey : null;
  }

  private void countKey(String key) {
    if (firstKey == null) {
      firstKey = key;
    }
    hasSeveralKeys |= !key.equals(firstKey);
  }

  private static boolean hasLuhnCheckDigit(String digits) {
    int sum = 0;
    for (int index = 0; index < digits.length(); index++) {
      int term = (digits.charAt(digits.length() - 1 - index) - '0') << (index % 2);
      sum += term / 10 + term % 10;
    }
    return sum % 10 == 0;
  }
}
