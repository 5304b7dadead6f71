package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.coverage.Rounds;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/** The probes that are in flight to one node. One loop sends; any loop receives. Thread-safe. */
final class ProbedNode {
  /**
   * Probes overlap, so that a read never waits for the answer to an earlier one. This many span the
   * round trips in which a read can still be timely, and bound the backlog of a stalled node.
   */
  private static final int MAX_UNANSWERED_COUNT = 24;

  /** The interval of probes beyond {@link #MAX_UNANSWERED_COUNT}, which may all be lost. */
  private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The weight of a sample in {@link #roundTripNs} is one part in this many. */
  private static final int SMOOTHING_DIVISOR = 8;

  final int nodeId;
  private final LongArrayQueue unansweredRounds = new LongArrayQueue();
  private long sentRound;
  private volatile long answeredRound;
  private volatile long roundTripNs;

  ProbedNode(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the round of a probe to send now, or 0 if none is needed or allowed. */
  synchronized long beginProbe(Rounds rounds, long nowNs) {
    if (sentRound >= rounds.getRequestedRound()) {
      return 0;
    }
    if (unansweredRounds.size() == MAX_UNANSWERED_COUNT) {
      if (nowNs - sentRound < RETRANSMISSION_TIMEOUT_NS) {
        return 0;
      }
      unansweredRounds.pollLong();
    }
    sentRound = rounds.beginRound(nowNs);
    unansweredRounds.addLong(sentRound);
    return sentRound;
  }

  synchronized void recordReport(long round, long nowNs) {
    while (!unansweredRounds.isEmpty() && unansweredRounds.peekLong() <= round) {
      unansweredRounds.pollLong();
    }
    answeredRound = Math.max(answeredRound, round);
    roundTripNs += (nowNs - round - roundTripNs) / SMOOTHING_DIVISOR;
  }

  long getAnsweredRound() {
    return answeredRound;
  }

  /** Returns a moving average. */
  long getRoundTripNs() {
    return roundTripNs;
  }
}
