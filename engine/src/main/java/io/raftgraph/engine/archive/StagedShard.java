package io.raftgraph.engine.archive;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValueLog;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.DescribeRestoreResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRecord;
import io.raftgraph.storage.segment.SegmentRecovery;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of one group that a restore has sent: a snapshot and the log after it, as a replica
 * stores them. A crash keeps a prefix of the log, or nothing. Thread-safe; all methods block.
 */
final class StagedShard implements AutoCloseable {
  private static final int READ_BYTES = 1 << 20;

  /** Above the size of any entry. */
  private static final int MAX_INCOMPLETE_BYTES = 128 << 20;

  private final FileSystem fileSystem;
  private final int shard;
  private final String directory;
  private final String uploadPath;
  private final SnapshotFiles snapshots;
  private final SegmentLog.Environment environment;

  private SegmentLog log;
  private @Nullable SnapshotId snapshotId;
  private ByteString incompleteRecords = ByteString.EMPTY;

  /**
   * Recovers the files. {@code mayBeUnsynced} is false only after a successful {@link #finishLog}.
   */
  StagedShard(FileSystem fileSystem, Settings settings, int shard, boolean mayBeUnsynced) {
    this.fileSystem = fileSystem;
    this.shard = shard;
    directory = ShardLog.getDirectory(shard);
    uploadPath = directory + "/snapshot" + ChecksummedFileWriter.TEMPORARY_SUFFIX;
    snapshots = new SnapshotFiles(fileSystem, directory);
    // A failed write stops the log, and so fails the next call.
    environment =
        new SegmentLog.Environment(
            fileSystem, settings.get(ShardSettings.SEGMENT_SIZE), Runnable::run, _ -> {});
    snapshotId = snapshots.getLatest();
    if (snapshotId == null) {
      fileSystem.deleteRecursively(directory);
      log = new SegmentLog(environment, directory);
    } else {
      log =
          new SegmentRecovery(fileSystem, directory, snapshotId.index(), snapshotId.term())
              .open(environment, mayBeUnsynced);
    }
    log.setCopying(true);
  }

  synchronized Optional<DescribeRestoreResponse.Shard> describeFiles() {
    return Optional.ofNullable(snapshotId)
        .map(
            id ->
                DescribeRestoreResponse.Shard.newBuilder()
                    .setShard(shard)
                    .setSnapshotIndex(id.index())
                    .setLastIndex(log.getLastIndex())
                    .build());
  }

  /** Deletes what an earlier session has left unfinished. */
  synchronized void startSession() {
    incompleteRecords = ByteString.EMPTY;
    fileSystem.delete(uploadPath);
    if (snapshotId != null) {
      try {
        deleteFilesBefore(snapshotId);
      } catch (CorruptFileException e) {
        deleteFiles();
      }
    }
  }

  /** Only the replacement of the snapshot excludes appends. */
  void writeSnapshot(WriteRestoreSnapshotRequest request) {
    if (request.getOffset() == 0) {
      if (!request.getKeepsLog()) {
        restartLog(LogPoints.toPosition(request.getPosition()));
      }
      fileSystem.createDirectories(directory);
      fileSystem.delete(uploadPath);
    }
    try (StorageFile file = fileSystem.open(uploadPath, FileSystem.OpenMode.WRITE)) {
      checkRequest(
          file.getSize() == request.getOffset(),
          "offset is %d, but the file has %d bytes".formatted(request.getOffset(), file.getSize()));
      file.write(request.getOffset(), request.getContent().asReadOnlyByteBuffer());
      if (!request.getIsLast()) {
        return;
      }
      file.sync();
    }
    try (Arena arena = Arena.ofConfined()) {
      ChecksummedFile.map(fileSystem, uploadPath, arena).verify();
    }
    commitSnapshot(LogPoints.toSnapshotId(request.getPosition()));
  }

  /** The snapshots go first, because a log without one counts as nothing. */
  synchronized void deleteFiles() {
    snapshotId = null;
    log.close();
    if (fileSystem.exists(directory)) {
      snapshots.list().forEach(snapshots::delete);
      fileSystem.syncDirectory(directory);
      fileSystem.deleteRecursively(directory);
    }
    log = new SegmentLog(environment, directory);
    log.setCopying(true);
  }

  private synchronized void restartLog(LogPosition start) {
    deleteFiles();
    log.reset(start);
  }

  private synchronized void commitSnapshot(SnapshotId id) {
    log.sync();
    LogPosition position = log.findPosition(candidate -> candidate.index() <= id.index());
    checkRequest(
        position != null
            && position.index() == id.index()
            && position.term() == id.term()
            && (snapshotId == null || snapshotId.index() <= id.index()),
        "the log after the snapshot does not contain position " + id);
    fileSystem.rename(uploadPath, snapshots.getPath(id));
    fileSystem.syncDirectory(directory);
    snapshotId = id;
    deleteFilesBefore(id);
  }

