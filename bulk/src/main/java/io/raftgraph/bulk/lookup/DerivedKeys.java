package io.raftgraph.bulk.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.table.Table;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives the keys of edges that have no key column. A {@link KeyFormat} encodes a hash of the
 * batch name and the row's fields, and the number of equal rows that precede the row in its import.
 * Changing this derivation would duplicate every edge that is imported again. Reads are thread-safe
 * while no thread writes.
 */
public final class DerivedKeys implements Closeable {
  /** The batch of an import that names none. Its name is not hashed. */
  public static final String DEFAULT_BATCH = "default";

  /**
   * Has the keys of releases 0.2.0 and 0.3.0. They differ from those of {@link #DEFAULT_BATCH} only
   * for JSON Lines, where they ignore empty strings and the spelling of decimals.
   */
  public static final String LEGACY_BATCH = "legacy";

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** A group is the rows with equal fields and an equal label. */
  private final MappedLongMap rowCountsByGroup = new MappedLongMap();

  private final MappedLongMap occurrencesByRowId = new MappedLongMap();
  private final SortedMap<String, Long> fingerprintsByLabel = new TreeMap<>();
  private final MappedMultimap storedKeys = new MappedMultimap();
  private boolean hasStoredKeys;
  private @Nullable KeyFormat format;

  DerivedKeys() throws IOException {}

  /**
   * Returns the hash function for the rows of {@code table}. It depends on neither the column order
   * nor the types, so an import with corrected options updates the same edges.
   */
  public static ToLongFunction<Row> createRowHasher(Table table, @Nullable String batch) {
    boolean isExact = !LEGACY_BATCH.equals(batch);
    long batchHash = hashBatch(batch);
    long[] headerHashes =
        table.headers().stream()
            .mapToLong(header -> HASHER.hashCharsToLong(header.toLowerCase(Locale.ROOT)))
            .toArray();
    return row -> {
      long hash = batchHash;
      for (int index = 0; index < headerHashes.length; index++) {
        String text = row.values().get(index);
        if (!isExact && !row.types().isEmpty() && row.types().get(index) == FieldType.DOUBLE) {
          text = Double.toString(Double.parseDouble(text));
        }
        if (!text.isEmpty() || (isExact && row.hasValue(index))) {
          hash += HASHER.hashLongLongToLong(headerHashes[index], HASHER.hashCharsToLong(text));
        }
      }
      return hash << Byte.SIZE;
    };
  }

  static long hashBatch(@Nullable String batch) {
    return batch == null || batch.equals(DEFAULT_BATCH) || batch.equals(LEGACY_BATCH)
        ? 0
        : HASHER.hashCharsToLong(batch);
  }

  public static long getGroup(long rowHash, String label) {
    return rowHash ^ HASHER.hashCharsToLong(label);
  }

  /** Returns the summand of a row in the fingerprint of its label. */
  public static long hashFileRow(long pathHash, long rowHash) {
    return HASHER.hashLongLongToLong(pathHash, rowHash);
  }

  /** Follows symbolic links, because one such as {@code latest.csv} names a new file each day. */
  public static long hashPath(InputFile file) throws IOException {
    return HASHER.hashCharsToLong(file.path().toRealPath().toString());
  }

  /** Counts the next row of the import. */
  public void addRow(long group, long rowId) {
    long occurrence = rowCountsByGroup.getAndAdd(group, 1);
    if (occurrence > 0) {
      occurrencesByRowId.getAndAdd(rowId, occurrence);
    }
  }

  public void addToFingerprint(String label, long sum) {
    fingerprintsByLabel.merge(label, sum, Long::sum);
  }

  /** A fingerprint covers the label's rows and the paths of their files, in any order. */
  public SortedMap<String, Long> getFingerprintsByLabel() {
    return Collections.unmodifiableSortedMap(fingerprintsByLabel);
  }

  /** Makes the row with {@code unsaltedKey} update the edge that has {@code storedKey}. */
  public void addStoredKey(String unsaltedKey, String storedKey) {
    storedKeys.addEntry(unsaltedKey, storedKey.getBytes(UTF_8));
    hasStoredKeys = true;
  }

  /** Ends the analysis. Until then, {@link #getKey} returns unsalted keys. */
  public void applyFormat(KeyFormat newFormat) throws IOException {
    storedKeys.buildTable();
    format = newFormat;
  }

  public boolean hasSecret() {
    return format != null && format.hasSecret();
  }

  public String getKey(long rowHash, long rowId) {
    long occurrence = occurrencesByRowId.getValue(rowId);
    if (format == null) {
      return KeyFormat.formatUnsaltedKey(rowHash, occurrence);
    }
    byte[] stored =
        hasStoredKeys
            ? storedKeys.findFirstValue(KeyFormat.formatUnsaltedKey(rowHash, occurrence))
            : null;
    return stored == null ? format.formatKey(rowHash, occurrence) : new String(stored, UTF_8);
  }

  @Override
  public void close() throws IOException {
    rowCountsByGroup.close();
    occurrencesByRowId.close();
    storedKeys.close();
  }
}
