package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlownessDetectorTest {
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

  private final SlownessDetector detector = new SlownessDetector();
  private long nowNs;

  @ParameterizedTest
  @CsvSource({"false, 4, 16", "true, 1, 1"})
  void onlyAWarmNodeRecoversLaterAfterEachRelapse(
      boolean isCold, int secondDelaySeconds, int thirdDelaySeconds) {
    assertThat(measureRecoverySeconds(isCold)).isOne();
    assertThat(measureRecoverySeconds(isCold)).isEqualTo(secondDelaySeconds);
    assertThat(measureRecoverySeconds(isCold)).isEqualTo(thirdDelaySeconds);
  }

  private long measureRecoverySeconds(boolean isCold) {
    assertThat(detector.addReport(nowNs, 2, 0, isCold)).isTrue();
    long startNs = nowNs;
    while (detector.addReport(nowNs, 1, 0, isCold)) {
      nowNs += SECOND_NS;
    }
    return (nowNs - startNs) / SECOND_NS;
  }
}
