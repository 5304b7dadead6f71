package io.raftgraph.bulk.archive.restore;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.CutBuilder;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.LogPoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A consistent cut of an archive.
 *
 * @param last an increment whose cut is nowhere before this one
 * @param ends by group: the cut
 * @param timeMs the cut has every write that was acknowledged before this time
 */
public record RestorePoint(ChainReader chain, Increment last, List<LogPoint> ends, long timeMs) {

  /** The times of one chain that can be restored. */
  public record TimeRange(ChainReader chain, Increment last, long earliestMs) {
    public long getLatestMs() {
      return last.getCompleteTimeMs();
    }

    @Override
    public String toString() {
      return Instant.ofEpochMilli(Math.min(earliestMs, getLatestMs()))
          + " to "
          + Instant.ofEpochMilli(getLatestMs());
    }
  }

  /**
   * Returns the range of {@code chain}, unless it is abandoned or has no restorable increment yet.
   */
  public static Optional<TimeRange> findRange(ChainReader listedChain) {
    ChainReader chain = listedChain.omitPrunedObjects();
    return chain
        .searchLast(chain.findLastPresentNumber(), _ -> true)
        .filter(last -> chain.isRestorable(last) && !chain.chain().getIsAbandoned())
        .map(last -> new TimeRange(chain, last, chain.findFirstRestorable(last).getLatestTimeMs()));
  }

  /** Returns the last state of the last chain that has one. */
  public static RestorePoint findLatest(Archive archive) {
    for (ChainReader chain : archive.listChains().reversed()) {
      Increment last = chain.readLastIncrement();
      if (chain.isRestorable(last) && !chain.chain().getIsAbandoned()) {
        return fromIncrement(chain, last);
      }
    }
    throw createEmptyError(archive);
  }

  /**
   * Returns the state with every write acknowledged before {@code timeMs}, and none logged later.
   */
  public static RestorePoint findAt(Archive archive, long timeMs) {
    List<TimeRange> ranges = new ArrayList<>();
    for (ChainReader chain : archive.listChains().reversed()) {
      TimeRange range = findRange(chain).orElse(null);
      if (range != null) {
        requireUniqueTime(range.last(), timeMs);
      }
      if (range != null && range.earliestMs() <= timeMs && timeMs <= range.getLatestMs()) {
        return findInRange(range, timeMs);
      }
      Optional.ofNullable(range).ifPresent(ranges::addFirst);
    }
    throw ranges.isEmpty()
        ? createEmptyError(archive)
        : new BulkException(
            "the archive cannot restore %s; it covers %s"
                .formatted(
                    Instant.ofEpochMilli(timeMs),
                    ranges.stream()
                        .map(TimeRange::toString)
                        .collect(Collectors.joining(", and "))));
  }

  private static void requireUniqueTime(Increment last, long timeMs) {
    Increment.Period period = RepeatedTimes.readAllPeriods(last).findPeriod(timeMs).orElse(null);
    if (period != null) {
      throw new BulkException(
          "the archive cannot restore %s: cluster time went back, or was wrong or unconfirmed, so the times %s are uncertain; choose another time, or omit --until"
              .formatted(Instant.ofEpochMilli(timeMs), RepeatedTimes.describePeriod(period)));
    }
  }

  static RestorePoint fromIncrement(ChainReader chain, Increment increment) {
    return new RestorePoint(
        chain, increment, ChainReader.listEnds(increment), increment.getCompleteTimeMs());
  }

  /**
   * Each increment has the dependencies of its entries, so a group that stops within one stops for
   * good.
   */
  private static RestorePoint findInRange(TimeRange range, long timeMs) {
    ChainReader chain = range.chain();
    Increment whole =
        chain
            .searchLast(
                range.last().getNumber(), increment -> increment.getLatestTimeMs() <= timeMs)
            .filter(chain::isRestorable)
            .orElseGet(() -> chain.findFirstRestorable(range.last()));
    CutBuilder cut = new CutBuilder(ChainReader.listEnds(whole));
    Increment increment = whole;
    List<LogPoint> ends = ChainReader.listEnds(whole);
    while (increment.getCompleteTimeMs() < timeMs) {
      increment = chain.readIncrement(increment.getNumber() + 1);
      for (int shard = 0; shard < increment.getRangesCount(); shard++) {
        if (cut.getEnd(shard).equals(cut.getCut(shard))) {
          cut.addRecords(shard, increment.getRanges(shard).getRecords());
        }
      }
      cut.advanceCut(timeMs);
      // After an outage of the archiver, this loop reads all that it has caught up with.
      ends = cut.takeRanges().stream().map(Increment.Range::getEnd).toList();
    }
    return new RestorePoint(chain, increment, ends, timeMs);
  }

  private static BulkException createEmptyError(Archive archive) {
    return new BulkException(
        "the archive is incomplete: %s does not yet have a snapshot of every shard"
            .formatted(archive.store().getLocation()));
  }

  /** Returns the ranges of {@code increment} without the records after the cut. */
  List<Increment.Range> trimRanges(Increment increment) {
    List<Increment.Range> ranges = new ArrayList<>();
    for (int shard = 0; shard < ends.size(); shard++) {
      Increment.Range range = increment.getRanges(shard);
      long excessBytes = range.getEnd().getOffset() - ends.get(shard).getOffset();
      int keptBytes = (int) Math.max(0, range.getRecords().size() - Math.max(0, excessBytes));
      ranges.add(
          excessBytes <= 0
              ? range
              : range.toBuilder()
                  .setRecords(range.getRecords().substring(0, keptBytes))
                  .setEnd(ends.get(shard))
                  .build());
    }
    return ranges;
  }

  /** Returns the snapshots from which {@code shard} can be restored, oldest first. */
  List<ArchivedSnapshot> listSnapshots(int shard) {
    return chain.listSnapshots(shard, ends.get(shard).getIndex());
  }
}
