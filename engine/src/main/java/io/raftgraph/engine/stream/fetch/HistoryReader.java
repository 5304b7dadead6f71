package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.StreamSettings;

/**
 * Runs one loop's reads of segments and of snapshots in the background, each kind one at a time and
 * within the loop's share of {@code stream.history.rate}. A fetch waits here for as long as its
 * caller does. Readers of the tail cache never wait here.
 */
public final class HistoryReader {
  private static final int MIN_SNAPSHOT_RATE_PER_READ = 20 << 10;

  private final long loopRate;
  private final BackgroundQueue logQueue;
  private final BackgroundQueue snapshotQueue;
  private final LogReads logReads = new LogReads();
  private final SnapshotReadQueue snapshotReads = new SnapshotReadQueue();
  private final SerialReader logReader;
  private final SerialReader snapshotReader;

  public HistoryReader(EngineLoop loop, BackgroundScheduler scheduler) {
    loopRate =
        Math.max(
            1,
            loop.getSettings().get(StreamSettings.HISTORY_RATE)
                / loop.getNode().getConfig().loopCount());
    logQueue = scheduler.createQueue(Priority.CATCH_UP, loopRate);
    snapshotQueue = scheduler.createQueue(Priority.CATCH_UP, loopRate);
    logReader = new SerialReader(loop, logQueue, logReads);
    snapshotReader = new SerialReader(loop, snapshotQueue, snapshotReads);
  }

  void submitLogRead(Caller caller, ChangeFetch fetch) {
    if (caller.tryEnterQueue(logReader::isAdvancing, () -> logReads.removeFetch(fetch))) {
      logReads.addFetch(fetch);
      logReader.requestRead();
    }
  }

  void submitSnapshotRead(Caller caller, SnapshotFetch fetch) {
    if (caller.tryEnterQueue(snapshotReader::isAdvancing, () -> snapshotReads.removeFetch(fetch))) {
      snapshotReads.addFetch(fetch);
      double share = (double) logQueue.getRate() / loopRate;
      snapshotQueue.setRate(computeSnapshotRate(loopRate, share, snapshotReads.getScanCount()));
      snapshotReader.requestRead();
    }
  }

  /** Counts {@code byteCount} against the rate of the log's reads. */
  void chargeBytes(long byteCount) {
    logQueue.chargeBytes(byteCount);
  }

  /**
   * Returns the base rate of the snapshot queue, which multiplies it by {@code share} once more.
   * Rows cost far more CPU per byte than the log, and need not gain on the writes, so they yield
   * further to live requests. The rate still grows with the {@code readCount} reads that wait. See
   * journal/bad-days.md.
   */
  static long computeSnapshotRate(long loopRate, double share, int readCount) {
    double minRate = (double) readCount * MIN_SNAPSHOT_RATE_PER_READ / share;
    return (long) Math.min((double) loopRate, Math.max(minRate, loopRate * share * share));
  }
}
