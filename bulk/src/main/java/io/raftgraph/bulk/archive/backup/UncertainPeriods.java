package io.raftgraph.bulk.archive.backup;

import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.CutBuilder;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.clock.HeldBackTimes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Collects the true times whose state the logged times do not identify. A period opens at a sign of
 * a wrong time, back to the time through which the archive was complete, and ends at the next
 * reliable reading. Not thread-safe.
 */
final class UncertainPeriods {
  private static final long NONE = Long.MAX_VALUE;

  private final RepeatedTimes closedPeriods;

  /** By group: the start of its open period, or {@link #NONE}. */
  private final long[] openStartsMs;

  /**
   * The same for a period in which the group's leader has logged that its time may be too early.
   */
  private final long[] heldBackStartsMs;

  private final long[] lastLoggedTimesMs;

  /** Continues after {@code last}. */
  UncertainPeriods(Increment last) {
    closedPeriods = new RepeatedTimes(last);
    openStartsMs = new long[last.getRangesCount()];
    Arrays.fill(openStartsMs, last.hasOpenPeriodStartMs() ? last.getOpenPeriodStartMs() : NONE);
    heldBackStartsMs = new long[last.getRangesCount()];
    Arrays.fill(heldBackStartsMs, NONE);
    // A log's highest time may be a wrong one from long ago.
    lastLoggedTimesMs =
        ChainReader.listEnds(last).stream()
            .mapToLong(end -> Math.min(end.getTimeMs(), ChainReader.getTimeMs(last)))
            .toArray();
  }

  void addPeriod(long firstBoundMs, long secondBoundMs) {
    closedPeriods.addPeriod(firstBoundMs, secondBoundMs);
  }

  /** Opens a period that ends once each group has had a reliable reading. */
  void openPeriod(long startMs) {
    Arrays.setAll(openStartsMs, shard -> Math.min(openStartsMs[shard], startMs));
  }

  /**
   * Checks the entries of one response.
   *
   * @param completeTimeMs they were committed after this time
   */
  void checkEntries(
      int shard,
      List<CutBuilder.EntryTime> entries,
      ArchiveClock.Reading reading,
      long completeTimeMs) {
    // After a suspension, the nodes confirm too early a time until they have sampled their clocks.
    long minStartMs = completeTimeMs - HeldBackTimes.MAX_DETECTION_DELAY_MS;
    for (CutBuilder.EntryTime entry : entries) {
      long timeMs = entry.loggedTimeMs();
      if (RepeatedTimes.isBackwardStep(lastLoggedTimesMs[shard], timeMs)
          || RepeatedTimes.isBackwardStep(timeMs, reading.maxTimeMs())) {
        openPeriod(completeTimeMs);
      }
      lastLoggedTimesMs[shard] = timeMs;
      long sinceMs = entry.heldBackSinceMs();
      if (sinceMs == 0
          || (reading.isWitnessed()
              && !RepeatedTimes.isBackwardStep(reading.maxTimeMs(), timeMs))) {
        continue;
      }
      long startMs = Math.max(sinceMs, minStartMs);
      if (!entry.endsHeldBackPeriod()) {
        heldBackStartsMs[shard] = Math.min(heldBackStartsMs[shard], startMs);
      } else if (timeMs - sinceMs < ClusterClock.STEP_DELAY_MS) {
        addPeriod(Math.min(heldBackStartsMs[shard], startMs), timeMs);
        heldBackStartsMs[shard] = NONE;
      } else {
        // It ended with a step, and an opposite one before or after it need not show in the log.
        openPeriod(minStartMs);
      }
    }
  }

  /**
   * Ends the open period of {@code shard} at the reliable time {@code timeMs}.
   *
   * @param awaitsHeldBackEnd whether unread entries may end a running held-back period earlier
   */
  void closePeriod(int shard, long timeMs, boolean awaitsHeldBackEnd) {
    closePeriod(openStartsMs, shard, timeMs);
    if (!awaitsHeldBackEnd) {
      closePeriod(heldBackStartsMs, shard, timeMs);
    }
  }

  private void closePeriod(long[] startsMs, int shard, long timeMs) {
    if (startsMs[shard] != NONE) {
      addPeriod(startsMs[shard], timeMs);
      startsMs[shard] = NONE;
    }
  }

  void storePeriods(Increment.Builder increment) {
    increment.clearRepeatedPeriods().addAllRepeatedPeriods(closedPeriods.listPeriods());
    increment.clearOpenPeriodStartMs();
    LongStream.concat(Arrays.stream(openStartsMs), Arrays.stream(heldBackStartsMs))
        .filter(startMs -> startMs != NONE)
        .min()
        .ifPresent(increment::setOpenPeriodStartMs);
  }
}
