package io.raftgraph.cli.request;

import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of a {@code --step} option. */
final class StepConverter implements ITypeConverter<Step> {
  private static final String SYNTAX = "out|in|both[:LABEL,...[:LIMIT[:MIN-MAX[:ORDER]]]]";

  static final String DESCRIPTION =
      SYNTAX
          + ". LIMIT keeps the newest edges of each vertex. MIN-MAX repeats a step of a traversal. ORDER is rising, rising_or_equal, falling or falling_or_equal. A part may be empty.";

  private static final Pattern STEP =
      Pattern.compile(
          "(?i)(out|in|both)(?::([^:]*)(?::(\\d{1,9})?(?::(?:(\\d{1,9})-(\\d{1,9}))?"
              + "(?::((?:rising|falling)(?:_or_equal)?))?)?)?)?");

  @Override
  public Step convert(String text) {
    Matcher matcher = STEP.matcher(text);
    if (!matcher.matches() || (matcher.group(2) != null && matcher.group(2).matches(",+"))) {
      throw new TypeConversionException("--step must be " + SYNTAX + ", but is '" + text + "'");
    }
    Step.Builder step =
        Step.newBuilder()
            .setDirection(Direction.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)));
    if (matcher.group(2) != null && !matcher.group(2).isEmpty()) {
      step.addAllLabels(List.of(matcher.group(2).split(",")));
    }
    if (matcher.group(3) != null) {
      step.setLimit(Integer.parseInt(matcher.group(3)));
    }
    if (matcher.group(4) != null) {
      step.setMinHops(Integer.parseInt(matcher.group(4)))
          .setMaxHops(Integer.parseInt(matcher.group(5)));
    }
    if (matcher.group(6) != null) {
      step.setTimeOrder(TimeOrder.valueOf(matcher.group(6).toUpperCase(Locale.ROOT)));
    }
    return step.build();
  }
}
