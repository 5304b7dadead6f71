package io.raftgraph.bulk.archive.backup;

import static io.raftgraph.engine.clock.ClusterClock.TOLERANCE_MS;

import io.raftgraph.engine.archive.proto.ClockState;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.protocol.v1.ReadArchiveLogResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides what a response tells about the true time. Cluster time counts if a majority of the
 * nodes' clocks supports it. The archiver's wall clock alone never overrules it: it only vouches
 * for an unconfirmed time, and tells on which side of a step cluster time was wrong. Not
 * thread-safe.
 */
final class ArchiveClock {
  private static final int MAX_STEP_COUNT = 16;

  /** A response, and the archiver's wall times around its call. */
  record Sample(ReadArchiveLogResponse response, long startMs, long endMs) {
    static Sample measureCall(LongSupplier wallClockMs, Supplier<ReadArchiveLogResponse> call) {
      long startMs = wallClockMs.getAsLong();
      ReadArchiveLogResponse response = call.get();
      return new Sample(response, startMs, Math.max(startMs, wallClockMs.getAsLong()));
    }

    long getErrorMs(long timeMs) {
      return timeMs - Math.clamp(timeMs, startMs, endMs);
    }
  }

  /**
   * The times of a response.
   *
   * @param confirmedTimeMs a lower bound for the response's {@code confirmed_time_ms}, or 0
   * @param maxTimeMs no entry of the response was written later
   * @param isReliable whether both are exact
   * @param isWitnessed whether the archiver's clock also agrees with them
   */
  record Reading(long confirmedTimeMs, long maxTimeMs, boolean isReliable, boolean isWitnessed) {}

  private final ClockState.Builder state;

  ArchiveClock(ClockState state) {
    this.state = state.toBuilder();
  }

  ClockState getState() {
    return state.build();
  }

  Reading readTimes(Sample sample) {
    ReadArchiveLogResponse response = sample.response();
    long timeMs = response.getTimeMs();
    long confirmedTimeMs = response.getConfirmedTimeMs();
    boolean isWitnessed =
        isTolerated(sample.getErrorMs(timeMs))
            && (confirmedTimeMs == 0 || isTolerated(sample.getErrorMs(confirmedTimeMs)));
    boolean isSupported =
        response.hasUptimeMs() && isTolerated(response.getMaxTimeLagMs()) && !state.getIsDisputed();
    if (isWitnessed || isSupported) {
      return new Reading(confirmedTimeMs, timeMs, true, isWitnessed);
    }
    // One of the two clocks is right.
    return new Reading(
        Math.min(confirmedTimeMs, sample.startMs()),
        state.getIsDisputed() ? sample.endMs() : Math.max(timeMs, sample.endMs()),
        false,
        false);
  }

  /**
   * Compares cluster time with the previous sample, and returns the time since which it was wrong
   * if it has stepped.
   *
   * @param completeTimeMs a time that precedes the previous sample
   */
  OptionalLong detectStep(Sample sample, long completeTimeMs) {
    ReadArchiveLogResponse response = sample.response();
    if (!response.hasUptimeMs() || response.getMaxTimeLagMs() >= ClusterClock.UNBOUNDED_LAG_MS) {
      return OptionalLong.empty();
    }
    long offsetMs = response.getTimeMs() - response.getUptimeMs();
    long errorMs = sample.getErrorMs(response.getTimeMs());
    boolean wasAgreed = isTolerated(state.getWallErrorMs());
    long sizeMs = state.hasUptimeOffsetMs() ? offsetMs - state.getUptimeOffsetMs() : 0;
    OptionalLong startMs = OptionalLong.empty();
    if (!isTolerated(sizeMs)) {
      // A downtime moves only the offset, and a jump of the archiver's clock only the error.
      boolean isCertain = Long.signum(sizeMs) * (errorMs - state.getWallErrorMs()) > TOLERANCE_MS;
      startMs =
          matchStep(
              ClockState.Step.newBuilder()
                  .setStartMs(completeTimeMs)
                  .setSizeMs(sizeMs)
                  .setIsCertain(isCertain)
                  .build());
      if (isCertain) {
        long wrongSinceMs =
            !wasAgreed && isTolerated(errorMs) ? state.getDisagreementStartMs() : completeTimeMs;
        startMs = OptionalLong.of(Math.min(wrongSinceMs, startMs.orElse(completeTimeMs)));
        state.setIsDisputed(wasAgreed || state.getIsDisputed());
      }
    }
    if (isTolerated(errorMs)) {
      state.clearIsDisputed().clearDisagreementStartMs();
    } else if (wasAgreed) {
      state.setDisagreementStartMs(completeTimeMs);
    }
    state.setUptimeOffsetMs(offsetMs).setWallErrorMs(errorMs);
    return startMs;
  }

  /**
   * Returns the start of the last steps if {@code step} undoes them, and otherwise remembers it.
   */
  private OptionalLong matchStep(ClockState.Step step) {
    List<ClockState.Step> steps = new ArrayList<>(state.getStepsList());
    long sumMs = step.getSizeMs();
    // Uptime itself steps by some seconds after a restart of all nodes.
    boolean isCertain = step.getIsCertain() || Math.abs(sumMs) > ClusterClock.STEP_DELAY_MS;
    for (int index = steps.size() - 1; index >= 0; index--) {
      sumMs += steps.get(index).getSizeMs();
      isCertain |= steps.get(index).getIsCertain();
      if (isTolerated(sumMs)) {
        state.clearSteps().addAllSteps(steps.subList(0, index));
        return isCertain ? OptionalLong.of(steps.get(index).getStartMs()) : OptionalLong.empty();
      }
    }
    if (steps.size() == MAX_STEP_COUNT) {
      state.removeSteps(0);
    }
    state.addSteps(step);
    return OptionalLong.empty();
  }

  private static boolean isTolerated(long differenceMs) {
    return Math.abs(differenceMs) <= TOLERANCE_MS;
  }
}
