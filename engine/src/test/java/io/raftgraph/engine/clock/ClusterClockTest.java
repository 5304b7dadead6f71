package io.raftgraph.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long START_MS = 1_700_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private long elapsedMs;
  private long wallErrorMs;
  private int nodeCount = 3;

  @Test
  void restartedNodeInheritsBothTimesWhateverTheWallClocksShow() {
    wallErrorMs = HOUR_MS;
    ClusterClock clock = createClock(0, false);
    assertThat(clock.getSynchronizedTimeMs()).isZero();
    clock.addSample(
        2, new ClockSample(0, 0, START_MS + HOUR_MS, true, START_MS, START_MS, START_MS));
    assertThat(clock.getSynchronizedTimeMs()).isEqualTo(START_MS);
    assertThat(clock.getExpiryTimeMs()).isEqualTo(START_MS);
    assertThat(clock.getWallClockErrorMs()).isEqualTo(HOUR_MS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, HOUR_MS})
  void majorityOverridesOneWrongClockInANewCluster(long errorMs) {
    for (int wrongNode = 1; wrongNode <= 3; wrongNode++) {
      wallErrorMs = wrongNode == 1 ? errorMs : 0;
      ClusterClock clock = createClock(0, true);
      clock.addSample(2, createStartingPeerSample(wrongNode == 2 ? errorMs : 0));
      assertThat(clock.getTimeMs()).isLessThanOrEqualTo(START_MS);
      clock.addSample(3, createStartingPeerSample(wrongNode == 3 ? errorMs : 0));
      assertThat(clock.getTimeMs()).isEqualTo(START_MS);
      assertThat(clock.getExpiryTimeMs()).isEqualTo(START_MS);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, HOUR_MS})
  void storedTimeDecidesBetweenTwoClocks(long errorMs) {
    ClusterClock clock = createClock(START_MS - 60_000, false);
    clock.addSample(2, createStartingPeerSample(errorMs));
    assertThat(clock.getTimeMs()).isEqualTo(START_MS);
    assertThat(clock.getExpiryTimeMs()).isEqualTo(START_MS - 60_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, HOUR_MS})
  void briefErrorOfAllClocksJustAfterAFullRestartIsIgnored(long errorMs) {
    ClusterClock clock = createClock(START_MS - 60_000, false);
    for (; elapsedMs <= 15_000; elapsedMs += 1000) {
      wallErrorMs = elapsedMs >= 2000 && elapsedMs < 9000 ? errorMs : 0;
      clock.addSample(2, createStartingPeerSample(elapsedMs + wallErrorMs));
      clock.addSample(3, createStartingPeerSample(elapsedMs + wallErrorMs));
      assertThat(clock.getTimeMs()).isEqualTo(START_MS + elapsedMs);
    }
  }

  @Test
  void clockBetweenOneAheadAndOneBehindIsChosen() {
    nodeCount = 7;
    ClusterClock clock = createClock(START_MS - 60_000, false);
    clock.addSample(2, createStartingPeerSample(0));
    clock.addSample(3, createStartingPeerSample(HOUR_MS));
    clock.addSample(4, createStartingPeerSample(-HOUR_MS));
    assertThat(clock.getTimeMs()).isEqualTo(START_MS);
  }

  @Test
  void nodeWhoseClocksWereSuspendedFollowsItsPeerAtOnce() {
    ClusterClock clock = createClock(0, true);
    clock.addSample(2, createStartingPeerSample(0));
    long laterMs = START_MS + HOUR_MS;
    clock.addSample(2, new ClockSample(0, 0, laterMs, true, laterMs, laterMs, laterMs));
    assertThat(clock.getTimeMs()).isEqualTo(laterMs);
  }

  @Test
  void smallErrorIsSlewed() {
    nodeCount = 1;
    ClusterClock clock = createClock(0, true);
    clock.updateOffsets();
    wallErrorMs = 500;
    runAlone(clock, 10_000);
    assertThat(clock.getWallClockErrorMs()).isEqualTo(400);
    runAlone(clock, 50_000);
    assertThat(clock.getWallClockErrorMs()).isZero();
  }

  @Test
  void lastingErrorMovesClusterTimeAndThenExpiryTime() {
    nodeCount = 1;
    ClusterClock clock = createClock(0, true);
    clock.updateOffsets();
    wallErrorMs = HOUR_MS;
    runAlone(clock, ClusterClock.STEP_DELAY_MS - 1000);
    assertThat(clock.getTimeMs()).isEqualTo(START_MS + elapsedMs);
    runAlone(clock, ClusterClock.EXPIRY_DELAY_MS);
    assertThat(clock.getWallClockErrorMs()).isZero();
    assertThat(clock.getExpiryTimeMs()).isEqualTo(START_MS + elapsedMs);
    runAlone(clock, 1000);
    assertThat(clock.getExpiryTimeMs()).isEqualTo(clock.getTimeMs());
  }

  @Test
  void deletionTimeMakesUpADowntimeAtATenthOfTheElapsedTime() {
    nodeCount = 1;
    ClusterClock clock = createClock(START_MS - 2 * HOUR_MS, false);
    clock.updateOffsets();
    runAlone(clock, ClusterClock.EXPIRY_DELAY_MS - 1000);
    assertThat(clock.getTimeMs() - clock.getDeletionTimeMs()).isEqualTo(2 * HOUR_MS);
    assertThat(ClockProblems.findDeletionLag(1, clock)).hasSize(1);

    runAlone(clock, 10 * HOUR_MS);
    assertThat(clock.getTimeMs() - clock.getDeletionTimeMs()).isEqualTo(HOUR_MS);
    runAlone(clock, 11 * HOUR_MS);
    assertThat(clock.getDeletionTimeMs()).isEqualTo(clock.getTimeMs());
    assertThat(ClockProblems.findDeletionLag(1, clock)).isEmpty();
  }

  @Test
  void deletionTimeFollowsTheCorrectionOfClocksThatWereBehind() {
    nodeCount = 1;
    ClusterClock clock = createClock(0, true);
    clock.updateOffsets();
    wallErrorMs = -48 * HOUR_MS;
    runAlone(clock, 120_000);
    assertThat(clock.mayBeBehind()).isTrue();

    wallErrorMs = 0;
    runAlone(clock, 15 * 60_000);
    assertThat(clock.mayBeBehind()).isFalse();
    assertThat(clock.getDeletionTimeMs()).isEqualTo(START_MS + elapsedMs);
  }

  @Test
  void nodeWithoutAStoredLimitFollowsExpiryTime() {
    nodeCount = 1;
    ClusterClock clock = createClock(0, false);
    clock.updateOffsets();
    runAlone(clock, ClusterClock.EXPIRY_DELAY_MS);

    assertThat(clock.getDeletionLimitMs()).isEqualTo(START_MS + elapsedMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, HOUR_MS})
  void uptimeIgnoresAStep(long errorMs) {
    nodeCount = 1;
    ClusterClock clock = createClock(0, true);
    clock.updateOffsets();
    wallErrorMs = errorMs;
    runAlone(clock, 2 * ClusterClock.STEP_DELAY_MS);

    assertThat(clock.getTimeMs()).isEqualTo(START_MS + elapsedMs + errorMs);
    assertThat(clock.getUptime().getTimeMs()).isEqualTo(elapsedMs);
  }

  @Test
  void retryTimeRunsSlowerAfterABackwardStepUntilClusterTimeHasCaughtUp() {
    nodeCount = 1;
    ClusterClock clock = createClock(0, true);
    clock.updateOffsets();
    wallErrorMs = -60_000;
    runAlone(clock, ClusterClock.STEP_DELAY_MS + 100_000);
    assertThat(clock.getRetryTimeMs()).isEqualTo(START_MS + elapsedMs - 10_000);

    runAlone(clock, 600_000);
    assertThat(clock.getRetryTimeMs()).isEqualTo(START_MS + elapsedMs - 60_000);
  }

  private ClusterClock createClock(long storedExpiryTimeMs, boolean isNewCluster) {
    return new ClusterClock(
        () -> START_MS + elapsedMs + wallErrorMs,
        () -> elapsedMs * 1_000_000,
        () -> nodeCount,
        new ClockFile.Times(storedExpiryTimeMs, storedExpiryTimeMs, 0, 0),
        isNewCluster);
  }

  private ClockSample createStartingPeerSample(long errorMs) {
    return new ClockSample(
        elapsedMs,
        0,
        START_MS + errorMs,
        false,
        START_MS + errorMs,
        0,
        ClusterClock.UNKNOWN_OFFSET);
  }

  private void runAlone(ClusterClock clock, long durationMs) {
    for (long endMs = elapsedMs + durationMs; elapsedMs < endMs; ) {
      elapsedMs += 1000;
      clock.updateOffsets();
    }
  }
}
