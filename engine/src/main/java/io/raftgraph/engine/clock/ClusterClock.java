package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Platform;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's view of the times that the nodes share. All advance with the monotonic clock.
 *
 * <p><b>Cluster time</b> is inherited from running peers, and slews toward the median of the wall
 * clocks. It steps to that median only after they have differed for {@link #STEP_DELAY_MS}.
 *
 * <p><b>Expiry time</b> decides when leases end, and never exceeds cluster time. It follows a
 * forward step, or the downtime of all nodes, only after a majority of all nodes has supported
 * cluster time for {@link #EXPIRY_DELAY_MS}.
 *
 * <p><b>Deletion time</b> decides which edges and changes are old enough to be deleted. It is
 * expiry time, capped by a limit that never steps and only slews toward expiry time.
 *
 * <p><b>Retry time</b> is what clients get as {@code cluster_time_ms} and send back with their
 * writes. It is cluster time, except that it never goes back: after a backward step it runs slower
 * until cluster time has caught up.
 *
 * <p><b>Uptime</b> is how long the cluster has run. No wall clock affects it.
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

  /** The deletion limit slews by 1 ms per interval. */
  private static final long DELETION_SLEW_INTERVAL_MS = 10;

  private static final int MIN_RETRY_TIME_RATE_PERCENT = 90;

  private static final long NEVER = -1;

  /** The result of {@link #getMaxLagMs} while no majority of the clocks has been sampled. */
  public static final long UNBOUNDED_LAG_MS = Long.MAX_VALUE / 2;

  /** The offset of a deletion limit that neither the file nor a peer has supplied. */
  static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  /**
   * The bounds of the median offset of all nodes' wall clocks, whatever the clocks without a sample
   * show. They enclose the true time if a majority of all clocks is correct.
   *
   * @param hasQuorum whether a majority was sampled; otherwise the bounds are the extreme samples
   */
  private record Median(long lowerMs, long upperMs, boolean hasQuorum) {
    boolean isDetermined() {
      return hasQuorum && isWithinTolerance(lowerMs, upperMs);
    }

    /** Returns whether a majority of all clocks has reached {@code offsetMs}. */
    boolean hasReached(long offsetMs) {
      return hasQuorum && offsetMs <= lowerMs + TOLERANCE_MS;
    }

    long clampOffset(long offsetMs) {
      return Math.clamp(offsetMs, lowerMs, upperMs);
    }

    boolean agreesWith(long offsetMs) {
      return isWithinTolerance(offsetMs, clampOffset(offsetMs));
    }
  }

  private final LongSupplier wallClockMs;
  private final LongSupplier monotonicClockNs;
  private final IntSupplier nodeCount;
  private final boolean isNewCluster;
  private final Map<Integer, ClockSample> samplesByNode = new TreeMap<>();
  private final ForwardClock minRetryTime;
  private final UptimeClock uptime;

  // Each offset is a time minus the monotonic time.
  private volatile long clusterOffsetMs;
  private volatile long expiryOffsetMs;
  private volatile long medianOffsetMs;
  private volatile long deletionLimitOffsetMs;

  private volatile long maxLagMs = UNBOUNDED_LAG_MS;
  private volatile boolean isSynchronized;
  private volatile boolean isConfirmed;
  private volatile boolean isPublishable;
  private volatile boolean hasServingQuorum;
  private boolean isEstablished;

  /** Whether the wall clocks have given a plausible time, which only a peer may still replace. */
  private boolean hasInitialTime;

  // Monotonic times.
  private long lastUpdateMs = NEVER;
  private long lastAgreementMs;
  private long firstUpdateMs;
  private long supportedSinceMs;

  /** {@code nodeCount} returns the number of nodes in the cluster map. */
  ClusterClock(
      LongSupplier wallClockMs,
      LongSupplier monotonicClockNs,
      IntSupplier nodeCount,
      ClockFile.Times storedTimes,
      boolean isNewCluster) {
    this.wallClockMs = wallClockMs;
    this.monotonicClockNs = monotonicClockNs;
    this.nodeCount = nodeCount;
    this.isNewCluster = isNewCluster;
    long nowMs = getMonotonicTimeMs();
    clusterOffsetMs = wallClockMs.getAsLong() - nowMs;
    medianOffsetMs = clusterOffsetMs;
    expiryOffsetMs = storedTimes.expiryTimeMs() - nowMs;
    deletionLimitOffsetMs = convertLimitToOffset(storedTimes.deletionLimitMs(), nowMs);
    minRetryTime =
        new ForwardClock(
            this::getMonotonicTimeMs, MIN_RETRY_TIME_RATE_PERCENT, storedTimes.retryTimeMs());
    uptime = new UptimeClock(this::getMonotonicTimeMs, storedTimes.uptimeMs());
  }

  /** Adds the clock to the services of all loops of {@code node}. Blocks. */
  public static ClusterClock install(Node node, boolean isNewCluster) {
    Platform platform = node.getPlatform();
    ClockFile file = new ClockFile(platform.getFileSystem());
    EngineLoop loop = node.getLoops().getFirst();
    ClusterClock clock =
        new ClusterClock(
            platform::getWallTimeMs,
            platform::getMonotonicTimeNs,
            () -> loop.getTopology().getClusterMap().getNodesCount(),
            file.readTimes(),
            isNewCluster);
    new ClockSampler(loop, clock, file).start();
    node.setClusterTimeSource(clock::getSynchronizedTimeMs);
    node.addProblemSource(() -> ClockProblems.findDeletionLag(loop.getNodeId(), clock));
    return clock;
  }

  /** Returns cluster time, which is the wall time until the clock {@link #isSynchronized}. */
  public long getTimeMs() {
    return getMonotonicTimeMs() + clusterOffsetMs;
  }

  /** Returns cluster time, or 0 until the clock {@link #isSynchronized}. */
  public long getTimeForLogMs() {
    return isSynchronized ? getTimeMs() : 0;
  }

  /**
   * Returns retry time for clients, or 0 unless a majority of all nodes, or a {@link
   * ServingQuorum}, took part in choosing it. A client stamps its writes to every node with this
   * time.
   */
  public long getSynchronizedTimeMs() {
    return isPublishable || hasServingQuorum ? getRetryTimeMs() : 0;
  }

  /** Returns retry time, which may be too early unless {@link #getSynchronizedTimeMs} has it. */
  public long getRetryTimeMs() {
    return Math.max(minRetryTime.getTimeMs(), isPublishable || hasServingQuorum ? getTimeMs() : 0);
  }

  /** Adopts a retry time that a peer or a log has reached. */
  public void advanceRetryTime(long timeMs) {
    minRetryTime.advanceTo(timeMs);
  }

  /**
   * Returns uptime. A restart of all nodes loses its last seconds, or all of it without the file
   * {@code clock}. So advance it to each logged uptime before you compare the two.
   */
  public UptimeClock getUptime() {
    return uptime;
  }

  public long getDeletionTimeMs() {
    long limitMs = getDeletionLimitMs();
    return limitMs == 0 ? getExpiryTimeMs() : Math.min(getExpiryTimeMs(), limitMs);
  }

  /** Returns whether cluster time has stepped back recently, so that it may be too early. */
  public boolean mayBeBehind() {
    return deletionLimitOffsetMs > clusterOffsetMs + TOLERANCE_MS;
  }

  public long getExpiryTimeMs() {
    return getMonotonicTimeMs() + Math.min(expiryOffsetMs, medianOffsetMs);
  }

  /** Returns whether a peer has answered, or the node has stopped waiting for one. */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Returns whether cluster time derives from a majority of all nodes' wall clocks. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns by how much cluster time may be behind the majority's clocks. */
  public long getMaxLagMs() {
    return maxLagMs;
  }

  /** Returns by how much this node's wall clock is ahead of cluster time. */
  public long getWallClockErrorMs() {
    return wallClockMs.getAsLong() - getTimeMs();
  }

  /** Returns whether peers may inherit cluster time. */
  boolean isEstablished() {
    return isEstablished;
  }

  /** Returns the limit of deletion time, or 0 if it is unknown. */
  public long getDeletionLimitMs() {
    long offsetMs = deletionLimitOffsetMs;
    return offsetMs == UNKNOWN_OFFSET ? 0 : getMonotonicTimeMs() + offsetMs;
  }

  /** Reverses {@link #getDeletionLimitMs} at the monotonic time {@code nowMs}. */
  static long convertLimitToOffset(long limitMs, long nowMs) {
    return limitMs == 0 ? UNKNOWN_OFFSET : limitMs - nowMs;
  }

  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicClockNs.getAsLong());
  }

  /** Uses the wall clock until a peer answers. */
  void acceptWallTime() {
    isSynchronized = true;
  }

  boolean hasRecentSample(int nodeId) {
    ClockSample sample = samplesByNode.get(nodeId);
    return sample != null && getMonotonicTimeMs() - sample.receiptMs() <= SAMPLE_LIFETIME_MS;
  }

  /**
   * Affects only retry time. Without a majority of all nodes, it follows the earliest plausible
   * clock.
   */
  void setServingQuorum(boolean hasQuorum) {
    advanceRetryTime(getRetryTimeMs());
    hasServingQuorum = hasQuorum && isSynchronized;
  }

  void addSample(int nodeId, ClockSample sample) {
    samplesByNode.put(nodeId, sample);
    updateOffsets();
  }

  /** Compares the times with the wall clock and the recent samples. */
  void updateOffsets() {
    advanceRetryTime(getRetryTimeMs());
    long nowMs = getMonotonicTimeMs();
    long wallOffsetMs = wallClockMs.getAsLong() - nowMs;
    samplesByNode.values().removeIf(sample -> nowMs - sample.receiptMs() > SAMPLE_LIFETIME_MS);
    if (lastUpdateMs == NEVER) {
      firstUpdateMs = nowMs;
    }
    Median median = computeMedian(wallOffsetMs);
    // A period without a majority of samples counts toward neither delay.
    if (lastUpdateMs == NEVER || !median.hasQuorum || nowMs - lastUpdateMs > SAMPLE_LIFETIME_MS) {
      lastAgreementMs = nowMs;
      supportedSinceMs = nowMs;
      lastUpdateMs = nowMs;
    }
    if (!isEstablished) {
      lastAgreementMs = nowMs;
      establishTime(median, wallOffsetMs, nowMs);
    } else if (median.hasQuorum) {
      followMedian(median, nowMs);
    }
    medianOffsetMs = median.clampOffset(clusterOffsetMs);
    if (!median.hasReached(clusterOffsetMs)) {
      supportedSinceMs = nowMs;
    }
    boolean isSupported = nowMs - supportedSinceMs >= EXPIRY_DELAY_MS;
    expiryOffsetMs =
        isSupported ? clusterOffsetMs : Math.min(clusterOffsetMs, findLatestExpiryOffset());
    updateDeletionLimit(isSupported && isEstablished, nowMs);
    lastUpdateMs = nowMs;
    boolean hasMajorityTime = isEstablished || hasInitialTime || median.isDetermined();
    long sampledLagMs = median.hasQuorum ? median.upperMs - clusterOffsetMs : UNBOUNDED_LAG_MS;
    // Cluster time follows a forward jump of most clocks, as after a suspension, only with a delay.
    long pendingStepMs = median.hasQuorum ? Math.max(0, median.lowerMs - clusterOffsetMs) : 0;
    maxLagMs = hasMajorityTime ? pendingStepMs : sampledLagMs;
    isConfirmed = hasMajorityTime;
    isPublishable =
        isConfirmed || (median.hasQuorum && nowMs - firstUpdateMs >= SAMPLE_LIFETIME_MS);
    isSynchronized = true;
  }

  private void updateDeletionLimit(boolean isExpiryTimeSupported, long nowMs) {
    long offsetMs = deletionLimitOffsetMs;
    if (offsetMs != UNKNOWN_OFFSET) {
      long maxSlewMs = nowMs / DELETION_SLEW_INTERVAL_MS - lastUpdateMs / DELETION_SLEW_INTERVAL_MS;
      // After a restart, expiry time is too early until it is supported.
      offsetMs +=
          Math.clamp(Math.min(0, clusterOffsetMs - offsetMs), -maxSlewMs, 0)
              + Math.clamp(expiryOffsetMs - offsetMs, 0, maxSlewMs);
    }
    for (ClockSample sample : samplesByNode.values()) {
      // Without the tolerance, old samples would undo a slew back.
      if (sample.deletionLimitOffsetMs() > offsetMs + TOLERANCE_MS) {
        offsetMs = sample.deletionLimitOffsetMs();
      }
    }
    deletionLimitOffsetMs =
        offsetMs == UNKNOWN_OFFSET && isExpiryTimeSupported ? expiryOffsetMs : offsetMs;
  }

  private void establishTime(Median median, long wallOffsetMs, long nowMs) {
    long[] peerOffsets = listEstablishedOffsets(wallOffsetMs);
    if (peerOffsets.length > 0) {
      clusterOffsetMs = peerOffsets[(peerOffsets.length - 1) / 2];
      isEstablished = true;
      return;
    }
    if (hasInitialTime) {
      isEstablished = nowMs - firstUpdateMs >= SAMPLE_LIFETIME_MS;
      return;
    }
    // Of the possible medians, those that are before an earlier expiry time are behind.
    long minOffsetMs = Math.max(median.lowerMs, findLatestExpiryOffset() - TOLERANCE_MS);
    clusterOffsetMs =
        Arrays.stream(listWallOffsets(wallOffsetMs))
            .filter(offsetMs -> offsetMs >= minOffsetMs)
            .reduce(median.upperMs, Math::min);
    hasInitialTime =
        median.isDetermined() && clusterOffsetMs >= findLatestExpiryOffset() - TOLERANCE_MS;
    isEstablished =
        median.isDetermined()
            && (isNewCluster
                || samplesByNode.isEmpty()
                || nowMs - firstUpdateMs >= SAMPLE_LIFETIME_MS);
    if (isNewCluster && isEstablished) {
      expiryOffsetMs = clusterOffsetMs;
      deletionLimitOffsetMs = clusterOffsetMs;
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
    clusterOffsetMs = offsetMs;
    lastAgreementMs = nowMs;
    supportedSinceMs = nowMs;
  }

  private long[] listWallOffsets(long wallOffsetMs) {
    return LongStream.concat(
            LongStream.of(wallOffsetMs),
            samplesByNode.values().stream()
                .mapToLong(sample -> sample.getWallOffsetNear(wallOffsetMs)))
        .sorted()
        .toArray();
  }

  private Median computeMedian(long wallOffsetMs) {
    long[] offsets = listWallOffsets(wallOffsetMs);
    int quorumSize = Math.max(nodeCount.getAsInt(), offsets.length) / 2 + 1;
    int usedCount = Math.min(quorumSize, offsets.length);
    return new Median(
        offsets[offsets.length - usedCount], offsets[usedCount - 1], usedCount == quorumSize);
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
