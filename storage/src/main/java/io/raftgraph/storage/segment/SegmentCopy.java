package io.raftgraph.storage.segment;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;

/** A segment file under construction, for {@link SegmentLog#adopt}. Blocks; not thread-safe. */
public final class SegmentCopy implements AutoCloseable {
  private final FileSystem fileSystem;
  private final String path;
  private final String temporaryPath;
  private final StorageFile file;
  private final LogPosition start;
  private LogPosition end;
  private long syncedOffset;

  SegmentCopy(FileSystem fileSystem, String directory, LogPosition start) {
    this.fileSystem = fileSystem;
    this.path = Segment.formatPath(directory, start.index() + 1);
    this.temporaryPath = path + ChecksummedFileWriter.TEMPORARY_SUFFIX;
    this.start = start;
    this.end = start;
    this.syncedOffset = start.offset();
    fileSystem.createDirectories(directory);
    fileSystem.delete(temporaryPath);
    this.file = fileSystem.open(temporaryPath, FileSystem.OpenMode.WRITE);
  }

  public SegmentRange getRange() {
    return new SegmentRange(start, end);
  }

  /** Appends {@code records}, which must follow the end of {@link #getRange}. */
  public void append(EncodedRecords records) {
    file.write(
        LogPosition.ENCODED_SIZE + getRange().getSizeBytes(),
        ByteBuffer.wrap(records.getBytes(), 0, records.getSizeBytes()));
    end = records.getEnd(end);
    if (end.offset() - syncedOffset >= ChecksummedFileWriter.SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedOffset = end.offset();
    }
  }

  void commit(LogPosition header) {
    commit(header, path);
  }

  void commit(LogPosition header, String targetPath) {
    file.write(0, ByteBuffer.wrap(header.encode()));
    file.sync();
    fileSystem.rename(temporaryPath, targetPath);
    fileSystem.syncDirectory(FileSystem.getParent(path));
  }

  /** Deletes the file unless it was adopted. */
  @Override
  public void close() {
    file.close();
    fileSystem.delete(temporaryPath);
  }
}
