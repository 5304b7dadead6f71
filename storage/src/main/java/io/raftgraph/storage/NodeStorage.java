package io.raftgraph.storage;

import static java.util.Objects.requireNonNull;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFullException;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRecovery;
import io.raftgraph.storage.wal.WalRecord;
import io.raftgraph.storage.wal.WalRecovery;
import io.raftgraph.storage.wal.WalRecovery.DiskState;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logs of all replicas of a node, and their recovery at start. Thread-safe. */
public final class NodeStorage implements AutoCloseable {
  /** While this file exists, the shards have synced files from an archive, which need no WAL. */
  public static final String RESTORE_FILE = "restore";

  private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

  private final StorageHost host;
  private final FileSystem.Lock lock;
  private final DiskState diskState;
  private final boolean isRestored;
  private final WriteAheadLog wal;
  private final WalReuse reuse;
  private final Set<String> damagedPaths = new TreeSet<>();
  private final PeerGenerations peerGenerations;
  private final List<LoopStorage> loops = new ArrayList<>();

  /**
   * Locks the data directory and recovers it. Blocks. All recovered state is durable on return.
   *
   * @param witnessFileSystem storage of this node alone that is erased when the machine reboots
   * @throws CorruptFileException if data is damaged and {@link StorageOptions#isReplicated} is
   *     false
   */
  public static NodeStorage open(
      FileSystem fileSystem,
      FileSystem witnessFileSystem,
      StorageOptions options,
      RandomGenerator random,
      StorageHost host) {
    FileSystem.Lock lock = fileSystem.lock("lock");

    try {
      return new NodeStorage(fileSystem, witnessFileSystem, options, random, host, lock);
    } catch (RuntimeException e) {
      if (e instanceof UncheckedIOException && !(e instanceof StorageFullException)) {
        WalRecovery.deleteWitness(witnessFileSystem);
      }
      lock.close();
      throw e;
    }
  }

  private NodeStorage(
      FileSystem fileSystem,
      FileSystem witnessFileSystem,
      StorageOptions options,
      RandomGenerator random,
      StorageHost host,
      FileSystem.Lock lock) {
    this.host = host;
    this.lock = lock;
    isRestored = fileSystem.exists(RESTORE_FILE);
    if (options.isReplicated()) {
      damagedPaths.addAll(
          DamagedDirectories.rebuildAll(
              fileSystem, ShardLog.ROOT_DIRECTORY, NodeStorage::isShardName));
      damagedPaths.addAll(DamagedDirectories.rebuildAll(fileSystem, "", "wal"::equals));
    }
    WalRecovery walRecovery = new WalRecovery(fileSystem, witnessFileSystem);
    Map<Integer, ShardWalState> walStates = new TreeMap<>();
    Map<Integer, SegmentRecovery> recoveries = verifyStoredShards(fileSystem, host);
    Set<Integer> storedShards = Set.copyOf(recoveries.keySet());
    storedShards.forEach(shard -> walStates.put(shard, new ShardWalState()));
    diskState =
        walRecovery.replay(
            record -> {
              SegmentRecovery recovery = recoveries.get(record.shard());
              walStates
                  .computeIfAbsent(record.shard(), _ -> new ShardWalState())
                  .replay(record, recovery == null ? 0 : recovery.getEnd().index());
            });
    LOG.info("The data directory is {}", diskState);
    walStates
        .entrySet()
        .removeIf(state -> state.getValue().isEmpty() && !storedShards.contains(state.getKey()));
    damagedPaths.addAll(walRecovery.getUnreadablePaths());
    if (diskState == DiskState.CORRUPT
        || (diskState == DiskState.EMPTY && !storedShards.isEmpty() && !isRestored)) {
      reportDataLoss(options, "wal");
    }
    if (diskState == DiskState.ROLLED_BACK && !options.isReplicated()) {
      throw new CorruptFileException(
          "wal",
          "it ends before the last saved write and there is no other replica; restore a backup, or delete wal.end and the witness that witness.location names to accept the loss");
    }

    var segmentEnvironment =
        new SegmentLog.Environment(
            fileSystem, options.segmentSize(), host::runInBackground, this::fail);
    // In earlier releases, a crash during a deletion could leave a hole in the expired history.
    boolean requiresHistory = !options.isReplicated() && walRecovery.hasEndFile();
    Map<Integer, SegmentLog> segmentLogs = new TreeMap<>();
    List<WalRecord> records = new ArrayList<>();
    walStates.forEach(
        (shard, walState) -> {
          SegmentRecovery recovery =
              recoveries.computeIfAbsent(shard, _ -> verifySegments(fileSystem, shard));
          if (hasAbandonedFiles(walState, recovery)) {
            LOG.warn("The files of shard {} predate an admin force-leader", shard);
            reportDataLoss(options, ShardLog.getDirectory(shard));
            recovery.quarantineAllFiles();
            walState.markNotCurrent();
            recovery = verifySegments(fileSystem, shard);
          }
          if (options.isReplicated() && walRecovery.mayHaveLostLastFrame()) {
            walState.markNotCurrent();
          }
          segmentLogs.put(
              shard,
              recoverShard(
                  shard, walState, recovery, segmentEnvironment, options, requiresHistory));
          records.addAll(walState.toRecords(shard));
        });
    var walEnvironment =
        new WriteAheadLog.Environment(
            options.walFileSize(),
            options.walReuseInterval(),
            host::runInBackground,
            host::wakeWalWriter,
            host::halt);
    wal =
        walRecovery.startWal(
            records, walEnvironment, random, host.getWallTimeMs(), options.isReplicated());
    peerGenerations = new PeerGenerations(witnessFileSystem);

    for (int loopIndex = 0; loopIndex < host.getLoopCount(); loopIndex++) {
      loops.add(new LoopStorage(loopIndex, host, wal, segmentEnvironment));
    }
    walStates.forEach(
        (shard, walState) ->
            getLoop(host.getLoopIndex(shard))
                .addShard(shard, walState, requireNonNull(segmentLogs.get(shard))));
    reuse = new WalReuse(host, wal, loops);
    wal.setReuseListener(reuse::releaseBefore);
  }

