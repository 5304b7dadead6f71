package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.MappingFaults;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.agrona.UnsafeApi;

/**
 * The mapped bytes of a snapshot. The operating system may read a page from the disk again at any
 * time, so bytes are used only after they were copied to the heap and verified there. Thread-safe.
 *
 * <pre>
 * format 8 = body, checksum:i32 per unit, size of the body:i64, version:i32, magic:i32
 * format 2, 4 and 7 = the same, with an earlier body; see {@link SnapshotConverter}
 * format 1 = body of format 2, version:i32, magic:i32
 * </pre>
 *
 * A unit's checksum is the CRC32C of the body from its start through that unit. One pass therefore
 * verifies any range of units, from the checksum before it to the one at its end.
 */
final class SnapshotContent {
  static final int UNIT_BYTES = 128;
  static final int MAGIC = 0x4E534752;
  static final SnapshotContent EMPTY =
      new SnapshotContent(
          "",
          Snapshot.FORMAT_VERSION,
          MemorySegment.NULL,
          MemorySegment.NULL,
          MemorySegment.NULL,
          PageCache.COMPLETE);

  private static final int FORMAT_WITHOUT_CHECKSUMS = 1;
  private static final int FORMAT_WITH_FIXED_WIDTH_INDEXES = 2;
  private static final int FORMAT_WITH_DELIMITED_KEYS = 4;
  private static final int FORMAT_WITHOUT_UUIDS = 7;
  private static final int VERSION_AND_MAGIC_BYTES = 2 * Integer.BYTES;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long sizeBytes;
  final int formatVersion;
  final SnapshotFile file;

  /** By the offset of the first entry: the index of each large header that was searched. */
  final Map<Long, HeaderIndex> headerIndexes = new ConcurrentHashMap<>();

  private final long address;
  private final long checksumsAddress;
  private final String path;

  /** Keeps memory of an automatic arena allocated. */
  @SuppressWarnings("UnusedVariable")
  private final List<MemorySegment> segments;

  private SnapshotContent(
      String path,
      int version,
      MemorySegment content,
      MemorySegment body,
      MemorySegment checksums,
      PageCache pageCache) {
    file = new SnapshotFile(path, content, pageCache);
    this.path = path;
    formatVersion = version;
    segments = List.of(body, checksums);
    sizeBytes = body.byteSize();
    address = body.address();
    checksumsAddress = checksums.address();
  }

  static SnapshotContent open(ChecksummedFile file) {
    return open(file, PageCache.COMPLETE);
  }

  /** Reads only the trailer, except that a file in an earlier format is read completely. */
  static SnapshotContent open(ChecksummedFile file, PageCache pageCache) {
    MemorySegment content = file.content();
    long versionOffset = content.byteSize() - VERSION_AND_MAGIC_BYTES;
    if (versionOffset < Long.BYTES || content.get(INT, versionOffset + Integer.BYTES) != MAGIC) {
      throw new CorruptFileException(
          file.path(), "the snapshot does not end with its magic number");
    }
    int version = content.get(INT, versionOffset);
    if (version == FORMAT_WITHOUT_CHECKSUMS) {
      MemorySegment body = content.asSlice(0, versionOffset);
      MemorySegment checksums = computeChecksums(body);
      file.verify();
      return new SnapshotContent(
          file.path(), version, content, body, checksums, PageCache.COMPLETE);
    }
    if (version != Snapshot.FORMAT_VERSION) {
      file.verify();
      if (version != FORMAT_WITH_FIXED_WIDTH_INDEXES
          && version != FORMAT_WITH_DELIMITED_KEYS
          && version != FORMAT_WITHOUT_UUIDS) {
        throw new MalformedDataException(
            "snapshot format " + version + " is unknown to this release");
      }
    }
    long checksumsEnd = versionOffset - Long.BYTES;
    long bodyBytes = content.get(LONG, checksumsEnd);
    if (bodyBytes < 0 || checksumsEnd - bodyBytes != getChecksumBytes(bodyBytes)) {
      throw new CorruptFileException(file.path(), "the snapshot does not have its stored size");
    }
    return new SnapshotContent(
        file.path(),
        version,
        content,
        content.asSlice(0, bodyBytes),
        content.asSlice(bodyBytes),
        pageCache);
  }

  boolean hasDelimitedKeys() {
    return formatVersion <= FORMAT_WITH_DELIMITED_KEYS;
  }

  boolean hasFixedWidthIndexes() {
    return formatVersion <= FORMAT_WITH_FIXED_WIDTH_INDEXES;
  }

  void checkRange(long offset, long length) {
    if (!containsRange(offset, length)) {
      throw new MalformedDataException(
          "%d bytes at offset %d are outside the snapshot of %d bytes"
              .formatted(length, offset, sizeBytes));
    }
  }

