package io.raftgraph.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerActivityTest {
  private final CompilerActivity activity = new CompilerActivity();
  private long nowMs;
  private long compilationTimeMs;

  @Test
  void followsTheCompilersBacklogAcrossOneLongCompilation() {
    assertThat(addSamples(20, 250)).isTrue();
    assertThat(addSamples(4, 0)).isTrue();
    assertThat(addSamples(8, 20)).isFalse();
    assertThat(addSamples(2, 250)).isTrue();
  }

  private boolean addSamples(int sampleCount, long compilationMsPerSample) {
    boolean isCompiling = false;
    for (int count = 0; count < sampleCount; count++) {
      nowMs += 250;
      compilationTimeMs += compilationMsPerSample;
      isCompiling = activity.isCompiling(MILLISECONDS.toNanos(nowMs), compilationTimeMs);
    }
    return isCompiling;
  }
}
