package io.raftgraph.graph.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, reference-counted image of a shard, which any thread may read while it holds a
 * reference. Its content is the vertices in scan order (see {@link VertexHeader}), the {@link
 * VertexTable}, the named sections and the {@link SnapshotFooter}.
 *
 * <p>The file container detects corruption. Independently of it, every access is bounds-checked:
 * damaged content raises {@link MalformedDataException} or {@link IndexOutOfBoundsException}.
 */
public final class Snapshot extends GraphView {
  public static final int FORMAT_VERSION = 1;

  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final Snapshot EMPTY =
      new Snapshot(MemorySegment.NULL, SnapshotFooter.createEmpty(), () -> {});

  final MemorySegment content;
  final SnapshotFooter footer;
  final VertexTable table;
  private final ReferenceCount references;

  private Snapshot(MemorySegment content, SnapshotFooter footer, Runnable unmap) {
    super(new Delta[0], footer.labels(), footer.propertyPrefixes());
    this.content = content;
    this.footer = footer;
    table = new VertexTable(content, footer);
    references = new ReferenceCount(unmap);
  }

  /**
   * Opens what a {@link SnapshotWriter} wrote, with one reference that the caller owns.
   *
   * @param unmap runs on the thread that releases the last reference, or at once if opening fails
   */
  public static Snapshot open(MemorySegment content, Runnable unmap) {
    try {
      return new Snapshot(content, SnapshotFooter.readFrom(content), unmap);
    } catch (RuntimeException e) {
      unmap.run();
      throw e;
    }
  }

  @Override
  public Snapshot getSnapshot() {
    return this;
  }

  public Snapshot retain() {
    references.retain();
    return this;
  }

  public void release() {
    references.release();
  }

  public long getSizeBytes() {
    return content.byteSize();
  }

  /** Returns the section called {@code name}, valid while the caller holds a reference. */
  public @Nullable MemorySegment getSection(String name) {
    SnapshotFooter.Extent extent = footer.sections().get(name);
    return extent == null ? null : content.asSlice(extent.offset(), extent.length());
  }

  /** Loads and maps every page, so that reads on an event loop take no page fault. Blocks. */
  public void prefault() {
    if (content.isMapped()) {
      content.load();
    }
  }

  void copyToHeap(long offset, byte[] target, int targetOffset, int length) {
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
  }
}
