package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.coverage.Rounds;
import java.util.concurrent.TimeUnit;

/** The probes that are in flight to one node. One loop sends; any loop receives. Thread-safe. */
final class ProbedNode {
  /** Doubles with each unanswered probe, so that a slow node gets no backlog. */
  private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final int MAX_BACKOFF_EXPONENT = 6;

  final int nodeId;
  private long sentRound;
  private int unansweredCount;
  private volatile long answeredRound;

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
    unansweredCount++;
    sentRound = rounds.beginRound(nowNs);
    return sentRound;
  }

  synchronized void recordReport(long round) {
    answeredRound = Math.max(answeredRound, round);
    unansweredCount = answeredRound == sentRound ? 0 : 1;
  }

  /** Returns the time since the last answered probe was sent. */
  long getReportAgeNs(long nowNs) {
    return nowNs - answeredRound;
  }
}
