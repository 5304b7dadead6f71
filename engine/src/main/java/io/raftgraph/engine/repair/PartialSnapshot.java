package io.raftgraph.engine.repair;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.file.StorageFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The file of a snapshot that is being copied. It needs no record of progress: after a restart the
 * chunk checksums tell which chunks it holds. Thread-safe; all methods block.
 */
final class PartialSnapshot {
  /** For the snapshot that a repair installs. */
  static final String INSTALL_SUFFIX = ".partial";

  /** For the file of a pin, whose copy can overlap with a repair. */
  static final String PINNED_SUFFIX = ".pinned-partial";

  private final FileSystem fileSystem;
  private final Manifest.SnapshotOffer snapshot;
  private final String path;
  private final String suffix;
  private final String partialPath;

  PartialSnapshot(
      FileSystem fileSystem, String path, String suffix, Manifest.SnapshotOffer snapshot) {
    this.suffix = suffix;
    this.partialPath = path + suffix;
    this.fileSystem = fileSystem;
    this.path = path;
    this.snapshot = snapshot;
  }

  /** Returns {@code chunk} from an incomplete copy of the snapshot {@code path}, or no bytes. */
  static byte[] readChunk(FileSystem fileSystem, String path, SnapshotChunk chunk) {
    String partialPath = path + INSTALL_SUFFIX;
    if (!fileSystem.exists(partialPath)) {
      return new byte[0];
    }
    try (StorageFile file = fileSystem.open(partialPath, FileSystem.OpenMode.READ)) {
      return chunk.readVerified(file);
    }
  }

  /**
   * Deletes the incomplete copies with {@code suffix} in {@code directory}, except that of the
   * snapshot {@code keptPath}.
   */
  static void deleteAll(FileSystem fileSystem, String directory, String suffix, String keptPath) {
    for (String name : fileSystem.list(directory)) {
      if (name.endsWith(suffix) && !(directory + "/" + name).equals(keptPath + suffix)) {
        fileSystem.delete(directory + "/" + name);
      }
    }
  }

  /**
   * Creates the file if necessary, and returns the chunks that it lacks.
   *
   * @throws StorageFullException if the disk cannot hold the rest of the file
   */
  List<SnapshotChunk> findMissingChunks() {
    fileSystem.createDirectories(FileSystem.getParent(path));
    deleteAll(fileSystem, FileSystem.getParent(path), suffix, path);
    try (StorageFile file = fileSystem.open(partialPath, FileSystem.OpenMode.WRITE)) {
      long requiredBytes = snapshot.table().getContentLength() - file.getSize();
      long freeBytes = fileSystem.getFreeBytes();
      if (requiredBytes > freeBytes) {
        throw new StorageFullException(
            path,
            new IOException(
                "the snapshot needs %d bytes of disk space, and %d are free"
                    .formatted(requiredBytes, freeBytes)));
      }
      return IntStream.range(0, snapshot.table().getChunkCount())
          .mapToObj(index -> SnapshotChunk.of(snapshot, index))
          .filter(chunk -> chunk.readVerified(file).length == 0)
          .toList();
    }
  }

  void writeChunk(SnapshotChunk chunk, ByteBuffer content) {
    try (StorageFile file = fileSystem.open(partialPath, FileSystem.OpenMode.WRITE)) {
      file.write(chunk.offset(), content);
      if ((chunk.offset() + chunk.length()) % ChecksummedFileWriter.SYNC_INTERVAL_BYTES == 0) {
        syncOrDelete(file);
      }
    }
  }

  /** Makes the complete copy durable under the snapshot's name. */
  void commit() {
    ChunkTable table = snapshot.table();
    try (StorageFile file = fileSystem.open(partialPath, FileSystem.OpenMode.WRITE)) {
      file.truncate(table.getContentLength());
      file.write(table.getContentLength(), ByteBuffer.wrap(table.getEncoded()));
      syncOrDelete(file);
    }
    fileSystem.rename(partialPath, path);
    fileSystem.syncDirectory(FileSystem.getParent(path));
  }

  /** After a failed sync, chunks could verify from the page cache and still be missing on disk. */
  private void syncOrDelete(StorageFile file) {
    try {
      file.sync();
    } catch (UncheckedIOException e) {
      fileSystem.delete(partialPath);
      throw e;
    }
  }
}
