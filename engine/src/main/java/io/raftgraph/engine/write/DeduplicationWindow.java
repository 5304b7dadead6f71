package io.raftgraph.engine.write;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Expires the outcomes of a leader's shard, and refuses the retries that may have lost theirs. */
final class DeduplicationWindow {
  /** Logged time that is further ahead of cluster time results from a clock error, and is reset. */
  private static final long MAX_SKEW_MS = 2 * ClusterClock.TOLERANCE_MS;

  /** Exceeds the tolerated clock difference and the tick interval of {@link PauseGuard}. */
  private static final long MIN_RETRY_MARGIN_MS = 3000;

  private final ClusterClock clock;
  private final long windowMs;
  private final long retryMarginMs;
  private final AttemptTimeSkew attemptTimeSkew;

  /** Cluster time without the forward steps since this process first saw it confirmed. */
  private LongSupplier steplessClockMs = () -> Long.MAX_VALUE;

  DeduplicationWindow(ClusterClock clock, Duration window) {
    this.clock = clock;
    windowMs = window.toMillis();
    retryMarginMs = getRetryMarginMs(window);
    attemptTimeSkew = new AttemptTimeSkew(windowMs + MAX_SKEW_MS, retryMarginMs);
  }

  /**
   * Returns how long a write of unknown age may be delayed before its arrival, and again after it.
   * Its client stops retrying a fifth of {@code window} before the outcome expires.
   */
  static long getRetryMarginMs(Duration window) {
    return Math.max(window.toMillis() / 10, MIN_RETRY_MARGIN_MS);
  }

  /**
   * Refuses a request without an outcome if its first attempt's outcome may have expired.
   *
   * @param firstAttemptTimeMs 0 if unknown
   * @param isAgeUnknown whether {@code firstAttemptTimeMs} is only the arrival time of this attempt
   */
  void checkRetryAge(ShardState state, long firstAttemptTimeMs, boolean isAgeUnknown) {
    if (isAgeUnknown
        && firstAttemptTimeMs != 0
        && firstAttemptTimeMs <= getRetryTimeMs() - retryMarginMs) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "this attempt has no first_attempt_time_ms and waited for a tenth of"
              + " write.deduplication.window, so it was refused; read the data to learn whether an"
              + " earlier attempt was applied");
    }
    // The shard's limit is in the future if outcomes expired while cluster time was ahead.
    boolean mayHaveExpired =
        firstAttemptTimeMs <= state.getOutcomesExpiredThroughMs()
            && firstAttemptTimeMs <= clock.getTimeMs() - Math.min(MAX_SKEW_MS, windowMs);
    if (firstAttemptTimeMs != 0
        && (mayHaveExpired || firstAttemptTimeMs <= getRetryTimeMs() - windowMs)) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "first_attempt_time_ms is older than write.deduplication.window, so this attempt was"
              + " refused; read the data to learn whether an earlier attempt was applied");
    }
  }

  /**
   * Keeps the next outcome until retries with {@code firstAttemptTimeMs}, as the client sent it,
   * are refused. A time that is over one window ahead is ignored, which bounds the memory.
   */
  void extendForFutureAttempt(Replica leader, long firstAttemptTimeMs) {
    attemptTimeSkew.recordAttempt(leader, firstAttemptTimeMs, clock.getTimeMs());
  }

  /**
   * Must be called periodically on every replica. An outcome may have been logged with too early a
   * time, so a leader also keeps it until it has itself held it for the window.
   */
  void expireOutcomes(Replica replica) {
    if (clock.isConfirmed() && clock.getTimeMs() < steplessClockMs.getAsLong()) {
      startSteplessClock(replica.getLoop().getNode().getPlatform());
    }
    long nowNs = replica.getLoop().getNowNs();
    OutcomeTable outcomes = replica.getState().getOutcomes();
    outcomes.recordAge(nowNs);
    if (replica.isWritable()) {
      resetFutureTimes(replica);
      long heldThroughMs =
          outcomes.getLoggedTimeAt(nowNs - TimeUnit.MILLISECONDS.toNanos(windowMs));
      long windowStartMs = clock.getExpiryTimeMs() - windowMs;
      long expiredThroughMs =
          Math.min(
              RepeatedTimeRange.read(replica).limitExpiryTime(windowStartMs),
              attemptTimeSkew.limitExpiryTime(replica, windowStartMs));
      replica.getEvaluator().expireOutcomes(Math.min(heldThroughMs, expiredThroughMs));
    }
  }

  void resetFutureTimes(Replica leader) {
    if (clock.isConfirmed()) {
      leader.getEvaluator().resetFutureTimes(MAX_SKEW_MS);
      long loggedTimeMs = leader.getState().getLoggedTimeMs();
      long nowMs = clock.getTimeMs();
      // An idle shard has not logged the time before the step, but clients have seen it.
      long endMs =
          Math.max(
              loggedTimeMs - nowMs > MAX_SKEW_MS ? loggedTimeMs : 0, clock.getTimeBeforeStepMs());
      // A longer step also repeats times whose outcomes have already expired.
      if (endMs > nowMs && endMs - nowMs <= windowMs) {
        new RepeatedTimeRange(nowMs - MAX_SKEW_MS, endMs + retryMarginMs)
            .logRange(leader, windowMs + retryMarginMs + MAX_SKEW_MS);
      }
    }
  }

  private void startSteplessClock(Platform platform) {
    long startTimeMs = clock.getTimeMs();
    long startNs = platform.getMonotonicTimeNs();
    steplessClockMs =
        () -> startTimeMs + TimeUnit.NANOSECONDS.toMillis(platform.getMonotonicTimeNs() - startNs);
  }

  /**
   * Returns the time against which retries are aged. Like expiry time it delays a forward step,
   * which would otherwise refuse the new writes of clients that have not seen it. Unlike expiry
   * time it includes the downtime of all nodes.
   */
  private long getRetryTimeMs() {
    long limitMs = steplessClockMs.getAsLong();
    return Math.max(clock.getExpiryTimeMs(), Math.min(clock.getMedianCappedTimeMs(), limitMs));
  }
}
