package io.raftgraph.bulk.archive.restore;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.CutBuilder;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.raft.HistoryEpochs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A consistent cut of an archive.
 *
 * @param whole the last increment that the cut contains wholly
 * @param tail by group: the cut, and the records between {@code whole} and it
 * @param timeMs the cut has every write that was acknowledged before this time
 * @param featureLevel the highest level of its entries
 */
public record RestorePoint(
    ChainReader chain, Increment whole, List<Increment.Range> tail, long timeMs, int featureLevel) {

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

  /** Returns the range of {@code chain}, unless it has no restorable increment yet. */
  public static Optional<TimeRange> findRange(ChainReader chain) {
    return chain
        .searchLast(chain.findLastNumber(), _ -> true)
        .filter(chain::isRestorable)
        .map(last -> new TimeRange(chain, last, chain.findFirstRestorable(last).getLatestTimeMs()));
  }

  /** Returns the last state of the last chain that has one. */
  public static RestorePoint findLatest(Archive archive) {
    for (ChainReader chain : archive.listChains().reversed()) {
      Increment last = chain.readLastIncrement();
      if (chain.isRestorable(last)) {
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

  static RestorePoint fromIncrement(ChainReader chain, Increment increment) {
    return new RestorePoint(
        chain,
        increment,
        new CutBuilder(ChainReader.listEnds(increment)).takeRanges(),
        increment.getCompleteTimeMs(),
        increment.getFeatureLevel());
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
    while (increment.getCompleteTimeMs() < timeMs) {
      increment = chain.readIncrement(increment.getNumber() + 1);
      for (int shard = 0; shard < increment.getRangesCount(); shard++) {
        if (cut.getEnd(shard).equals(cut.getCut(shard))) {
          cut.addRecords(shard, increment.getRanges(shard).getRecords());
        }
      }
      cut.advanceCut(timeMs);
    }
    return new RestorePoint(chain, whole, cut.takeRanges(), timeMs, increment.getFeatureLevel());
  }

  private static BulkException createEmptyError(Archive archive) {
    return new BulkException(
        "the archive is incomplete: %s does not yet have a snapshot of every shard"
            .formatted(archive.store().getLocation()));
  }

  public List<LogPoint> listEnds() {
    return tail.stream().map(Increment.Range::getEnd).toList();
  }

  /** Returns the snapshots from which {@code shard} can be restored, oldest first. */
  List<ArchivedSnapshot> listSnapshots(int shard) {
    return chain.listSnapshots(shard, tail.get(shard).getEnd().getIndex());
  }

  /** Returns an epoch above those of all archived entries. */
  public int getNextEpoch() {
    return 1
        + listEnds().stream()
            .mapToInt(end -> HistoryEpochs.getEpoch(end.getTerm()))
            .max()
            .orElseThrow();
  }
}
