package io.raftgraph.testing.upgrade;

import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.upgrade.PromiseFile;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.StorageHost;
import io.raftgraph.storage.StorageOptions;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** The files of a data directory that have a public writer. See {@link Samples}. */
final class StorageSamples implements StorageHost {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  static void addTo(Samples samples) {
    samples.addFiles("PromiseFile", files -> PromiseFile.raiseLevel(files, 7));
    MetadataImage image =
        new MetadataImage(
            201,
            ClusterMap.newBuilder().setClusterId(202).build(),
            new TreeMap<>(Map.of("key", new SystemValue(new byte[] {1}, 203))));
    samples.addFiles("MetadataImage", files -> image.store(files, 2));
    samples.addFiles(
        "Witness",
        witnessFiles ->
            samples.addFiles(
                "NodeStorage", files -> new StorageSamples().writeLog(files, witnessFiles)));
  }

  /** Writes each kind of WAL record, and a segment. */
  private void writeLog(FileSystem files, FileSystem witnessFiles) {
    StorageOptions options = new StorageOptions(16 << 10, 32 << 10, 2 << 10, true);
    try (NodeStorage storage =
        NodeStorage.open(files, witnessFiles, options, new Random(1), this)) {
      ShardLog log = storage.getLoop(0).getShard(3);
      LogEntry entry = new LogEntry(1, 201, (byte) 1, new byte[] {1, 2, 3});
      log.appendHardState(new byte[] {4, 5});
      log.appendEntry(entry);
      log.commitEntry(entry, 202);
      log.recordRepairedPrefix(1, 201);
      log.markNotCurrent();
      storage.getLoop(0).getShard(4).clear();
      storage.getLoop(0).flush();
      while (storage.getWal().writeBatch()) {
        storage.getWal().syncBatch();
      }
      log.getSegments().sync();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  @Override
  public int getLoopCount() {
    return 1;
  }

  @Override
  public int getLoopIndex(int shard) {
    return 0;
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    tasks.add(task);
  }

  @Override
  public void runInBackground(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void runBulkTask(Runnable task) {
    task.run();
  }

  @Override
  public long getWallTimeMs() {
    return 203;
  }

  @Override
  public void wakeWalWriter() {}

  @Override
  public void onDurable(int loopIndex, long position) {}

  @Override
  public void halt(Throwable cause) {
    throw new AssertionError(cause);
  }
}
