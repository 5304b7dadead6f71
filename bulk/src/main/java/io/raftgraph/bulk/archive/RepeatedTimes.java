package io.raftgraph.bulk.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.clock.ClusterClock;
import java.util.List;
import java.util.Optional;

/**
 * The times that cluster time has passed twice, because it went back. Every other time divides a
 * chain into an earlier and a later part, which a search by time relies on. Not thread-safe.
 */
public final class RepeatedTimes {
  private final RangeSet<Long> timesMs = TreeRangeSet.create();

  /** Starts with the periods that are known through {@code increment}. */
  public RepeatedTimes(Increment increment) {
    increment
        .getRepeatedPeriodsList()
        .forEach(period -> timesMs.add(Range.closed(period.getStartMs(), period.getEndMs())));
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
