package io.raftgraph.bulk.conversion;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes keys in which a mask has replaced some characters. */
final class MaskedKeys {
  /** These mask any text. Among millions of random ids, some have a shorter run of X. */
  private static final List<String> TEXT_MASKS =
      List.of(
          "***",
          "\u2022\u2022\u2022",
          "\u25CF\u25CF\u25CF",
          "XXXXXXXX",
          "xxxxxxxx",
          "XXXX XXXX",
          "XXXX-XXXX");

  /** Digits and separators around four X, as in {@code Visa XXXX-1234}, or around mask symbols. */
  private static final Pattern MASKED_NUMBER =
      Pattern.compile(
          "(?:\\p{L}++ (?=\\D*+\\d))?[\\d ().+-]*+(?:[Xx][ ().-]*+){4,}+[\\d ().-]*+"
              + "|[\\d ().+-]*?(?:[*\u2022\u25CF\u2026]|###++|\\.{3})[\\d ().*\u2022\u25CF-]*+");

  private static final CharMatcher MASK_CHARACTERS =
      CharMatcher.anyOf("Xx*#\u2022\u25CF\u2026").precomputed();

  /** {@code xx1234} and {@code jxxxx@example.com}. */
  private static final Pattern SHORT_MASK =
      Pattern.compile("(?i)x{2,3}[ -]?\\d{2,4}|\\w{0,3}x{3,}+\\w?@.*");

  private MaskedKeys() {}

  static boolean hasShortMask(String key) {
    return SHORT_MASK.matcher(key).matches();
  }

  static boolean isMasked(String key) {
    return (MASK_CHARACTERS.matchesAnyOf(key) || key.contains("..."))
        && (TEXT_MASKS.stream().anyMatch(key::contains) || MASKED_NUMBER.matcher(key).matches());
  }
}
