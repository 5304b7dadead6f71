package io.raftgraph.graph.store;

import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, reference-counted image of a shard, which any thread may read while it holds a
 * reference. Its body is the vertices in scan order (see {@link VertexHeader}), the {@link
 * VertexTable}, the named sections and the {@link SnapshotFooter}.
 *
 * <p>Every read verifies the bytes that it uses, and raises {@link CorruptFileException} if they
 * are damaged; see {@link SnapshotContent}.
 */
public final class Snapshot extends GraphView {
  /** Opening does not verify the version, so any two versions must differ in at least two bits. */
  public static final int FORMAT_VERSION = 8;

  static final Snapshot EMPTY = new Snapshot(SnapshotContent.EMPTY, SnapshotFooter.createEmpty());

  final SnapshotContent content;
  final SnapshotFooter footer;
  final int vertexSlotBytes;

  private final ReferenceCount references;
  private volatile Runnable releaseListener = () -> {};

  /** Views {@code content}, which the caller keeps mapped. */
  Snapshot(SnapshotContent content, SnapshotFooter footer) {
    this(content, footer, Runnable::run, () -> {});
  }

  private Snapshot(
      SnapshotContent content, SnapshotFooter footer, Executor executor, Runnable unmap) {
    super(new Delta[0], footer.labels(), footer.propertyPrefixes());
    this.content = content;
    this.footer = footer;
    vertexSlotBytes =
        VertexTable.getSlotBytes(content.hasFixedWidthIndexes(), footer.tableOffset());
    references =
        new ReferenceCount(
            () ->
                executor.execute(
                    () -> {
                      unmap.run();
                      releaseListener.run();
                    }));
  }

  /**
   * Opens what a {@link SnapshotWriter} wrote, with one reference that the caller owns. {@code
   * file} need not be verified. One of an earlier format needs {@link SnapshotConverter} first.
   *
   * @param unmap runs on the thread that releases the last reference, or at once if opening fails
   */
  public static Snapshot open(ChecksummedFile file, Runnable unmap) {
    return open(file, PageCache.COMPLETE, Runnable::run, unmap);
  }

  /**
   * Like {@link #open(ChecksummedFile, Runnable)}, but {@code pageCache} holds the file, and the
   * last release runs {@code unmap} on {@code executor}.
   */
  public static Snapshot open(
      ChecksummedFile file, PageCache pageCache, Executor executor, Runnable unmap) {
    try {
      SnapshotContent content = SnapshotContent.open(file, pageCache);
      if (content.formatVersion != FORMAT_VERSION) {
        throw new MalformedDataException(
            "snapshot format " + content.formatVersion + " must be converted before it is opened");
      }
      return new Snapshot(content, SnapshotFooter.readFrom(content), executor, unmap);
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

  /** Sets the task that runs after the file is unmapped. The caller holds a reference. */
  public void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  /** Returns the size of the body and its checksums. */
  public long getSizeBytes() {
    return content.sizeBytes + SnapshotContent.getChecksumBytes(content.sizeBytes);
  }

  /** Returns the damage that a read on any thread has found, or null. */
  public @Nullable CorruptFileException getCorruption() {
    return content.file.getCorruption();
  }

  /** Returns whether a read may reach an uncached page; see {@link MissingPages}. */
  public boolean isPartiallyCached() {
    return content.file.isPartiallyCached();
  }

  /**
   * Verifies this snapshot with its {@code table} on {@code executor}, unless all of it is cached.
   * That needs no reference, and reports damage by {@link #getCorruption}.
   */
  public void startPreload(ChunkTable table, Executor executor) {
    content.file.startPreload(table, executor);
  }

  /**
   * Opens the section called {@code name}. The stream is valid while the caller holds a reference.
   */
  public InputStream openSection(String name) {
    return new SectionInput(content, footer.getSection(name));
  }

  /** Returns a copy of the section called {@code name}. */
  public byte[] readSection(String name) {
    SnapshotFooter.Extent extent = footer.getSection(name);
    int length = Math.toIntExact(extent.length());
    SnapshotWindow window = new SnapshotWindow();
    int index = window.loadRange(content, extent.offset(), length);
    return Arrays.copyOfRange(window.array(), index, index + length);
  }
}
