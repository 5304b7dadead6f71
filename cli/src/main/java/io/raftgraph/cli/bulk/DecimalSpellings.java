package io.raftgraph.cli.bulk;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.v1.Property;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The text of the decimals that rows store as strings. A derived key hashes a JSON decimal in its
 * normalized form, so {@code 1.10}, {@code 1.1} and the string {@code "1.1"} give one edge id.
 */
final class DecimalSpellings implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final Pattern JSON_DECIMAL =
      Pattern.compile("-?\\d++(?=[.eE])(\\.\\d+)?([eE][+-]?\\d+)?");

  /** The key is a hash of the row variant, the property name and the numeric value. */
  private final MappedLongMap textHashes = new MappedLongMap();

  private boolean isEmpty = true;

  /** Call it once per {@code variant}. */
  void addRow(long variant, List<Property> properties) {
    for (Property property : streamNumbers(properties).toList()) {
      textHashes.getAndAdd(hashNumber(variant, property), hashText(property));
      isEmpty = false;
    }
  }

  /**
   * Returns whether the row with {@code variant} spells one of {@code storedProperties}
   * differently.
   */
  boolean hasConflict(long variant, List<Property> storedProperties) {
    return !isEmpty
        && streamNumbers(storedProperties)
            .anyMatch(
                property -> {
                  long textHash = textHashes.getValue(hashNumber(variant, property));
                  return textHash != 0 && textHash != hashText(property);
                });
  }

  boolean hasDecimals() {
    return !isEmpty;
  }

  @Override
  public void close() {
    textHashes.close();
  }

  private static Stream<Property> streamNumbers(List<Property> properties) {
    return properties.stream()
        .filter(property -> JSON_DECIMAL.matcher(getText(property)).matches());
  }

  private static long hashNumber(long variant, Property property) {
    return HASHER
        .hashStream()
        .putLong(variant)
        .putString(property.getName())
        .putDouble(Double.parseDouble(getText(property)))
        .getAsLong();
  }

  private static long hashText(Property property) {
    return HASHER.hashCharsToLong(getText(property));
  }

  /** A {@code string[]} column stores a decimal as a list of one string. */
  private static String getText(Property property) {
    return property.getListValue().getValuesCount() == 1
        ? property.getListValue().getValues(0).getStringValue()
        : property.getStringValue();
  }
}
