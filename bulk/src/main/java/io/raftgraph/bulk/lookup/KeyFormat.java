package io.raftgraph.bulk.lookup;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.raftgraph.protocol.v1.KeySelector;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text of the derived keys of one batch. An <em>unsalted</em> key has 56 bits of the row's hash
 * and a number of 40 bits. With a secret, the hash is replaced by its MAC, so that the key confirms
 * no guess of the row, and a marker and tags of the batch and of the secret precede it. A key with
 * the batch's tag and that of another secret is <em>foreign</em>: it was copied from another
 * cluster.
 */
public final class KeyFormat {
  private static final int KEY_BYTES = 12;
  private static final int UNSALTED_LENGTH = 16;
  private static final int TAG_LENGTH = 4;
  private static final String MARKER = "~";
  private static final Pattern UNSALTED_KEY = Pattern.compile("[\\w-]{" + UNSALTED_LENGTH + "}");
  private static final Pattern SALTED_KEY =
      Pattern.compile(MARKER + "[\\w-]{" + (2 * TAG_LENGTH + UNSALTED_LENGTH) + "}");

  /** Separates the keys from those of release 0.1.0, whose number is a row index. */
  private static final long OCCURRENCE_FLAG = 1L << 39;

  private static final long HASH_MASK = -1L << Byte.SIZE;

  private final @Nullable HashFunction mac;
  private final String batchPrefix;
  private final String prefix;

  /** The parts of an unsalted key. {@code occurrence} is -1 in a key of release 0.1.0. */
  public record Parts(long rowHash, long occurrence) {}

  /** An empty {@code secret} gives unsalted keys. */
  public KeyFormat(byte[] secret, @Nullable String batch) {
    ByteBuffer words = ByteBuffer.wrap(secret);
    mac = secret.length == 0 ? null : Hashing.sipHash24(words.getLong(), words.getLong());
    batchPrefix = MARKER + formatTag(DerivedKeys.hashBatch(batch));
    prefix = mac == null ? "" : batchPrefix + formatTag(words.getLong());
  }

  public boolean hasSecret() {
    return mac != null;
  }

  public String formatKey(long rowHash, long occurrence) {
    return mac == null
        ? formatUnsaltedKey(rowHash, occurrence)
        : prefix + formatUnsaltedKey(mac.hashLong(rowHash).asLong() & HASH_MASK, occurrence);
  }

  static String formatUnsaltedKey(long rowHash, long occurrence) {
    long number = OCCURRENCE_FLAG | occurrence;
    return Base64.getUrlEncoder()
        .encodeToString(
            ByteBuffer.allocate(KEY_BYTES)
                .putLong(rowHash | (number >>> Integer.SIZE))
                .putInt((int) number)
                .array());
  }

  /** Returns null if {@code key} has another form. */
  public static @Nullable Parts parseUnsaltedKey(String key) {
    if (!UNSALTED_KEY.matcher(key).matches()) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(key));
    long first = bytes.getLong();
    long number = (first & ~HASH_MASK) << Integer.SIZE | Integer.toUnsignedLong(bytes.getInt());
    return new Parts(
        first & HASH_MASK, (number & OCCURRENCE_FLAG) == 0 ? -1 : number ^ OCCURRENCE_FLAG);
  }

  public static boolean isSalted(String key) {
    return SALTED_KEY.matcher(key).matches();
  }

  public boolean isForeign(String key) {
    return isSalted(key) && key.startsWith(batchPrefix) && (mac == null || !key.startsWith(prefix));
  }

  public KeySelector selectForeignKeys() {
    return KeySelector.newBuilder().setPrefix(batchPrefix).setExcludedPrefix(prefix).build();
  }

  public KeySelector selectForeignOrUnsaltedKeys() {
    return selectForeignKeys().toBuilder().setLength(UNSALTED_LENGTH).build();
  }

  private static String formatTag(long bits) {
    return formatUnsaltedKey(bits & HASH_MASK, 0).substring(0, TAG_LENGTH);
  }
}
