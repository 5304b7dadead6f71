package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.NumberLiteralContext;

/** Reads positions, names and literals from the parse tree. */
final class Syntax {
  private static final Pattern INTEGER =
      Pattern.compile("0x(?:_?\\p{XDigit})++|0o(?:_?[0-7])++|0|[1-9](?:_?[0-9])*+");
  private static final Pattern FLOAT =
      Pattern.compile("[0-9_]*+\\.?[0-9_]*+(?:[eE][+-]?[0-9_]++)?");

  private Syntax() {}

  static Position getPosition(Token token) {
    return new Position(token.getLine(), token.getCharPositionInLine() + 1, token.getStartIndex());
  }

  static Position getPosition(ParserRuleContext context) {
    return getPosition(context.getStart());
  }

  static CypherException createUnsupported(String feature, ParserRuleContext context) {
    return CypherException.createUnsupported(feature, getPosition(context));
  }

  /** Refuses {@code feature} if the optional {@code syntax} within {@code context} is present. */
  static void refuseIfPresent(@Nullable Object syntax, String feature, ParserRuleContext context) {
    if (syntax != null) {
      throw createUnsupported(feature, syntax instanceof ParserRuleContext rule ? rule : context);
    }
  }

  /** Returns the text of {@code context} with its white space. */
  static String getSourceText(ParserRuleContext context) {
    return context
        .getStart()
        .getInputStream()
        .getText(Interval.of(context.getStart().getStartIndex(), context.getStop().getStopIndex()));
  }

  static String getName(ParserRuleContext context) {
    String text = context.getText();
    return text.startsWith("`") ? text.substring(1, text.length() - 1).replace("``", "`") : text;
  }

  static @Nullable String getOptionalName(@Nullable ParserRuleContext context) {
    return context == null ? null : getName(context);
  }

  static Object parseNumber(NumberLiteralContext context) {
    String sign = context.MINUS() == null ? "" : "-";
    if (context.DECIMAL_DOUBLE() == null) {
      return parseInteger(sign, context.getStop());
    }
    String text = context.getStop().getText();
    if (!FLOAT.matcher(text).matches()) {
      throw createInvalidNumber(context.getStop());
    }
    double value = Double.parseDouble(sign + text.replace("_", ""));
    if (Double.isInfinite(value)) {
      throw new CypherException(
          ErrorKind.FLOATING_POINT_OVERFLOW,
          "The float " + CypherException.quote(text) + " is too large",
          getPosition(context));
    }
    return value;
  }

  static long parseInteger(String sign, Token token) {
    if (!INTEGER.matcher(token.getText()).matches()) {
      throw createInvalidNumber(token);
    }
    String digits = token.getText().replace("_", "");
    int radix = digits.startsWith("0x") ? 16 : digits.startsWith("0o") ? 8 : 10;
    try {
      return Long.parseLong(sign + digits.substring(radix == 10 ? 0 : 2), radix);
    } catch (NumberFormatException _) {
      throw new CypherException(
          ErrorKind.INTEGER_OVERFLOW,
          "The integer " + CypherException.quote(sign + digits) + " does not fit 64 bits",
          getPosition(token));
    }
  }

  private static CypherException createInvalidNumber(Token token) {
    return new CypherException(
        ErrorKind.INVALID_NUMBER_LITERAL,
        "Invalid number " + CypherException.quote(token.getText()),
        getPosition(token));
  }

  /** An unknown escape sequence keeps its backslash, as regular expressions need. */
  static String parseString(ParserRuleContext context) {
    String text = context.getText();
    int end = text.length() - 1;
    StringBuilder value = new StringBuilder();
    int index = 1;
    while (index < end) {
      char character = text.charAt(index++);
      if (character != '\\') {
        value.append(character);
        continue;
      }
      char escape = text.charAt(index++);
      switch (escape) {
        case 't' -> value.append('\t');
        case 'b' -> value.append('\b');
        case 'n' -> value.append('\n');
        case 'r' -> value.append('\r');
        case 'f' -> value.append('\f');
        case '\'', '"', '\\' -> value.append(escape);
        case 'u' -> {
          if (index + 4 > end
              || !text.substring(index, index + 4).chars().allMatch(HexFormat::isHexDigit)) {
            throw new CypherException(
                ErrorKind.INVALID_UNICODE_LITERAL,
                "A Unicode escape needs four hexadecimal digits",
                getPosition(context));
          }
          value.append((char) HexFormat.fromHexDigits(text, index, index + 4));
          index += 4;
        }
        default -> value.append('\\').append(escape);
      }
    }
    return value.toString();
  }
}
