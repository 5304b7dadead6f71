package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.coverage.Rounds;
import java.util.concurrent.TimeUnit;

/** The probes that are in flight to one node. One loop sends; any loop receives. Thread-safe. */
final class ProbedNode {
  /** Doubles with each unanswered probe, so that a slow node gets no backlog. */
  private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int MAX_BACKOFF_EXPONENT = 6;
  private static final int SMOOTHING_DIVISOR = 8;

  final int nodeId;
  private long sentRound;
  private int unansweredCount;
  private volatile long roundTripNs;

  /** The approximate send time of the oldest unanswered probe, or {@link Long#MAX_VALUE}. */
  private volatile long unansweredSinceNs = Long.MAX_VALUE;

  ProbedNode(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns the round of a probe to send now, or 0 if none is needed or allowed. */
  synchronized long beginProbe(Rounds rounds, long nowNs) {
    long timeoutNs = RETRANSMISSION_TIMEOUT_NS << Math.min(unansweredCount, MAX_BACKOFF_EXPONENT);
    if (sentRound >= rounds.getRequestedRound()
        || (unansweredCount > 0 && nowNs - sentRound < timeoutNs)) {
      return 0;
    }
    if (unansweredCount++ == 0) {
      unansweredSinceNs = nowNs;
    }
    sentRound = rounds.beginRound(nowNs);
    return sentRound;
  }

  synchronized void recordReport(long round, long nowNs) {
    // A pause of either node says nothing about the next round trip.
    long sampleNs = Math.min(nowNs - round, 2 * roundTripNs + RETRANSMISSION_TIMEOUT_NS);
    roundTripNs += (sampleNs - roundTripNs) / SMOOTHING_DIVISOR;
    if (round == sentRound) {
      unansweredCount = 0;
      unansweredSinceNs = Long.MAX_VALUE;
    } else if (unansweredCount > 0) {
      unansweredCount = 1;
      unansweredSinceNs = Math.max(unansweredSinceNs, round);
    }
  }

  long getRoundTripNs() {
    return roundTripNs;
  }

  long getUnansweredSinceNs() {
    return unansweredSinceNs;
  }
}
