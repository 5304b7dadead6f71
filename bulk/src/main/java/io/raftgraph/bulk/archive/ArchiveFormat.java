package io.raftgraph.bulk.archive;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.graph.store.Slice;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * The keys of an archive's objects, and the encoding of all but snapshots, which are each a copy of
 * the node's file.
 *
 * <pre>magic:i32 version:i32 length:i32 zstd(protobuf message of that length) crc32c:i32</pre>
 */
public final class ArchiveFormat {
  public static final String MANIFESTS = "manifests";
  public static final String CHAINS = "chains";
  public static final String HEAD = "head";

  /** Bounds the size of a listing. */
  public static final int INCREMENTS_PER_DIRECTORY = 1000;

  /** "RGAR". */
  private static final int MAGIC = 0x52474152;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int COMPRESSION_LEVEL = 1;

  private ArchiveFormat() {}

  public static String getManifestKey(long number) {
    return MANIFESTS + "/" + formatNumber(number);
  }

  public static String getChainName(Chain chain) {
    return formatNumber(chain.getNumber()) + "-" + HexFormat.of().toHexDigits(chain.getId());
  }

  public static String getLogDirectory(Chain chain) {
    return CHAINS + "/" + getChainName(chain) + "/log";
  }

  /**
   * Returns the directory of the increment {@code number}, which is named by its first increment.
   */
  public static String getIncrementDirectory(Chain chain, long number) {
    return getLogDirectory(chain) + "/" + formatNumber(number - number % INCREMENTS_PER_DIRECTORY);
  }

  public static String getIncrementKey(Chain chain, long number) {
    return getIncrementDirectory(chain, number) + "/" + formatNumber(number);
  }

  public static String getSnapshotDirectory(Chain chain) {
    return CHAINS + "/" + getChainName(chain) + "/snapshots";
  }

  public static String getSnapshotKey(Chain chain, ArchivedSnapshot snapshot) {
    return getSnapshotDirectory(chain) + "/" + getSnapshotName(snapshot);
  }

  public static boolean isSnapshotKey(String key) {
    return key.matches(CHAINS + "/\\d{15}-\\p{XDigit}{16}/snapshots/[^/]+");
  }

  /**
   * The names of one shard's snapshots sort by index. With the hash, a second writer cannot replace
   * a listed snapshot with another replica's file.
   */
  public static String getSnapshotName(ArchivedSnapshot snapshot) {
    return snapshot.getShard()
        + "-"
        + formatNumber(snapshot.getPosition().getIndex())
        + "-"
        + HexFormat.of().toHexDigits(snapshot.getHash());
  }

  /** Returns those of {@code names} that are numbers, so that foreign files are ignored. */
  public static List<Long> parseNumbers(List<String> names) {
    return names.stream().filter(name -> name.matches("\\d{15}")).map(Long::valueOf).toList();
  }

  public static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%015d", number);
  }

  public static byte[] encodeObject(MessageLite message) {
    byte[] compressed = Zstd.compress(message.toByteArray(), COMPRESSION_LEVEL);
    byte[] content = new byte[HEADER_BYTES + compressed.length + Integer.BYTES];
    ByteBuffer.wrap(content)
        .putInt(MAGIC)
        .putInt(VERSION)
        .putInt(message.getSerializedSize())
        .put(compressed)
        .putInt(computeChecksum(content));
    return content;
  }

  /** Reverses {@link #encodeObject}, or throws a {@link BulkException} that names {@code path}. */
  public static <T> T decodeObject(String path, byte[] content, Parser<T> parser) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    int compressedLength = content.length - HEADER_BYTES - Integer.BYTES;
    if (compressedLength < 0
        || buffer.getInt() != MAGIC
        || buffer.getInt(content.length - Integer.BYTES) != computeChecksum(content)) {
      throw createDamageError(path, "does not match its checksum");
    }
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new BulkException(
          "%s has archive format version %d, which needs a later release".formatted(path, version));
    }
    byte[] message = new byte[buffer.getInt()];
    Zstd.decompressByteArray(message, 0, message.length, content, HEADER_BYTES, compressedLength);
    return Slice.of(message).parseMessage(parser);
  }

  static BulkException createDamageError(String path, String predicate) {
    return new BulkException("the archive is damaged: " + path + " " + predicate);
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
