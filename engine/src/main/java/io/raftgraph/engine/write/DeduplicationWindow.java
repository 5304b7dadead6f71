package io.raftgraph.engine.write;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.RebuildTimes;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Expires the outcomes of one loop's shards, and refuses the retries that may have lost theirs.
 *
 * <p>A shard keeps an outcome until its expiry watermark reaches the request's {@link AttemptTime},
 * and refuses every attempt time that the watermark has reached. The watermark is logged and only
 * rises, so clocks decide when a retry is refused, but never whether it is applied twice.
 */
final class DeduplicationWindow {
  /** Exceeds the interval of the clock samples and the tick interval of {@link PauseGuard}. */
  private static final long MIN_RETRY_MARGIN_MS = 3000;

  /** Lets one log record cover the attempt times of this period. */
  private static final long OUTCOME_TIME_HEADROOM_MS = 1000;

  private static final List<String> LEGACY_KEY_PREFIXES =
      List.of("write/attempt-time-skew/", "write/repeated-times");

  private final ClusterClock clock;
  private final long windowMs;

  /** Bounds how far an attempt time may be ahead, because it delays the expiry of all outcomes. */
  private final long maxLeadMs;

  private final DelayedRetryTime windowStart;
  private final DelayedRetryTime marginStart;

  DeduplicationWindow(ClusterClock clock, Duration window) {
    this.clock = clock;
    windowMs = window.toMillis();
    maxLeadMs = windowMs + 2 * ClusterClock.TOLERANCE_MS;
    windowStart = new DelayedRetryTime(clock, windowMs);
    marginStart = new DelayedRetryTime(clock, getRetryMarginMs(window));
  }

  /**
   * Returns how long a write of unknown age may be delayed before its arrival, and again after it.
   * Its client stops retrying a fifth of {@code window} before the outcome expires.
   */
  static long getRetryMarginMs(Duration window) {
    return Math.max(window.toMillis() / 10, MIN_RETRY_MARGIN_MS);
  }

  /** Returns whether the positive {@code attemptTimeMs} precedes the window. */
  boolean hasExpired(long attemptTimeMs) {
    return attemptTimeMs <= Math.max(AttemptTime.EXPIRED.timeMs(), windowStart.getTimeMs());
  }

  /** Refuses a request without an outcome if its first attempt's outcome may have expired. */
  void checkAttemptTime(ShardState state, AttemptTime attempt) {
    long timeMs = attempt.timeMs();
    if (timeMs == 0) {
      return;
    }
    if (attempt.source() == AttemptTime.Source.LATEST_ARRIVAL
        && timeMs <= marginStart.getTimeMs()) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "this attempt has no first_attempt_time_ms and waited for a tenth of"
              + " write.deduplication.window, so it was refused; read the data to learn whether an"
              + " earlier attempt was applied");
    }
    if (timeMs <= state.getOutcomesExpiredThroughMs() || hasExpired(timeMs)) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "first_attempt_time_ms became older than write.deduplication.window before this attempt"
              + " reached its shard; read the data to learn whether an earlier attempt was applied");
    }
    if (attempt.source() == AttemptTime.Source.CLIENT
        && timeMs - maxLeadMs > clock.getRetryTimeMs()) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          ("first_attempt_time_ms %d is over write.deduplication.window ahead of cluster_time_ms"
                  + " %d, so this attempt was not applied; take it from a response's cluster_time_ms")
              .formatted(timeMs, clock.getRetryTimeMs()));
    }
  }

  /**
   * Refuses a request without an outcome if it may be the retry of one that a rebuild has lost. Its
   * client stops retrying within a window.
   */
  void checkAgeAfterRebuild(ShardState state, AttemptTime attempt) {
    // While the cluster publishes no time, no client can send one.
    if (attempt.source() != AttemptTime.Source.LATEST_ARRIVAL || attempt.timeMs() == 0) {
      return;
    }
    long rebuildTimeMs = RebuildTimes.read(state).attemptTimeMs();
    if (rebuildTimeMs != 0 && attempt.timeMs() <= rebuildTimeMs + windowMs) {
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          ("this attempt has no first_attempt_time_ms, and admin force-leader rebuilt shard %d"
                  + " within write.deduplication.window, so it was refused; set that field, or read"
                  + " the data to learn whether an earlier attempt was applied")
              .formatted(state.getShard()));
    }
  }

  /** Keeps the outcome that {@code evaluator} logs next until {@code attempt} is refused. */
  void retainNextOutcome(Evaluator evaluator, AttemptTime attempt) {
    long timeMs = attempt.timeMs() == 0 ? clock.getRetryTimeMs() : attempt.timeMs();
    evaluator.advanceOutcomeTime(timeMs, OUTCOME_TIME_HEADROOM_MS);
  }

  /** Must be called periodically. */
  void sampleClock() {
    windowStart.addSample();
    marginStart.addSample();
  }

  /**
   * Must be called periodically on every replica. The retries of a request without {@code
   * first_attempt_time_ms} are never refused, so a leader also keeps each outcome until it has
   * itself held it for the window.
   */
  void expireOutcomes(Replica replica) {
    long nowNs = replica.getLoop().getNowNs();
    ShardState state = replica.getState();
    OutcomeTable outcomes = state.getOutcomes();
    outcomes.recordAge(nowNs);
    // Restores retry time if all nodes have lost their file clock.
    clock.advanceRetryTime(
        Math.max(
            Math.max(state.getOutcomesExpiredThroughMs(), RebuildTimes.read(state).attemptTimeMs())
                + 1,
            outcomes.getLatestTimeMs() - maxLeadMs - OUTCOME_TIME_HEADROOM_MS));
    if (replica.isWritable() && !hasLegacyFutureAttempts(state)) {
      long heldThroughMs = outcomes.getTimeHeldAt(nowNs - TimeUnit.MILLISECONDS.toNanos(windowMs));
      replica.getEvaluator().expireOutcomes(Math.min(heldThroughMs, windowStart.getTimeMs()));
    }
  }

  /**
   * Releases up to 0.3.0 gave an outcome its logged time even if its attempt time was later, and
   * stored a bound of such attempt times in the last long of a system value.
   */
  private boolean hasLegacyFutureAttempts(ShardState state) {
    long minTimeMs = windowStart.getTimeMs() - ClusterClock.TOLERANCE_MS;
    // A later bound comes from clocks that were far ahead, and must not stop expiry.
    long maxTimeMs = clock.getRetryTimeMs() + 2 * maxLeadMs;
    return LEGACY_KEY_PREFIXES.stream()
        .flatMap(prefix -> state.listSystemValues(prefix).values().stream())
        .map(SystemValue::bytes)
        .mapToLong(
            bytes -> new WireReader().wrap(bytes, bytes.length - Long.BYTES, Long.BYTES).readLong())
        .anyMatch(timeMs -> timeMs > minTimeMs && timeMs <= maxTimeMs);
  }
}
