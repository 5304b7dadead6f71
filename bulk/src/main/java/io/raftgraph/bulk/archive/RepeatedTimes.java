package io.raftgraph.bulk.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.clock.ClusterClock;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The times at which cluster time was wrong or uncertain, and those that it has passed twice. Every
 * other time divides a chain into an earlier and a later part, which a search by time relies on.
 * Not thread-safe.
 */
public final class RepeatedTimes {
  private final RangeSet<Long> timesMs = TreeRangeSet.create();

  /** Starts with the periods that have ended by {@code increment}. */
  public RepeatedTimes(Increment increment) {
    increment
        .getRepeatedPeriodsList()
        .forEach(period -> timesMs.add(Range.closed(period.getStartMs(), period.getEndMs())));
  }

  /** Returns all periods of {@code increment}. One that has not ended has the highest end. */
  public static RepeatedTimes readAllPeriods(Increment increment) {
    RepeatedTimes times = new RepeatedTimes(increment);
    if (increment.hasOpenPeriodStartMs()) {
      times.addPeriod(increment.getOpenPeriodStartMs(), Long.MAX_VALUE);
    }
    return times;
  }

  public static String describePeriod(Increment.Period period) {
    Instant start = Instant.ofEpochMilli(period.getStartMs());
    return period.getEndMs() == Long.MAX_VALUE
        ? "since " + start
        : "from " + start + " to " + Instant.ofEpochMilli(period.getEndMs());
  }

  public static boolean isBackwardStep(long previousTimeMs, long timeMs) {
    return timeMs < previousTimeMs - ClusterClock.TOLERANCE_MS;
  }

  /** Adds the shortest period that has all of {@code boundsMs}. */
  public void addPeriod(Long... boundsMs) {
    timesMs.add(Range.encloseAll(List.of(boundsMs)));
  }

  public Optional<Increment.Period> findPeriod(long timeMs) {
    return Optional.ofNullable(timesMs.rangeContaining(timeMs)).map(RepeatedTimes::toPeriod);
  }

  public List<Increment.Period> listPeriods() {
    return timesMs.asRanges().stream().map(RepeatedTimes::toPeriod).toList();
  }

  private static Increment.Period toPeriod(Range<Long> range) {
    return Increment.Period.newBuilder()
        .setStartMs(range.lowerEndpoint())
        .setEndMs(range.upperEndpoint())
        .build();
  }
}
