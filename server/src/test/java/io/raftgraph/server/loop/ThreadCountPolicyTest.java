package io.raftgraph.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadCountPolicyTest {
  private static final int LOOP_COUNT = 6;
  private static final int SAMPLE_COUNT = 400;

  private final ThreadCountPolicy policy = new ThreadCountPolicy(LOOP_COUNT);
  private int threadCount = LOOP_COUNT;

  @ParameterizedTest
  @CsvSource({"0.3, 1", "1.0, 2", "1.7, 3", "2.6, 6"})
  void busyNodeSettlesOnTheFewestThreadsThatKeepUp(double demandCores, int expectedCount) {
    addSamples(SAMPLE_COUNT, true, demandCores);

    assertThat(addSamples(SAMPLE_COUNT, true, demandCores)).containsExactly(expectedCount);
  }

  @Test
  void suddenLoadGetsAllThreadsWithinHalfASecond() {
    addSamples(SAMPLE_COUNT, true, 0.3);
    addSamples(20, true, 5);

    assertThat(threadCount).isEqualTo(LOOP_COUNT);
  }

  @Test
  void nodeThatIsNoLongerBusyStopsPolling() {
    addSamples(SAMPLE_COUNT, true, 0.3);
    addSamples(20, false, 0.01);

    assertThat(addSamples(SAMPLE_COUNT, false, 0)).containsExactly(LOOP_COUNT);
  }

  /** Returns the thread counts that the policy chose. */
  private Set<Integer> addSamples(int sampleCount, boolean isBusy, double demandCores) {
    Set<Integer> counts = new HashSet<>();
    for (int sample = 0; sample < sampleCount; sample++) {
      double[] workShares = new double[LOOP_COUNT];
      Arrays.fill(workShares, 0, threadCount, Math.min(1, demandCores / threadCount));
      threadCount = policy.addSample(LoadMonitor.SAMPLE_INTERVAL_NS, isBusy, workShares);
      counts.add(threadCount);
    }
    return counts;
  }
}