  private static Map<Integer, SegmentRecovery> verifyStoredShards(
      FileSystem fileSystem, StorageHost host) {
    List<Integer> shards =
        fileSystem.list(ShardLog.ROOT_DIRECTORY).stream()
            .filter(NodeStorage::isShardName)
            .map(Integer::valueOf)
            .toList();
    OrderedTasks<SegmentRecovery> tasks = new OrderedTasks<>(host::runBulkTask);
    shards.forEach(shard -> tasks.submit(() -> verifySegments(fileSystem, shard)));
    Map<Integer, SegmentRecovery> recoveries = new TreeMap<>();
    shards.forEach(shard -> recoveries.put(shard, tasks.takeResult()));
    return recoveries;
  }

  private static boolean isShardName(String name) {
    return name.matches("\\d{1,9}");
  }

  private static SegmentRecovery verifySegments(FileSystem fileSystem, int shard) {
    String directory = ShardLog.getDirectory(shard);
    SnapshotId snapshot =
        Objects.requireNonNullElse(
            new SnapshotFiles(fileSystem, directory).getLatest(), new SnapshotId(0, 0));
    return new SegmentRecovery(fileSystem, directory, snapshot.index(), snapshot.term());
  }

  /**
   * Returns whether a shard's files predate a rebuild that its WAL or its segments have seen. They
   * may then hold entries that the rebuild has dropped. Files that end early because of damage
   * stay, because they may be the only copy.
   */
  private boolean hasAbandonedFiles(ShardWalState walState, SegmentRecovery recovery) {
    LogPosition end = recovery.getEnd();
    boolean hasGap = !walState.isReachedBy(end.index(), end.term());
    // After a gap, only the entries may tell the epoch: a replay can leave the base's term unknown.
    long walTerm = walState.getLastTermThrough(hasGap ? Long.MAX_VALUE : end.index());
    return recovery.hasSnapshotOfEarlierEpoch(host::getEpoch)
        || (end.index() > 0
            && host.getEpoch(end.term()) < host.getEpoch(walTerm)
            && (!hasGap || recovery.getDamagedPaths(true).isEmpty()));
  }

  /** Opens the segments of {@code shard}, and reduces {@code walState} to what follows them. */
  private SegmentLog recoverShard(
      int shard,
      ShardWalState walState,
      SegmentRecovery recovery,
      SegmentLog.Environment environment,
      StorageOptions options,
      boolean requiresHistory) {
    String directory = ShardLog.getDirectory(shard);
    LogPosition end = recovery.getEnd();
    // The WAL validates the other files: a missing, old or damaged one leaves a gap before it.
    boolean hasGap = !walState.isReachedBy(end.index(), end.term());
    damagedPaths.addAll(recovery.getDamagedPaths(hasGap));
    if (hasGap || (recovery.hasLostHistory() && requiresHistory)) {
      reportDataLoss(options, directory);
    }
    if (!hasGap && diskState == DiskState.UNCONFIRMED) {
      walState.markUnconfirmed();
    } else if (hasGap || diskState != DiskState.CURRENT) {
      walState.markNotCurrent();
    }
    walState.advanceBase(end.index(), end.term());
    return recovery.open(environment, diskState != DiskState.CURRENT && !isRestored);
  }

  private void reportDataLoss(StorageOptions options, String directory) {
    String path =
        damagedPaths.stream()
            .filter(damaged -> damaged.startsWith(directory + "/"))
            .findFirst()
            .orElse(directory);
    if (!options.isReplicated()) {
      throw new CorruptFileException(
          path, "saved data is damaged or missing and there is no other replica; restore a backup");
    }
    damagedPaths.add(path);
    LOG.warn("Saved data in {} is damaged or missing; it will be repaired from peers", directory);
  }

  /** Returns what recovery found. {@link ShardLog#isCurrent} is the result for each replica. */
  public DiskState getDiskState() {
    return diskState;
  }

  /** Returns the files, or else the directories, in which recovery found damage. */
  public Set<String> getDamagedPaths() {
    return damagedPaths;
  }

  public WriteAheadLog getWal() {
    return wal;
  }

  public PeerGenerations getPeerGenerations() {
    return peerGenerations;
  }

  public LoopStorage getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  /** Repeats the writes that found the disk full. Call it periodically. Does not block. */
  public void retryStalledWrites() {
    reuse.retryStalledStep();
    loops.forEach(loop -> loop.getSegmentLogs().forEach(SegmentLog::retryFailedFlush));
    wal.retryPurge();
    if (wal.isStalled()) {
      host.wakeWalWriter();
    }
  }

  /** Recreates the files of the witness directory that another program has deleted. Blocks. */
  public void restoreWitness() {
    // In this order, a witness never exists without the generations.
    peerGenerations.restoreFile();
    wal.restoreWitness();
  }

  private void fail(RuntimeException cause) {
    wal.fail(cause);
  }

  /** Closes all files and writes nothing, like a crash. The event loops must have stopped. */
  @Override
  public void close() {
    wal.close();
    peerGenerations.close();
    loops.forEach(loop -> loop.getSegmentLogs().forEach(SegmentLog::close));
    lock.close();
  }
}
