package io.raftgraph.engine.admission;

import io.raftgraph.protocol.RequestRanks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Requests that can be removed by age or by rank. Equal ranks leave in arrival order. */
final class RankedQueue {
  private final List<ArrayDeque<ScheduledRequest>> queuesByRank =
      Stream.generate(() -> new ArrayDeque<ScheduledRequest>(0))
          .limit(RequestRanks.MAX_RANK + 1L)
          .toList();

  /** Has bit {@code rank} set while a request of that rank is queued. */
  private long rankMask;

  boolean isEmpty() {
    return rankMask == 0;
  }

  void add(ScheduledRequest request) {
    queuesByRank.get(request.rank).add(request);
    rankMask |= 1L << request.rank;
  }

  ScheduledRequest removeHighestRank() {
    return removeFirst(Long.SIZE - 1 - Long.numberOfLeadingZeros(rankMask));
  }

  ScheduledRequest removeLowestRank() {
    return removeFirst(Long.numberOfTrailingZeros(rankMask));
  }

  ScheduledRequest removeOldest() {
    int oldestRank = Long.numberOfTrailingZeros(rankMask);
    for (long mask = rankMask; mask != 0; mask &= mask - 1) {
      int rank = Long.numberOfTrailingZeros(mask);
      if (getArrivalNs(rank) < getArrivalNs(oldestRank)) {
        oldestRank = rank;
      }
    }
    return removeFirst(oldestRank);
  }

  /** Passes the requests that arrived before {@code timeNs} to {@code consumer}. */
  void removeOlderThan(long timeNs, Consumer<ScheduledRequest> consumer) {
    for (long mask = rankMask; mask != 0; mask &= mask - 1) {
      int rank = Long.numberOfTrailingZeros(mask);
      while (!queuesByRank.get(rank).isEmpty() && getArrivalNs(rank) < timeNs) {
        consumer.accept(removeFirst(rank));
      }
    }
  }

  private long getArrivalNs(int rank) {
    return queuesByRank.get(rank).element().timeNs;
  }

  private ScheduledRequest removeFirst(int rank) {
    ArrayDeque<ScheduledRequest> queue = queuesByRank.get(rank);
    if (queue.size() == 1) {
      rankMask &= ~(1L << rank);
    }
    return queue.remove();
  }
}
