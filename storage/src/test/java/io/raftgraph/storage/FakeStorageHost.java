package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs a {@link NodeStorage} on the calling thread, one chosen step at a time. */
final class FakeStorageHost implements StorageHost {
  static final StorageOptions TINY_FILES = new StorageOptions(16 << 10, 32 << 10, 2 << 10, true);
  private static final int LOOP_COUNT = 2;

  final NodeStorage storage;
  Throwable haltCause;
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<Runnable> backgroundTasks = new ArrayList<>();
  private final long[] durablePositions = new long[LOOP_COUNT];
  private final RandomGenerator random;
  private boolean syncPending;
  private boolean writerAwake;

  FakeStorageHost(
      FileSystem disk, FileSystem witness, StorageOptions options, RandomGenerator random) {
    this.random = random;
    storage = NodeStorage.open(disk, witness, options, random, this);
  }

  ShardLog getLog(int shard) {
    return storage.getLoop(getLoopIndex(shard)).getShard(shard);
  }

  long getDurablePosition(int shard) {
    return durablePositions[getLoopIndex(shard)];
  }

  /** Returns the committed entries followed by the uncommitted ones. */
  List<LogEntry> readAllEntries(int shard) {
    SegmentLog segments = getLog(shard).getSegments();
    List<LogEntry> entries = new ArrayList<>();
    while (segments.getFirstIndex() + entries.size() <= segments.getLastIndex()) {
      assertThat(
              entries.addAll(segments.readEntries(segments.getFirstIndex() + entries.size(), 1000)))
          .isTrue();
    }
    entries.addAll(getLog(shard).getUncommittedEntries());
    return entries;
  }

  void runRandomStep() {
    runStep(random.nextInt(3));
  }

  void runUntilIdle() {
    boolean busy = true;
    while (busy) {
      busy = runStep(0) || runStep(1) || runStep(2);
    }
  }

  private boolean runStep(int kind) {
    if (kind == 0) {
      for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
        storage.getLoop(loopIndex).flush();
      }
      if (syncPending) {
        syncPending = false;
        storage.getWal().syncBatch();
        return true;
      }
      syncPending = writerAwake && storage.getWal().writeBatch();
      writerAwake = syncPending;
      return syncPending;
    }
    if (kind == 1 ? loopTasks.isEmpty() : backgroundTasks.isEmpty()) {
      return false;
    }
    (kind == 1
            ? loopTasks.remove()
            : backgroundTasks.remove(random.nextInt(backgroundTasks.size())))
        .run();
    return true;
  }

  @Override
  public int getLoopCount() {
    return LOOP_COUNT;
  }

  @Override
  public int getLoopIndex(int shard) {
    return shard % LOOP_COUNT;
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public void runInBackground(Runnable task) {
    backgroundTasks.add(task);
  }

  @Override
  public long getWallTimeMs() {
    return 0;
  }

  @Override
  public void wakeWalWriter() {
    writerAwake = true;
  }

  @Override
  public void onDurable(int loopIndex, long position) {
    durablePositions[loopIndex] = position;
  }

  @Override
  public void halt(Throwable cause) {
    haltCause = cause;
  }
}
