package io.raftgraph.raft;

/**
 * Numbers the ReadIndex rounds of a replica. A read joins the next round to start, and confirming a
 * round confirms all earlier ones, so no state is kept per read. The numbers continue across roles
 * and terms: a read that waits during an election is confirmed under the new leader.
 */
final class ReadRounds {
  private long requestedRound;
  private long startedRound;
  private long confirmedRound;
  private long confirmedIndex;
  private long reportedRound;

  /** Returns the round that covers a read that begins now. */
  long requestRound() {
    requestedRound = nextRound();
    return requestedRound;
  }

  long nextRound() {
    return startedRound + 1;
  }

  long startRound() {
    return ++startedRound;
  }

  long requestedRound() {
    return requestedRound;
  }

  long confirmedRound() {
    return confirmedRound;
  }

  void confirmRound(long round, long readIndex) {
    if (round > confirmedRound) {
      confirmedRound = round;
      confirmedIndex = readIndex;
    }
  }

  /** Tells the host of the latest confirmed round, if a read may be waiting for it. */
  void reportConfirmation(RaftHost host) {
    if (reportedRound < confirmedRound) {
      boolean awaited = reportedRound < requestedRound;
      reportedRound = confirmedRound;
      if (awaited) {
        host.onReadConfirmed(confirmedRound, confirmedIndex);
      }
    }
  }
}
