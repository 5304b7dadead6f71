package io.raftgraph.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadStatTest {
  @Test
  void normalThreadsOfAProcessWithANegativeNiceValueHaveNoLowPriority() {
    assertThat(new ThreadStat("VM Thread", 'R', 1, 0, ThreadStat.SCHED_OTHER).hasLowPriority(-12))
        .isFalse();
    assertThat(new ThreadStat("bulk-0", 'R', 1, 8, ThreadStat.SCHED_OTHER).hasLowPriority(-12))
        .isTrue();
    assertThat(new ThreadStat("bulk-0", 'R', 1, 8, ThreadStat.SCHED_OTHER).hasLowPriority(8))
        .isFalse();
  }

  @Test
  void parsesALineWhoseThreadNameHasSpacesAndParentheses() {
    String line =
        "71 (C2 (x) y) R 1 2 3 0 -1 64 9 0 0 0 120 7 0 0 30 10 41 0 5 6 7 8 9 10 11 0 0 0 0 0 0 0 0 0 -1 3 0 5 0 0 0";

    assertThat(ThreadStat.parse(line))
        .isEqualTo(new ThreadStat("C2 (x) y", 'R', 127, 10, ThreadStat.SCHED_IDLE));
  }

  @Test
  void threadStarvesOnlyIfItStaysRunnableWithoutCpuTime() {
    ThreadStat runnable = new ThreadStat("bulk-0", 'R', 100, 10, ThreadStat.SCHED_IDLE);
    ThreadStat sleeping = new ThreadStat("bulk-0", 'S', 100, 10, ThreadStat.SCHED_IDLE);

    assertThat(runnable.isStarvingSince(runnable)).isTrue();
    assertThat(runnable.isStarvingSince(sleeping)).isFalse();
    assertThat(sleeping.isStarvingSince(runnable)).isFalse();
    assertThat(
            new ThreadStat("bulk-0", 'R', 103, 10, ThreadStat.SCHED_IDLE).isStarvingSince(runnable))
        .isFalse();
    assertThat(
            new ThreadStat("bulk-0", 'R', 103, 10, ThreadStat.SCHED_OTHER)
                .isStarvingSince(runnable))
        .isTrue();
  }
}
