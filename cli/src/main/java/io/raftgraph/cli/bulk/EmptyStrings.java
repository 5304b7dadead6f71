package io.raftgraph.cli.bulk;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.v1.Property;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records which string properties of a row are empty and which are absent. A derived key hashes
 * neither, so a JSON {@code ""} and {@code null} give one edge id.
 */
final class EmptyStrings implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** The nonzero words of {@link #encodeStates}, by row variant and word index. */
  private final MappedLongMap stateWords = new MappedLongMap();

  private boolean hasEmptyString;

  /** How a stored edge compares with a row, in the row's empty and absent properties. */
  enum Comparison {
    EQUAL,
    /** The edge has another value in one of them, so it may have come from either kind of row. */
    OVERWRITTEN,
    /** One of them is empty on one side and absent on the other. */
    EXCHANGED,
    /** {@link DecimalSpellings#hasConflict} holds. */
    CONFLICTING
  }

  EmptyStrings(List<String> propertyNames) {
    propertyNames.forEach(name -> indexesByName.putIfAbsent(name, indexesByName.size()));
  }

  /** Call it once per {@code variant}. */
  void addRow(long variant, List<Property> properties) {
    hasEmptyString |=
        properties.stream()
            .anyMatch(property -> property.hasStringValue() && property.getStringValue().isEmpty());
    long[] words = encodeStates(properties).toLongArray();
    for (int index = 0; index < words.length; index++) {
      if (words[index] != 0) {
        stateWords.getAndAdd(HASHER.hashLongLongToLong(variant, index), words[index]);
      }
    }
  }

  boolean hasEmptyString() {
    return hasEmptyString;
  }

  boolean hasAbsentProperty(List<Property> properties) {
    return encodeStates(properties).cardinality() < indexesByName.size();
  }

  Comparison compareProperties(long variant, List<Property> storedProperties) {
    long[] words = new long[Math.ceilDiv(2 * indexesByName.size(), Long.SIZE)];
    Arrays.setAll(words, index -> stateWords.getValue(HASHER.hashLongLongToLong(variant, index)));
    BitSet storedStates = encodeStates(storedProperties);
    BitSet rowStates = BitSet.valueOf(words);
    BitSet differences = BitSet.valueOf(words);
    differences.xor(storedStates);
    int[] valueBits =
        differences.stream().map(bit -> bit & ~1).filter(bit -> !rowStates.get(bit)).toArray();
    if (valueBits.length == 0) {
      return Comparison.EQUAL;
    }
    return Arrays.stream(valueBits).allMatch(storedStates::get)
        ? Comparison.OVERWRITTEN
        : Comparison.EXCHANGED;
  }

  @Override
  public void close() {
    stateWords.close();
  }

  /**
   * Sets bit {@code 2 * index} for a nonempty value, and the next bit for an empty string. An
   * absent property sets no bit, so a sparse row has few nonzero words.
   */
  private BitSet encodeStates(List<Property> properties) {
    BitSet states = new BitSet();
    for (Property property : properties) {
      Integer index = indexesByName.get(property.getName());
      if (index != null) {
        boolean isEmpty = property.hasStringValue() && property.getStringValue().isEmpty();
        states.set(2 * index + (isEmpty ? 1 : 0));
      }
    }
    return states;
  }
}
