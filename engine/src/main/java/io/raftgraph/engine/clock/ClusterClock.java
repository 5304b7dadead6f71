package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's cluster time and expiry time. Both advance with the monotonic clock.
 *
 * <p><b>Cluster time</b> is inherited from running peers, and slews toward the median of the wall
 * clocks. It steps to that median only after they have differed for {@link #STEP_DELAY_MS}.
 *
 * <p><b>Expiry time</b> decides what is old enough to be deleted, and never exceeds cluster time.
 * It follows a forward step, or the downtime of all nodes, only after {@link #EXPIRY_DELAY_MS}.
 *
 * <p>Any thread may call the public methods; loop 0 calls the others.
 */
public final class ClusterClock {
  /** Two times that differ by at most this agree. */
  public static final long TOLERANCE_MS = 2000;

  public static final long STEP_DELAY_MS = TimeUnit.MINUTES.toMillis(1);
  public static final long EXPIRY_DELAY_MS = TimeUnit.MINUTES.toMillis(10);

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  /** Also the time for which a restarted node looks for a peer with an established time. */
  private static final long SAMPLE_LIFETIME_MS = 5000;

  /** Cluster time slews by 1 ms per interval. */
  private static final long SLEW_INTERVAL_MS = 100;

  private static final long NEVER = -1;

  /** The two middle offsets of the wall clocks, which are equal if their number is odd. */
  private record Median(long lowerMs, long upperMs, boolean hasMajority) {
    long clampOffset(long offsetMs) {
      return Math.clamp(offsetMs, lowerMs, upperMs);
    }

    boolean agreesWith(long offsetMs) {
      return isWithinTolerance(offsetMs, clampOffset(offsetMs));
    }
  }

  private final LongSupplier wallClockMs;
  private final LongSupplier monotonicClockNs;
  private final boolean isNewCluster;
  private final Map<Integer, ClockSample> samplesByNode = new TreeMap<>();

  // Each offset is a time minus the monotonic time.
  private volatile long clusterOffsetMs;
  private volatile long expiryOffsetMs;
  private volatile long medianOffsetMs;

  private volatile long backwardStepMs;
  private volatile boolean isSynchronized;
  private volatile boolean isConfirmed;
  private boolean isEstablished;

  // Monotonic times.
  private long lastUpdateMs = NEVER;
  private long lastAgreementMs;
  private long lastStepMs;

  /** {@code storedExpiryTimeMs} is an expiry time of the node's previous process, or 0. */
  ClusterClock(
      LongSupplier wallClockMs,
      LongSupplier monotonicClockNs,
      long storedExpiryTimeMs,
      boolean isNewCluster) {
    this.wallClockMs = wallClockMs;
    this.monotonicClockNs = monotonicClockNs;
    this.isNewCluster = isNewCluster;
    long nowMs = getMonotonicTimeMs();
    clusterOffsetMs = wallClockMs.getAsLong() - nowMs;
    medianOffsetMs = clusterOffsetMs;
    expiryOffsetMs = storedExpiryTimeMs - nowMs;
  }

  /** Adds the clock to the services of all loops of {@code node}. Blocks. */
  public static ClusterClock install(Node node, boolean isNewCluster) {
    Platform platform = node.getPlatform();
    ExpiryTimeFile file = new ExpiryTimeFile(platform.getFileSystem());
    ClusterClock clock =
        new ClusterClock(
            platform::getWallTimeMs, platform::getMonotonicTimeNs, file.readTimeMs(), isNewCluster);
    new ClockSampler(node.getLoops().getFirst(), clock, file).start();
    return clock;
  }

  /** Returns cluster time, which is the wall time until the clock {@link #isSynchronized}. */
  public long getTimeMs() {
    return getMonotonicTimeMs() + clusterOffsetMs;
  }

  /** Returns cluster time, or 0 until the clock {@link #isSynchronized}. */
  public long getSynchronizedTimeMs() {
    return isSynchronized ? getTimeMs() : 0;
  }

  public long getExpiryTimeMs() {
    return getMonotonicTimeMs() + Math.min(expiryOffsetMs, medianOffsetMs);
  }

  /** Returns whether a peer has answered, or the node has stopped waiting for one. */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Returns whether cluster time derives from a majority of wall clocks that agreed. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns by how much this node's wall clock is ahead of cluster time. */
  public long getWallClockErrorMs() {
    return wallClockMs.getAsLong() - getTimeMs();
  }

  /**
   * Converts a cluster time that a client has observed to one that is at most {@code nowMs}. A time
   * from before a backward step keeps its age.
   */
  public long convertPastTime(long timeMs, long nowMs) {
    return Math.min(nowMs, timeMs - nowMs > TOLERANCE_MS ? timeMs - backwardStepMs : timeMs);
  }

  /** Returns whether peers may inherit cluster time. */
  boolean isEstablished() {
    return isEstablished;
  }

  long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicClockNs.getAsLong());
  }

  /** Uses the wall clock until a peer answers. */
  void acceptWallTime() {
    isSynchronized = true;
  }

  void addSample(int nodeId, ClockSample sample) {
    samplesByNode.put(nodeId, sample);
    updateOffsets();
  }

  /** Compares the times with the wall clock and the recent samples. */
  void updateOffsets() {
    long nowMs = getMonotonicTimeMs();
    long wallOffsetMs = wallClockMs.getAsLong() - nowMs;
    samplesByNode.values().removeIf(sample -> nowMs - sample.receiptMs() > SAMPLE_LIFETIME_MS);
    if (lastUpdateMs == NEVER) {
      lastStepMs = nowMs;
    }
    if (!isEstablished || nowMs - lastUpdateMs > SAMPLE_LIFETIME_MS) {
      // A period without samples does not count toward STEP_DELAY_MS.
      lastAgreementMs = nowMs;
    }
    Median median = computeMedian(wallOffsetMs);
    if (isEstablished) {
      followMedian(median, nowMs);
    } else {
      establishTime(median, wallOffsetMs, nowMs);
    }
    medianOffsetMs = median.clampOffset(clusterOffsetMs);
    expiryOffsetMs =
        nowMs - lastStepMs >= EXPIRY_DELAY_MS
            ? clusterOffsetMs
            : Math.min(clusterOffsetMs, findLatestExpiryOffset());
    lastUpdateMs = nowMs;
    isConfirmed = isEstablished || median.hasMajority;
    isSynchronized = true;
  }

  private void establishTime(Median median, long wallOffsetMs, long nowMs) {
    long[] peerOffsets = listEstablishedOffsets(wallOffsetMs);
    if (peerOffsets.length > 0) {
      clusterOffsetMs = peerOffsets[(peerOffsets.length - 1) / 2];
      isEstablished = true;
      return;
    }
    // Of two middle clocks, one that is before an earlier expiry time is behind.
    clusterOffsetMs = median.lowerMs >= findLatestExpiryOffset() ? median.lowerMs : median.upperMs;

    isEstablished =
        median.hasMajority
            && (isNewCluster
                || samplesByNode.isEmpty()
                || nowMs - lastStepMs >= SAMPLE_LIFETIME_MS);
    if (isNewCluster && isEstablished) {
      expiryOffsetMs = clusterOffsetMs;
    }
  }

  private void followMedian(Median median, long nowMs) {
    long offsetMs = clusterOffsetMs;
    boolean isAgreed = median.agreesWith(offsetMs);
    long errorMs = median.clampOffset(offsetMs) - offsetMs;
    // Of two plausible times the later is correct: a suspended machine's monotonic clock stops.
    OptionalLong peerOffsetMs =
        Arrays.stream(listEstablishedOffsets(offsetMs)).filter(median::agreesWith).max();
    if (peerOffsetMs.isPresent()
        && (!isAgreed || peerOffsetMs.getAsLong() - offsetMs > TOLERANCE_MS)) {
      stepTime(peerOffsetMs.getAsLong(), nowMs);
    } else if (isAgreed) {
      long maxSlewMs = nowMs / SLEW_INTERVAL_MS - lastUpdateMs / SLEW_INTERVAL_MS;
      clusterOffsetMs = offsetMs + Math.clamp(errorMs, -maxSlewMs, maxSlewMs);
      lastAgreementMs = nowMs;
    } else if (nowMs - lastAgreementMs >= STEP_DELAY_MS) {
      stepTime(offsetMs + errorMs, nowMs);
    }
  }

  private void stepTime(long offsetMs, long nowMs) {
    LOG.warn(
        "Cluster time steps by {} ms to the median of the wall clocks", offsetMs - clusterOffsetMs);
    backwardStepMs = Math.max(0, clusterOffsetMs - offsetMs);
    clusterOffsetMs = offsetMs;
    lastAgreementMs = nowMs;
    lastStepMs = nowMs;
  }

  private Median computeMedian(long wallOffsetMs) {
    long[] offsets =
        LongStream.concat(
                LongStream.of(wallOffsetMs),
                samplesByNode.values().stream()
                    .mapToLong(sample -> sample.getWallOffsetNear(wallOffsetMs)))
            .sorted()
            .toArray();
    long lowerMs = offsets[(offsets.length - 1) / 2];
    long agreeingCount =
        Arrays.stream(offsets).filter(offset -> isWithinTolerance(offset, lowerMs)).count();
    return new Median(lowerMs, offsets[offsets.length / 2], 2 * agreeingCount > offsets.length);
  }

  private long[] listEstablishedOffsets(long nearOffsetMs) {
    return samplesByNode.values().stream()
        .filter(ClockSample::isEstablished)
        .mapToLong(sample -> sample.getClusterOffsetNear(nearOffsetMs))
        .sorted()
        .toArray();
  }

  private long findLatestExpiryOffset() {
    return samplesByNode.values().stream()
        .mapToLong(ClockSample::expiryOffsetMs)
        .reduce(expiryOffsetMs, Math::max);
  }

  private static boolean isWithinTolerance(long firstMs, long secondMs) {
    return Math.abs(firstMs - secondMs) <= TOLERANCE_MS;
  }
}
