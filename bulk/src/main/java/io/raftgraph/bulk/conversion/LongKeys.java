package io.raftgraph.bulk.conversion;

import com.google.common.base.CharMatcher;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes a column's decimal or hexadecimal keys that have more digits than a spreadsheet keeps,
 * in consecutive rows. A number that ends with 0 and lacks the check digit of a card number counts
 * as rounded, unless the column has enough <em>arbitrary</em> keys: one for every such number, or
 * just one if there are fewer than five. An arbitrary key is neither such a number nor a card
 * number. Among random numbers, nine are arbitrary for each that looks rounded.
 */
public final class LongKeys {
  /** A spreadsheet replaces the later digits of an integer with zeros. */
  private static final int SPREADSHEET_DIGIT_COUNT = 15;

  /** Fewer such numbers outnumber the arbitrary keys in more than 1 of 1,000 intact columns. */
  private static final int MIN_SIGNIFICANT_KEY_COUNT = 5;

  /** Bounds the memory. A column with this many arbitrary keys is accepted. */
  private static final int MAX_ARBITRARY_KEY_COUNT = 100;

  private static final int MAX_ROUNDED_KEY_COUNT = MAX_ARBITRARY_KEY_COUNT;

  private static final CharMatcher HEXADECIMAL_LETTERS = CharMatcher.anyOf("abcdefABCDEF");
  private static final CharMatcher HEXADECIMAL_DIGITS =
      CharMatcher.inRange('0', '9').or(HEXADECIMAL_LETTERS).precomputed();

  /** A key and the first line that has it. */
  record Key(String text, long line) {}

  private @Nullable String firstKey;
  private boolean hasSeveralKeys;
  private final Set<String> arbitraryKeys = new HashSet<>();
  private final Set<String> roundedKeys = new HashSet<>();
  private @Nullable Key roundedKey;

  static boolean isLongKey(String key) {
    return key.length() > SPREADSHEET_DIGIT_COUNT && HEXADECIMAL_DIGITS.matchesAllOf(key);
  }

  void addKey(String key, long line) {
    if (arbitraryKeys.size() == MAX_ARBITRARY_KEY_COUNT) {
      return;
    }
    countKey(key);
    boolean isNumber = !key.startsWith("0") && !HEXADECIMAL_LETTERS.matchesAnyOf(key);
    if (isNumber && hasLuhnCheckDigit(key)) {
      return;
    }
    if (!isNumber || !key.endsWith("0")) {
      arbitraryKeys.add(key);
    } else {
      addKeyUpTo(MAX_ROUNDED_KEY_COUNT, roundedKeys, key);
      if (roundedKey == null) {
        roundedKey = new Key(key, line);
      }
    }
  }

  public LongKeys addLaterRows(LongKeys later) {
    if (later.firstKey != null) {
      countKey(later.firstKey);
    }
    hasSeveralKeys |= later.hasSeveralKeys;
    later.arbitraryKeys.forEach(key -> addKeyUpTo(MAX_ARBITRARY_KEY_COUNT, arbitraryKeys, key));
    later.roundedKeys.forEach(key -> addKeyUpTo(MAX_ROUNDED_KEY_COUNT, roundedKeys, key));
    if (roundedKey == null) {
      roundedKey = later.roundedKey;
    }
    return this;
  }

  /** Returns the first rounded key. A column's only key is no evidence of rounding. */
  @Nullable Key findRoundedKey() {
    return hasSeveralKeys
            && roundedKeys.size() > arbitraryKeys.size()
            && (arbitraryKeys.isEmpty() || roundedKeys.size() >= MIN_SIGNIFICANT_KEY_COUNT)
        ? roundedKey
        : null;
  }

  private static void addKeyUpTo(int maxSize, Set<String> keys, String key) {
    if (keys.size() < maxSize) {
      keys.add(key);
    }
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
