package io.raftgraph.cli.bulk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cli.CommandException;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.VertexId;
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
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the ids of Neptune and Neo4j vertex files to their labels, which edge files omit. It lives
 * in mapped temporary files, so the heap does not grow with the input. After {@link #buildTable} it
 * is immutable and thread-safe.
 */
final class VertexLabelIndex implements Closeable {
  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final Arena arena;
  private final FileChannel entryFile = createTemporaryFile();
  private final DataOutputStream entryOutput =
      new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(entryFile)));
  private long entryCount;

  /** Whether the entries come from a cluster, which knows no id spaces. */
  private boolean hasStoredVertices;

  /** Each entry is a length-prefixed key and a length-prefixed label. */
  private MemorySegment entries = MemorySegment.NULL;

  /** A linear-probing table of entry offsets plus 1, negated if stored vertices share the key. */
  private MemorySegment slots = MemorySegment.NULL;

  VertexLabelIndex(Arena arena) throws IOException {
    this.arena = arena;
  }

  /** The first label of an id wins. */
  void addVertex(String idSpace, String id, String label) {
    try {
      for (byte[] field : List.of(encodeKey(idSpace, id), label.getBytes(UTF_8))) {
        entryOutput.writeInt(field.length);
        entryOutput.write(field);
      }
    } catch (IOException e) {
      throw new CommandException("cannot write a temporary file in java.io.tmpdir: " + e);
    }
    entryCount++;
  }

  void addStoredVertex(VertexId vertex) {
    hasStoredVertices = true;
    addVertex("", vertex.getKey(), vertex.getLabel());
  }

  boolean hasStoredVertices() {
    return hasStoredVertices;
  }

  void buildTable() throws IOException {
    entryOutput.flush();
    entries = entryFile.map(FileChannel.MapMode.READ_ONLY, 0, entryFile.size(), arena);
    try (FileChannel slotFile = createTemporaryFile()) {
      slots = slotFile.map(FileChannel.MapMode.READ_WRITE, 0, getSlotCount() * Long.BYTES, arena);
    }
    for (long offset = 0; offset < entries.byteSize(); offset = skipField(skipField(offset))) {
      long slot = findSlot(readField(offset));
      if (slots.getAtIndex(JAVA_LONG, slot) == 0) {
        slots.setAtIndex(JAVA_LONG, slot, offset + 1);
      } else if (hasStoredVertices) {
        slots.setAtIndex(JAVA_LONG, slot, -(offset + 1));
      }
    }
  }

  /** Returns null if {@code id} is unknown, or is the key of several stored vertices. */
  @Nullable String findLabel(String idSpace, String id) {
    long offset =
        slots.getAtIndex(JAVA_LONG, findSlot(encodeKey(hasStoredVertices ? "" : idSpace, id))) - 1;
    return offset < 0 ? null : new String(readField(skipField(offset)), UTF_8);
  }

  @Override
  public void close() throws IOException {
    entryFile.close();
  }

  /** Returns the slot that holds {@code key}, or the empty slot for it. */
  private long findSlot(byte[] key) {
    long slot = Math.floorMod(Slice.of(key).hash64(), getSlotCount());
    while (slots.getAtIndex(JAVA_LONG, slot) != 0
        && !Arrays.equals(key, readField(Math.abs(slots.getAtIndex(JAVA_LONG, slot)) - 1))) {
      slot = (slot + 1) % getSlotCount();
    }
    return slot;
  }

  private long getSlotCount() {
    return 2 * entryCount + 1;
  }

  private byte[] readField(long offset) {
    return entries.asSlice(offset + Integer.BYTES, entries.get(LENGTH, offset)).toArray(JAVA_BYTE);
  }

  private long skipField(long offset) {
    return offset + Integer.BYTES + entries.get(LENGTH, offset);
  }

  /** An id space contains no parenthesis, so the encoding is unambiguous. */
  private static byte[] encodeKey(String idSpace, String id) {
    return (idSpace + ')' + id).getBytes(UTF_8);
  }

  private static FileChannel createTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("raftgraph-import", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
