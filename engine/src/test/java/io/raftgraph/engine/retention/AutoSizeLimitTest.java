package io.raftgraph.engine.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AutoSizeLimitTest {
  private final AutoSizeLimit limit = new AutoSizeLimit();

  @Test
  void logYieldsToSnapshotsUntilTheyNearlyFillTheDisk() {
    long diskBytes = 24_000;
    long logBytes = 0;
    for (long snapshotBytes = 0; snapshotBytes < 23_000; snapshotBytes += 40) {
      logBytes += 100;
      long spareBytes = diskBytes - snapshotBytes - logBytes;
      assertThat(spareBytes).isPositive();
      logBytes = Math.min(logBytes, limit.updateLimit(0, logBytes, spareBytes, 100));
    }
  }

  @Test
  void logThatIsOpenedJustAboveItsLimitDoesNotFillTheDisk() {
    long diskBytes = 30_000;
    long logBytes = 11_000;
    for (int sampleCount = 0; sampleCount < 1000; sampleCount++) {
      logBytes += 100;
      assertThat(logBytes).isLessThan(diskBytes * 3 / 4);
      logBytes = Math.min(logBytes, limit.updateLimit(0, logBytes, diskBytes - logBytes, 100));
    }
    assertThat(logBytes).isEqualTo(diskBytes / 3);
  }

  @Test
  void oneSampleOfAFullDiskDoesNotShrinkALogThatHasReturnedToItsTarget() {
    long diskBytes = 30_000;
    long expiredBytes = 500;
    long retainedBytes = 10_000;
    long nowNs = 0;
    for (; nowNs < 2 * AutoSizeLimit.SHORTAGE_DELAY_NS; nowNs += 1_000_000_000) {
      retainedBytes += 100;
      long logBytes = retainedBytes + expiredBytes;
      retainedBytes =
          Math.min(retainedBytes, limit.updateLimit(nowNs, logBytes, diskBytes - logBytes, 100));
    }
    assertThat(retainedBytes).isEqualTo(10_000);

    assertThat(limit.updateLimit(nowNs, retainedBytes + expiredBytes, 0, 0)).isEqualTo(10_000);
  }

  @Test
  void diskFilledByAnotherProgramExpiresNothing() {
    limit.updateLimit(0, 5000, 100_000, 100);

    assertThat(limit.updateLimit(AutoSizeLimit.SHORTAGE_DELAY_NS, 5000, 0, 0)).isEqualTo(5000);
    assertThat(limit.updateLimit(AutoSizeLimit.SHORTAGE_DELAY_NS, 5010, 0, 0)).isEqualTo(5010);
  }

  @Test
  void onlyALastingShortageLowersTheLimitToTheSizeOfTheLog() {
    limit.updateLimit(0, 5000, 100_000, 100);

    assertThat(limit.updateLimit(1, 5100, 10, 100)).isEqualTo(34_800);
    assertThat(limit.updateLimit(AutoSizeLimit.SHORTAGE_DELAY_NS, 5200, 10, 100)).isEqualTo(5000);
  }

  @Test
  void oversizedLogShrinksInProportionToNewChanges() {
    long nowNs = 3 * AutoSizeLimit.SHORTAGE_DELAY_NS;
    assertThat(limit.updateLimit(nowNs, 5000, 1000, 100))
        .as("the first sample does not show a lasting shortage")
        .isEqualTo(Long.MAX_VALUE);
    nowNs += AutoSizeLimit.SHORTAGE_DELAY_NS;
    assertThat(limit.updateLimit(nowNs, 5000, 1000, 100)).isEqualTo(4800);
    assertThat(limit.updateLimit(nowNs, 5100, 900, 100)).isEqualTo(4600);
    assertThat(limit.updateLimit(nowNs, 5100, 900, 3000)).isEqualTo(2000);
  }
}
