package io.raftgraph.storage;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRecovery;
import io.raftgraph.storage.wal.ShardIntegrity;
import io.raftgraph.storage.wal.WalAppender;
import io.raftgraph.storage.wal.WalRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The persistent state of one replica: snapshots, committed segments and its part of the WAL.
 *
 * <p>After recovery the segments hold every committed entry after the latest snapshot, and {@link
 * #getUncommittedEntries} follows them. Owned by the shard's event loop; nothing blocks unless
 * noted.
 */
public final class ShardLog {
  public static final String ROOT_DIRECTORY = "shards";

  private final int shard;
  private final FileSystem fileSystem;
  private final WalAppender appender;
  private final ShardWalState walState;
  private final SegmentLog segments;

  ShardLog(
      int shard,
      FileSystem fileSystem,
      WalAppender appender,
      ShardWalState walState,
      SegmentLog segments) {
    this.shard = shard;
    this.fileSystem = fileSystem;
    this.appender = appender;
    this.walState = walState;
    this.segments = segments;
  }

  /** Returns the directory that holds the snapshots and segments of {@code shard}. */
  public static String getDirectory(int shard) {
    return ROOT_DIRECTORY + "/" + shard;
  }

  /** Any thread. */
  public SegmentLog getSegments() {
    return segments;
  }

  /** Any thread. Sync the segments before writing a snapshot, or a crash loses their history. */
  public SnapshotFiles getSnapshots() {
    return new SnapshotFiles(fileSystem, getDirectory(shard));
  }

  public byte @Nullable [] getHardState() {
    return walState.getHardState();
  }

  /**
   * Returns false if the replica may have lost state that it reported as durable. This lasts across
   * restarts until the next {@link #appendHardState}, which must then record it.
   */
  public boolean isCurrent() {
    return getIntegrity() == ShardIntegrity.CURRENT;
  }

  /** Like {@link #isCurrent}, with the reason. */
  public ShardIntegrity getIntegrity() {
    return walState.getIntegrity();
  }

  public List<LogEntry> getUncommittedEntries() {
    return walState.getEntries();
  }

  /**
   * Appends {@code entry} to the WAL, replacing any entries at or after its index.
   *
   * @return the position for {@link StorageHost#onDurable}
   */
  public long appendEntry(LogEntry entry) {
    return append(new WalRecord.Append(shard, entry));
  }

  /** Appends {@code hardState} to the WAL and returns a position, like {@link #appendEntry}. */
  public long appendHardState(byte[] hardState) {
    return append(new WalRecord.SetHardState(shard, hardState, ShardIntegrity.CURRENT));
  }

  /**
   * Moves the next entry to the segments. {@code timeMs} is its logged time, or 0 if it has none.
   */
  public void commitEntry(LogEntry entry, long timeMs) {
    segments.append(entry, timeMs);
    // An entry that a repair copied is not in the WAL, which must not record it as durable before a
    // sync.
    if (walState.startsWith(entry)) {
      walState.advanceBase(entry.index(), entry.term());
    }
  }

  /**
   * Records that a repair has extended the committed log, bypassing the WAL. A snapshot or synced
   * segments must already reach the entry ({@code index}, {@code term}).
   */
  public void recordRepairedPrefix(long index, long term) {
    appender.append(new WalRecord.Reset(shard, index, term));
    walState.advanceBase(index, term);
  }

  /** Makes {@link #isCurrent} false. */
  public void markNotCurrent() {
    byte[] hardState = getHardState();
    if (hardState != null) {
      append(new WalRecord.SetHardState(shard, hardState, ShardIntegrity.SUSPECT));
    }
  }

  /** Discards the entries in the WAL and makes the replica not current. The hard state stays. */
  public long clear() {
    byte[] hardState = getHardState();
    long position = append(new WalRecord.Clear(shard));
    return hardState == null
        ? position
        : append(new WalRecord.SetHardState(shard, hardState, ShardIntegrity.SUSPECT));
  }

  /**
   * Empties the committed log by quarantining all snapshots and segments. Blocks; any thread. Call
   * {@link #clear} afterwards.
   */
  public void quarantineFiles() {
    String directory = getDirectory(shard);
    fileSystem.createDirectories(directory);
    for (String name : fileSystem.list(directory)) {
      if (name.endsWith(".snapshot")) {
        fileSystem.rename(
            directory + "/" + name, directory + "/" + name + SegmentRecovery.QUARANTINE_SUFFIX);
      }
    }
    segments.reset(LogPosition.START);
    fileSystem.syncDirectory(directory);
  }

  /** Deletes the quarantined files, once the replica is current again. Blocks; any thread. */
  public void deleteQuarantinedFiles() {
    for (String name : fileSystem.list(getDirectory(shard))) {
      if (name.endsWith(SegmentRecovery.QUARANTINE_SUFFIX)) {
        fileSystem.delete(getDirectory(shard) + "/" + name);
      }
    }
  }

  /**
   * Durably deletes the directory of a log after {@link LoopStorage#removeShard}. Blocks; any
   * thread.
   */
  public void deleteFiles() {
    segments.deleteDirectory();
    if (fileSystem.exists(ROOT_DIRECTORY)) {
      fileSystem.syncDirectory(ROOT_DIRECTORY);
    }
  }

  /** Appends again everything that only the WAL holds. */
  void rewriteWalState() {
    walState.toRecords(shard).forEach(appender::append);
  }

  private long append(WalRecord record) {
    walState.apply(record);
    return appender.append(record);
  }
}
