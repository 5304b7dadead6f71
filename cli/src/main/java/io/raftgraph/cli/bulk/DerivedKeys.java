package io.raftgraph.cli.bulk;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.protocol.v1.Edge;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the keys of edges that have no key column. A key is a 56-bit hash of the row's fields and
 * a 40-bit number. With {@link #OCCURRENCE_FLAG}, the number counts the equal rows that precede the
 * row in its import. Changing this derivation would duplicate every edge that is imported again.
 *
 * <p>Stored edges may have a <em>positional</em> key, whose number is a row index. The n-th of
 * several equal rows reuses the n-th such key that has their hash. Reads are thread-safe while no
 * thread writes.
 */
final class DerivedKeys implements AutoCloseable {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int KEY_BYTES = 12;
  static final long OCCURRENCE_FLAG = 1L << 39;
  private static final long NUMBER_MASK = (1L << 40) - 1;
  private static final long MAX_PLAUSIBLE_NUMBER = 1L << 28;
  private static final Pattern KEY_SYNTAX = Pattern.compile("[\\w-]{16}");

  /** A group is the rows with equal fields and an equal label. */
  private final MappedLongMap rowCountsByGroup = new MappedLongMap();

  private final MappedLongMap occurrencesByRowId = new MappedLongMap();
  private final MappedLongMap storedCountsByGroup = new MappedLongMap();
  private final MappedLongMap storedCountsByKey = new MappedLongMap();

  /** The number of a positional key plus 1, by group and occurrence. */
  private final MappedLongMap storedNumbers = new MappedLongMap();

  private final MappedLongMap assignedHashesByRowId = new MappedLongMap();

  /** The number of an assigned key plus 1. */
  private final MappedLongMap assignedNumbersByRowId = new MappedLongMap();

  /**
   * Returns the hash function for the rows of {@code table}. It depends on neither the column order
   * nor the types, so an import with corrected options updates the same edges.
   */
  static ToLongFunction<Row> createRowHasher(Table table) {
    long[] headerHashes =
        table.headers().stream()
            .mapToLong(header -> HASHER.hashCharsToLong(header.toLowerCase(Locale.ROOT)))
            .toArray();
    return row -> {
      long hash = 0;
      for (int index = 0; index < headerHashes.length; index++) {
        String text = row.values().get(index);
        if (!row.types().isEmpty() && row.types().get(index) == FieldType.DOUBLE) {
          text = Double.toString(Double.parseDouble(text));
        }
        if (!text.isEmpty()) {
          hash += HASHER.hashLongLongToLong(headerHashes[index], HASHER.hashCharsToLong(text));
        }
      }
      return hash << Byte.SIZE;
    };
  }

  static long getGroup(long rowHash, String label) {
    return rowHash ^ HASHER.hashCharsToLong(label);
  }

  static String encodeKey(long rowHash, long number) {
    return Base64.getUrlEncoder()
        .encodeToString(
            ByteBuffer.allocate(KEY_BYTES)
                .putLong(rowHash | (number >>> Integer.SIZE))
                .putInt((int) number)
                .array());
  }

  /** Counts the next row of the import. */
  void addRow(long group, long rowId) {
    long occurrence = rowCountsByGroup.getAndAdd(group, 1);
    if (occurrence > 0) {
      occurrencesByRowId.getAndAdd(rowId, occurrence);
    }
  }

  /** Returns whether {@code edge} has a positional key with the hash of an added row. */
  boolean matchesPositionalKey(Edge edge) {
    return findPositionalKey(edge) != null;
  }

  /** Makes a row reuse the key of {@code edge} if {@link #matchesPositionalKey} holds. */
  void addStoredEdge(Edge edge) {
    PositionalKey key = findPositionalKey(edge);
    // A file that was imported with two mappings gave one key to several edges.
    if (key != null
        && storedCountsByKey.getAndAdd(HASHER.hashLongLongToLong(key.group, key.rowIndex), 1)
            == 0) {
      long occurrence = storedCountsByGroup.getAndAdd(key.group, 1);
      storedNumbers.getAndAdd(HASHER.hashLongLongToLong(key.group, occurrence), key.rowIndex + 1);
    }
  }

  /**
   * Sorts the keys of each group by row index. Call it after the last {@link #addStoredEdge}. The
   * order of a snapshot depends on timestamps, which an interrupted run may have changed.
   */
  void sortPositionalKeys() {
    storedCountsByGroup.forEachEntry(
        (group, keyCount) -> {
          long[] numbers =
              LongStream.range(0, keyCount)
                  .map(index -> storedNumbers.getValue(HASHER.hashLongLongToLong(group, index)))
                  .sorted()
                  .toArray();
          for (int index = 0; index < numbers.length; index++) {
            long hash = HASHER.hashLongLongToLong(group, index);
            storedNumbers.getAndAdd(hash, numbers[index] - storedNumbers.getValue(hash));
          }
        });
  }

  /** Returns whether {@code key} is almost certainly derived, rather than an application's id. */
  static boolean isDerivedKey(String key) {
    return KEY_SYNTAX.matcher(key).matches()
        && (readNumber(decodeKey(key)) & ~OCCURRENCE_FLAG) < MAX_PLAUSIBLE_NUMBER;
  }

  /** Returns the row hash of a derived {@code key}. */
  static long readRowHash(String key) {
    return decodeKey(key).getLong(0) & ~0xFFL;
  }

  static long readNumber(String key) {
    return readNumber(decodeKey(key));
  }

  /** Makes the row with {@code rowId} use the key of a stored edge. Call it once per row. */
  void assignKey(long rowId, long rowHash, long number) {
    assignedHashesByRowId.getAndAdd(rowId, rowHash);
    assignedNumbersByRowId.getAndAdd(rowId, number + 1);
  }

  boolean hasAssignedKey(long rowId) {
    return assignedNumbersByRowId.getValue(rowId) > 0;
  }

  String getKey(long rowHash, String label, long rowId) {
    long assigned = assignedNumbersByRowId.getValue(rowId);
    if (assigned > 0) {
      return encodeKey(assignedHashesByRowId.getValue(rowId), assigned - 1);
    }
    long occurrence = occurrencesByRowId.getValue(rowId);
    long stored =
        storedNumbers.getValue(HASHER.hashLongLongToLong(getGroup(rowHash, label), occurrence));
    return encodeKey(rowHash, stored > 0 ? stored - 1 : OCCURRENCE_FLAG | occurrence);
  }

  @Override
  public void close() {
    List.of(
            rowCountsByGroup,
            occurrencesByRowId,
            storedCountsByGroup,
            storedCountsByKey,
            storedNumbers,
            assignedHashesByRowId,
            assignedNumbersByRowId)
        .forEach(MappedLongMap::close);
  }

  private static ByteBuffer decodeKey(String key) {
    return ByteBuffer.wrap(Base64.getUrlDecoder().decode(key));
  }

  private static long readNumber(ByteBuffer key) {
    return key.getLong(KEY_BYTES - Long.BYTES) & NUMBER_MASK;
  }

  private record PositionalKey(long group, long rowIndex) {}

  private @Nullable PositionalKey findPositionalKey(Edge edge) {
    if (!KEY_SYNTAX.matcher(edge.getKey()).matches()) {
      return null;
    }
    long group = getGroup(readRowHash(edge.getKey()), edge.getLabel());
    long number = readNumber(edge.getKey());
    return number < OCCURRENCE_FLAG && rowCountsByGroup.getValue(group) > 0
        ? new PositionalKey(group, number)
        : null;
  }
}
