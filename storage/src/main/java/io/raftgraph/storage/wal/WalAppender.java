package io.raftgraph.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** One event loop's interface to the WAL. Except where noted, only that loop calls it. */
public final class WalAppender {
  private final WriteAheadLog wal;
  private final LongConsumer durabilityListener;
  private List<WalRecord> records = new ArrayList<>();
  private long position;

  /**
   * {@code durabilityListener} is called on the WAL thread with this appender's durable position.
   */
  public WalAppender(WriteAheadLog wal, LongConsumer durabilityListener) {
    this.wal = wal;
    this.durabilityListener = durabilityListener;
  }

  /** Buffers {@code record} and returns its position, which counts this appender's records. */
  public long append(WalRecord record) {
    records.add(record);
    return ++position;
  }

  public long getPosition() {
    return position;
  }

  /** Hands the buffered records to the WAL thread. They become durable atomically. */
  public void flush() {
    if (!records.isEmpty()) {
      wal.submit(new WriteAheadLog.Submission(this, records, position));
      records = new ArrayList<>();
    }
  }

  /** Called on the WAL thread. */
  void reportDurable(long durablePosition) {
    durabilityListener.accept(durablePosition);
  }
}
