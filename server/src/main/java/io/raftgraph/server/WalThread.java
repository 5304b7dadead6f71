package io.raftgraph.server;

import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the group commits of the write-ahead log. Appends that arrive during one sync share the
 * next.
 */
final class WalThread {
  private volatile @Nullable Thread thread;

  void start(WriteAheadLog wal) {
    Thread writer = Thread.ofPlatform().name("wal").daemon().unstarted(() -> commitBatches(wal));
    thread = writer;
    writer.start();
  }

  /** Thread-safe. Makes a system call only if the writer is parked. */
  void wake() {
    LockSupport.unpark(thread);
  }

  private static void commitBatches(WriteAheadLog wal) {
    while (true) {
      while (wal.writeBatch()) {
        wal.syncBatch();
      }
      LockSupport.park();
    }
  }
}