  /**
   * Copies the units from offset {@code start} to offset {@code end} to the start of {@code
   * target}, which holds at least one whole unit.
   *
   * @throws CorruptFileException if they do not match their checksum
   */
  void readUnits(long start, long end, byte[] target, CRC32C checksum) {
    checkRange(start, end - start);
    if (file.isPartiallyCached()) {
      awaitRange(start, end - start);
    }
    try {
      if (!copyAndVerify(start, end, target, checksum)) {
        MappingFaults.throwPendingFault();
        throw file.recordCorruption(
            new CorruptFileException(
                path, "checksum mismatch between offsets " + start + " and " + end));
      }
    } catch (InternalError e) {
      throw file.recordCorruption(MappingFaults.toCorruption(path, e));
    }
  }

  /** Waits until a range and its checksums are cached. Ignores a range outside the body. */
  void awaitRange(long offset, long length) {
    if (length > 0 && containsRange(offset, length)) {
      long checksumsStart = Math.max(offset / UNIT_BYTES - 1, 0) * Integer.BYTES;
      long checksumBytes = getChecksumBytes(offset + length) - checksumsStart;
      file.awaitRanges(offset, length, sizeBytes + checksumsStart, checksumBytes);
    }
  }

  private boolean copyAndVerify(long start, long end, byte[] target, CRC32C checksum) {
    int length = Math.toIntExact(end - start);
    long firstUnit = start / UNIT_BYTES;
    int previous = firstUnit == 0 ? 0 : getChecksum(firstUnit - 1);
    int expected = getChecksum((end - 1) / UNIT_BYTES);
    // A copy that faults must not leave the valid bytes of an earlier read of this range.
    target[0]++;
    target[length - 1]++;
    OffHeapArena.copyToHeap(address + start, target, length);
    // CRC32C cannot be seeded, but XORing the seed into the first four bytes is equivalent.
    int firstWord = ShortRanges.getInt(target, 0);
    ShortRanges.setInt(target, 0, firstWord ^ previous);
    checksum.reset();
    checksum.update(target, 0, length);
    ShortRanges.setInt(target, 0, firstWord);
    int unusedSeed = length < Integer.BYTES ? previous >>> (length * Byte.SIZE) : 0;
    return ((int) checksum.getValue() ^ unusedSeed) == expected;
  }

  /** Adds the memory that reading a range touches, unless it is outside the body or may fault. */
  void addRange(long offset, int length, CacheLineLoader loader) {
    if (length > 0 && containsRange(offset, length) && !file.isPartiallyCached()) {
      long firstUnit = offset / UNIT_BYTES;
      long lastUnit = (offset + length - 1) / UNIT_BYTES;
      long end = Math.min((lastUnit + 1) * UNIT_BYTES, sizeBytes);
      loader.expectMappedRanges(file);
      loader.addRange(address + firstUnit * UNIT_BYTES, (int) (end - firstUnit * UNIT_BYTES));
      long seedUnit = Math.max(firstUnit - 1, 0);
      loader.addRange(
          checksumsAddress + seedUnit * Integer.BYTES,
          (int) (lastUnit - seedUnit + 1) * Integer.BYTES);
    }
  }

  /**
   * Returns 8 bytes that may be damaged, or -1 if they are outside the body or may fault. Only for
   * prefetching; see {@link MappingFaults}.
   */
  long getUnverifiedLong(long offset) {
    return containsRange(offset, Long.BYTES) && !file.isPartiallyCached()
        ? UnsafeApi.getLong(address + offset)
        : -1;
  }

  private boolean containsRange(long offset, long length) {
    return (offset | length) >= 0 && length <= sizeBytes - offset;
  }

  private int getChecksum(long unit) {
    return UnsafeApi.getInt(checksumsAddress + unit * Integer.BYTES);
  }

  static long getChecksumBytes(long bodyBytes) {
    return Math.ceilDiv(bodyBytes, UNIT_BYTES) * Integer.BYTES;
  }

  private static MemorySegment computeChecksums(MemorySegment body) {
    MemorySegment checksums = Arena.ofAuto().allocate(getChecksumBytes(body.byteSize()));
    CRC32C checksum = new CRC32C();
    byte[] unit = new byte[UNIT_BYTES];
    for (long offset = 0; offset < body.byteSize(); offset += UNIT_BYTES) {
      int length = (int) Math.min(UNIT_BYTES, body.byteSize() - offset);
      MemorySegment.copy(body, ValueLayout.JAVA_BYTE, offset, unit, 0, length);
      checksum.update(unit, 0, length);
      checksums.setAtIndex(INT, offset / UNIT_BYTES, (int) checksum.getValue());
    }
    return checksums;
  }
}
