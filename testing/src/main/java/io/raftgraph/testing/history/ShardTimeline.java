package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

import io.raftgraph.protocol.v1.Change;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Relates a shard's sequences to the clients' clock, from both sides. */
final class ShardTimeline {
  /** By sequence: the time before which that change, or an earlier one, was not yet requested. */
  private final long[] earliestTimesNs;

  /** By time: the highest sequence that a client has proved to be committed. */
  private final TreeMap<Long, Long> observedSequences = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  ShardTimeline(List<Change> changes, WriteChecker writes, EdgeChecker edges) {
    earliestTimesNs = new long[changes.size() + 1];
    earliestTimesNs[0] = Long.MIN_VALUE;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      boolean isInHalf = ElementId.of(change).kind() == ElementId.Kind.IN_HALF;
      Operation cause = writes.findCause(isInHalf ? edges.getMirror(change) : change);
      earliestTimesNs[i + 1] =
          cause == null ? earliestTimesNs[i] : Math.max(earliestTimesNs[i], cause.startNs());
    }
  }

  /** Returns the highest sequence that was known to be committed before {@code timeNs}. */
  long getCommittedSequence(long timeNs) {
    return requireNonNull(observedSequences.lowerEntry(timeNs)).getValue();
  }

  /** Returns the highest sequence that may have been committed by {@code timeNs}. */
  long getHighestSequence(long timeNs) {
    int low = 0;
    for (int high = earliestTimesNs.length; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (earliestTimesNs[middle] <= timeNs) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Records that {@code sequence} was committed by {@code timeNs}. Times must not decrease.
   *
   * @return false if that is impossible
   */
  boolean observeSequence(long sequence, long timeNs) {
    if (sequence >= earliestTimesNs.length || earliestTimesNs[(int) sequence] > timeNs) {
      return false;
    }
    if (sequence > requireNonNull(observedSequences.lastEntry()).getValue()) {
      observedSequences.put(timeNs, sequence);
    }
    return true;
  }
}
