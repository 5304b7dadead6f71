package io.raftgraph.storage;

import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.wal.WalAppender;
import io.raftgraph.storage.wal.WalRecord;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The logs of the shards that one event loop owns. Only that loop calls it; nothing blocks. */
public final class LoopStorage {
  private final SegmentLog.Environment environment;
  private final WalAppender appender;

  /** Also read by {@link #getSegmentLogs} on other threads. */
  private final Map<Integer, ShardLog> logs = new ConcurrentSkipListMap<>();

  private volatile long syncedPosition;
  private long durablePosition;
  private long rewritePosition;
  private @Nullable Runnable rewriteCallback;

  LoopStorage(
      int loopIndex, StorageHost host, WriteAheadLog wal, SegmentLog.Environment environment) {
    this.environment = environment;
    this.appender =
        new WalAppender(
            wal,
            position -> {
              syncedPosition = position;
              host.runOnLoop(
                  loopIndex,
                  () -> {
                    durablePosition = position;
                    completeRewrite();
                    host.onDurable(loopIndex, position);
                  });
            });
  }

  /**
   * Returns the position that the WAL has synced, of which a busy loop may not have been told yet.
   */
  public long getSyncedPosition() {
    return syncedPosition;
  }

  /** Returns the shards that have a log, in ascending order. */
  public List<Integer> getShardIds() {
    return List.copyOf(logs.keySet());
  }

  /** Returns the log of {@code shard}, which is empty if the node holds nothing of it. */
  public ShardLog getShard(int shard) {
    ShardLog log = logs.get(shard);
    return log != null
        ? log
        : addShard(
            shard, new ShardWalState(), new SegmentLog(environment, ShardLog.getDirectory(shard)));
  }

  /**
   * Forgets {@code shard}, including its hard state. The caller must finish {@link
   * ShardLog#deleteFiles} on the result before it uses the shard again.
   */
  public ShardLog removeShard(int shard) {
    ShardLog log = getShard(shard);
    logs.remove(shard);
    appender.append(new WalRecord.Clear(shard));
    return log;
  }

  /** Hands this cycle's appends to the WAL thread. */
  public void flush() {
    appender.flush();
  }

  ShardLog addShard(int shard, ShardWalState walState, SegmentLog segments) {
    ShardLog log = new ShardLog(shard, environment.fileSystem(), appender, walState, segments);
    logs.put(shard, log);
    return log;
  }

  List<SegmentLog> getSegmentLogs() {
    return logs.values().stream().map(ShardLog::getSegments).toList();
  }

  /** Re-appends all hard states and uncommitted entries, and runs {@code onDurable} afterwards. */
  void rewriteWalState(Runnable onDurable) {
    logs.values().forEach(ShardLog::rewriteWalState);
    rewritePosition = appender.getPosition();
    rewriteCallback = onDurable;
    flush();
    completeRewrite();
  }

  private void completeRewrite() {
    Runnable callback = rewriteCallback;
    if (callback != null && durablePosition >= rewritePosition) {
      rewriteCallback = null;
      callback.run();
    }
  }
}
