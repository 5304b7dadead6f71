package io.raftgraph.cli.bulk;

/** Classifies text by the grammar {@code [sign] digits [. digits] [e [sign] digits]}. */
enum NumberSyntax {
  INTEGER,
  DECIMAL,
  INVALID;

  static NumberSyntax classifyText(String text) {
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
}
