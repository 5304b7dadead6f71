package io.raftgraph.engine.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The measurements of one peer. Loop 0 owns it; other loops use only the volatile fields. */
final class PeerRecord {
  /** A time that is older than any timeout. */
  static final long NEVER = Long.MIN_VALUE / 2;

  /** Added to both sides of a ratio of round trips, so that small differences count for little. */
  private static final long RATIO_OFFSET_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Caps each sample, so that one short pause does not make a peer slow. */
  private static final int MAX_SAMPLE_RATIO = 4;

  private static final long SMOOTHING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(600);
  private static final long COLD_REPORT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
  private static final double MAX_SAMPLE_WEIGHT = 0.1;

  /**
   * A peer that is not seen up for this long has been absent. That is below the 3 s for which a
   * node must be silent to be left out of a recovery plan.
   */
  private static final long MIN_ABSENCE_NS = TimeUnit.SECONDS.toNanos(2);

  final int nodeId;

  volatile PeerHealth.State state = PeerHealth.State.HEALTHY;
  volatile long latencyNs;
  volatile long contactTimeNs = NEVER;

  /** The send time of the latest probe that the peer has answered. */
  volatile long answeredProbeTimeNs = NEVER;

  volatile boolean isSaturated;
  volatile boolean isCold;

  /** Whether this node has sent the peer a message since the last probe. */
  volatile boolean hasTraffic;

  boolean sharesShard;
  boolean announcesSlow;
  ClusterLoad.Report load = ClusterLoad.Report.IDLE;

  /** This node's {@link #computeRatio ratio} as the peer measures it. */
  double reportedRatio = 1;

  long reportTimeNs = NEVER;
  long slowReportTimeNs = NEVER;
  long probeTimeNs = NEVER;
  long pathProbeTimeNs = NEVER;
  long relayWarningTimeNs = Long.MAX_VALUE;
  long disconnectTimeNs = NEVER;
  int probeCount;

  /** Whether silence, rather than the transport, has marked the peer disconnected. */
  boolean isMarkedDisconnected;

  /** The send times of the probes that have given no sample yet. */
  private final ArrayDeque<Long> pendingProbes = new ArrayDeque<>();

  private long sampleTimeNs = NEVER;
  private boolean isAwaitingReply;
  private volatile long unansweredNs;
  private long coldUntilNs;
  private volatile long minRoundTripNs = Long.MAX_VALUE;

  /** The first and the last tick at which the peer was up, since its last absence. */
  private volatile long upSinceNs;

  private volatile long lastUpTimeNs = NEVER;

  PeerRecord(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns how many times slower the peer is than one with the round trip {@code referenceNs}. */
  double computeRatio(long referenceNs) {
    return (double) (latencyNs + RATIO_OFFSET_NS) / (referenceNs + RATIO_OFFSET_NS);
  }

  /** Returns by how much the smoothed round trip exceeds the shortest one of this connection. */
  long getQueueingDelayNs() {
    return Math.max(0, latencyNs - minRoundTripNs);
  }

  /** Returns for how long no probe has been answered, without this node's own pauses. */
  long getUnansweredNs() {
    return unansweredNs;
  }

  /** Records the present state. A pause of this node counts as an absence of the peer. */
  void trackPresence(long nowNs) {
    if (state != PeerHealth.State.DOWN) {
      if (nowNs - lastUpTimeNs >= MIN_ABSENCE_NS) {
        upSinceNs = nowNs;
      }
      lastUpTimeNs = nowNs;
    } else if (contactTimeNs == NEVER) {
      lastUpTimeNs = NEVER;
    }
  }

  long getUpDurationNs(long nowNs) {
    return state != PeerHealth.State.DOWN && nowNs - lastUpTimeNs < MIN_ABSENCE_NS
        ? nowNs - upSinceNs
        : 0;
  }

  void onProbeSent(long nowNs) {
    hasTraffic = false;
    isAwaitingReply = true;
    probeTimeNs = nowNs;
    probeCount++;
    pendingProbes.add(nowNs);
  }

  void onReply(long sentNs, long nowNs, long referenceNs) {
    resetTimeout();
    // A later time is that of an earlier process.
    if (sentNs <= nowNs && sentNs > answeredProbeTimeNs) {
      answeredProbeTimeNs = sentNs;
      long previousNs = minRoundTripNs;
      minRoundTripNs = Math.min(previousNs, nowNs - sentNs);
    }
    if (pendingProbes.remove(sentNs)) {
      addSample(sentNs, Math.min(nowNs - sentNs, computeMaxSampleNs(referenceNs)));
    }
  }

  /** The state expires, because a peer that has become warm may send no further report. */
  void setCold(boolean isPeerCold, long nowNs) {
    isCold = isPeerCold;
    coldUntilNs = nowNs + COLD_REPORT_LIFETIME_NS;
  }

  void resetTimeout() {
    isAwaitingReply = false;
    unansweredNs = 0;
  }

  /** Forgets the measurements, which say nothing about the process that connects next. */
  void resetMeasurements(long referenceNs) {
    pendingProbes.clear();
    latencyNs = referenceNs;
    minRoundTripNs = Long.MAX_VALUE;
    announcesSlow = false;
  }

  void onTick(long nowNs, long tickNs, long referenceNs) {
    isCold = isCold && nowNs < coldUntilNs;
    long previousNs = unansweredNs;
    unansweredNs = previousNs + (isAwaitingReply ? tickNs : 0);
    long maxSampleNs = computeMaxSampleNs(referenceNs);
    while (!pendingProbes.isEmpty() && nowNs - pendingProbes.element() >= maxSampleNs) {
      addSample(pendingProbes.remove(), maxSampleNs);
    }
  }

  private void addSample(long sentNs, long roundTripNs) {
    double weight =
        Math.min((double) Math.abs(sentNs - sampleTimeNs) / SMOOTHING_TIME_NS, MAX_SAMPLE_WEIGHT);
    long previousNs = latencyNs;
    latencyNs = previousNs + (long) (weight * (roundTripNs - previousNs));
    sampleTimeNs = sentNs;
  }

  private static long computeMaxSampleNs(long referenceNs) {
    return MAX_SAMPLE_RATIO * (referenceNs + RATIO_OFFSET_NS) - RATIO_OFFSET_NS;
  }
}
