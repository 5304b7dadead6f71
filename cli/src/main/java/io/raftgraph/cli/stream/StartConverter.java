package io.raftgraph.cli.stream;

import io.raftgraph.client.stream.StartPosition;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of {@code --from}. */
final class StartConverter implements ITypeConverter<StartPosition> {
  static final String CHOICES =
      "earliest, latest, snapshot, or a time such as 2026-01-31T09:00:00Z";

  @Override
  public StartPosition convert(String text) {
    try {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "earliest" -> StartPosition.earliest();
        case "latest" -> StartPosition.latest();
        case "snapshot" -> StartPosition.snapshot();
        default -> StartPosition.atTime(Instant.parse(text));
      };
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new TypeConversionException("expected " + CHOICES);
    }
  }
}