  /** Leaves no byte from before the snapshot {@code id}, which may be an erased value. */
  private void deleteFilesBefore(SnapshotId id) {
    snapshots.deleteBefore(id, Set.of());
    log.deleteQuarantinedBefore(Long.MAX_VALUE);
    if (log.getStart().index() < id.index()) {
      log.sealActiveSegment();
      log.trimPrefix(id.index() + 1, true);
    }
  }

  synchronized void appendRecords(AppendRestoreLogRequest.Part part) {
    ByteString content = incompleteRecords.concat(part.getRecords());
    checkRequest(
        snapshotId != null && content.size() <= MAX_INCOMPLETE_BYTES,
        "records need a snapshot, and must not exceed " + MAX_INCOMPLETE_BYTES + " bytes");
    incompleteRecords = part.getIsIncomplete() ? content : ByteString.EMPTY;
    if (part.getIsIncomplete()) {
      return;
    }
    long nextIndex = log.getLastIndex() + 1;
    checkRequest(
        part.getFirstIndex() <= nextIndex,
        "first_index is %d, but the next index is %d".formatted(part.getFirstIndex(), nextIndex));
    EncodedRecords records =
        EncodedRecords.verify(
            "of shard " + shard, ByteBuffer.wrap(content.toByteArray()), part.getFirstIndex());
    if (part.getFirstIndex() == nextIndex) {
      log.appendRecords(records);
    } else {
      for (EncodedRecords.Cursor cursor = records.openCursor(0); cursor.nextRecord(); ) {
        if (cursor.getIndex() >= nextIndex) {
          SegmentRecord record = cursor.decodeRecord();
          log.append(record.entry(), record.timeMs());
        }
      }
    }
    if (log.getUnwrittenBytes() > ChecksummedFileWriter.SYNC_INTERVAL_BYTES) {
      // The log only logs the failure of its own flush.
      log.sync();
    }
  }

  /** Makes the log durable, checks that it ends at {@code end}, and returns its system values. */
  synchronized SystemValueLog finishLog(LogPoint end, int shardCount) {
    checkRequest(
        snapshotId != null
            && log.getLastIndex() == end.getIndex()
            && log.getEnd().term() == end.getTerm(),
        "the log ends at entry %d instead of %d".formatted(log.getLastIndex(), end.getIndex()));
    log.sync();
    SystemValueLog values;
    try (ShardState state = openSnapshot(shardCount)) {
      values = new SystemValueLog(state);
    }
    readCommands(entry -> values.applyEntry(entry.payload()));
    checkRequest(
        values.getNextSequence() == end.getNextSequence(),
        "the next sequence is %d instead of %d"
            .formatted(values.getNextSequence(), end.getNextSequence()));
    return values;
  }

  /** Returns the state at the end of the log. The caller closes it. */
  synchronized ShardState loadState(int shardCount) {
    ShardState state = openSnapshot(shardCount);
    try {
      readCommands(
          entry -> state.getGraph().runUpdate(() -> state.apply(entry.index(), entry.payload())));
      return state;
    } catch (RuntimeException e) {
      state.close();
      throw e;
    }
  }

  /** Durably appends those of {@code entries} that the log lacks. */
  synchronized void appendEntries(List<LogEntry> entries) {
    entries.stream()
        .filter(entry -> entry.index() > log.getLastIndex())
        .forEach(entry -> log.append(entry, 0));
    log.sync();
  }

  @SuppressWarnings("MustBeClosedChecker") // The snapshot's last reference closes the arena.
  private ShardState openSnapshot(int shardCount) {
    Arena arena = Arena.ofShared();
    Snapshot snapshot =
        Snapshot.open(
            ChecksummedFile.map(fileSystem, snapshots.getPath(requireNonNull(snapshotId)), arena),
            arena::close);
    try {
      return new ShardState(shard, shardCount, snapshot);
    } finally {
      snapshot.release();
    }
  }

  private void readCommands(Consumer<LogEntry> handler) {
    for (long index = requireNonNull(snapshotId).index() + 1; index <= log.getLastIndex(); ) {
      List<LogEntry> entries = log.readEntries(index, READ_BYTES);
      entries.stream().filter(entry -> entry.type() == Entry.COMMAND).forEach(handler);
      index = entries.getLast().index() + 1;
    }
  }

  private void checkRequest(boolean condition, String violation) {
    if (!condition) {
      throw new RaftGraphException(ErrorCode.CONDITION_FAILED, "shard " + shard + ": " + violation);
    }
  }

  @Override
  public synchronized void close() {
    log.close();
  }
}
