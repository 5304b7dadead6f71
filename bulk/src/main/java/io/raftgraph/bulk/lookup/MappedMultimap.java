package io.raftgraph.bulk.lookup;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.graph.store.Slice;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps strings to lists of byte arrays, in temporary files. It can be read after {@link
 * #buildTable}, and is then immutable and thread-safe.
 */
final class MappedMultimap implements Closeable {
  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LINK = ValueLayout.JAVA_LONG_UNALIGNED;

  private final Arena arena = Arena.ofShared();
  private final FileChannel entryFile = TemporaryFiles.openFile();
  private final DataOutputStream entryOutput =
      new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(entryFile)));
  private long entryCount;
  private boolean hasRepeatedKey;

  /**
   * Each entry is a length-prefixed key and a length-prefixed value. It is preceded by the offset
   * of its key's next entry, or 0.
   */
  private MemorySegment entries = MemorySegment.NULL;

  /** A linear-probing table of the offsets of each key's first and last entry. */
  private MemorySegment slots = MemorySegment.NULL;

  MappedMultimap() throws IOException {}

  void addEntry(String key, byte[] value) {
    try {
      entryOutput.writeLong(0);
      for (byte[] field : List.of(key.getBytes(UTF_8), value)) {
        entryOutput.writeInt(field.length);
        entryOutput.write(field);
      }
    } catch (IOException e) {
      throw TemporaryFiles.createError(e);
    }
    entryCount++;
  }

  void buildTable() throws IOException {
    entryOutput.flush();
    entries = entryFile.map(FileChannel.MapMode.READ_WRITE, 0, entryFile.size(), arena);
    slots = TemporaryFiles.mapLongs(2 * getSlotCount(), arena);
    streamOffsets().forEach(this::linkEntry);
  }

  boolean hasRepeatedKey() {
    return hasRepeatedKey;
  }

  boolean isRepeated(String key) {
    long index = findSlotIndex(key.getBytes(UTF_8));
    return slots.getAtIndex(JAVA_LONG, index) != slots.getAtIndex(JAVA_LONG, index + 1);
  }

  byte @Nullable [] findFirstValue(String key) {
    long offset = slots.getAtIndex(JAVA_LONG, findSlotIndex(key.getBytes(UTF_8)));
    return offset == 0 ? null : readValue(offset);
  }

  byte @Nullable [] findLastValue(String key) {
    long offset = slots.getAtIndex(JAVA_LONG, findSlotIndex(key.getBytes(UTF_8)) + 1);
    return offset == 0 ? null : readValue(offset);
  }

  /** Returns the values of {@code key} in insertion order. */
  Stream<byte[]> streamValues(String key) {
    return LongStream.iterate(
            slots.getAtIndex(JAVA_LONG, findSlotIndex(key.getBytes(UTF_8))),
            offset -> offset != 0,
            offset -> entries.get(LINK, offset - Long.BYTES))
        .mapToObj(this::readValue);
  }

  void forEachEntry(BiConsumer<String, byte[]> action) {
    streamOffsets()
        .forEach(offset -> action.accept(new String(readField(offset), UTF_8), readValue(offset)));
  }

  @Override
  public void close() throws IOException {
    arena.close();
    entryFile.close();
  }

  private LongStream streamOffsets() {
    return LongStream.iterate(
        Long.BYTES,
        offset -> offset < entries.byteSize(),
        offset -> skipField(skipField(offset)) + Long.BYTES);
  }

  private void linkEntry(long offset) {
    long index = findSlotIndex(readField(offset));
    long lastOffset = slots.getAtIndex(JAVA_LONG, index + 1);
    if (lastOffset == 0) {
      slots.setAtIndex(JAVA_LONG, index, offset);
    } else {
      entries.set(LINK, lastOffset - Long.BYTES, offset);
      hasRepeatedKey = true;
    }
    slots.setAtIndex(JAVA_LONG, index + 1, offset);
  }

  /**
   * Returns the index in {@code slots} of the slot that holds {@code key}, or of the empty slot for
   * it.
   */
  private long findSlotIndex(byte[] key) {
    long slot = Math.floorMod(Slice.of(key).hash64(), getSlotCount());
    while (slots.getAtIndex(JAVA_LONG, 2 * slot) != 0
        && !Arrays.equals(key, readField(slots.getAtIndex(JAVA_LONG, 2 * slot)))) {
      slot = (slot + 1) % getSlotCount();
    }
    return 2 * slot;
  }

  private long getSlotCount() {
    return 2 * entryCount + 1;
  }

  private byte[] readValue(long entryOffset) {
    return readField(skipField(entryOffset));
  }

  private byte[] readField(long offset) {
    return entries
        .asSlice(offset + Integer.BYTES, entries.get(LENGTH, offset))
        .toArray(ValueLayout.JAVA_BYTE);
  }

  private long skipField(long offset) {
    return offset + Integer.BYTES + entries.get(LENGTH, offset);
  }
}
