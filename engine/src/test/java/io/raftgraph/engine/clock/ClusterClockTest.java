package io.raftgraph.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private long wallTimeMs;
  private long monotonicTimeNs;
  private final ClusterClock clock = new ClusterClock(() -> wallTimeMs, () -> monotonicTimeNs);

  @Test
  void localClockThatIsAheadIsBoundedByOnePeer() {
    wallTimeMs = 9_000_000;
    assertThat(clock.isConfirmed()).isFalse();

    clock.addSample(2, 5_000);
    monotonicTimeNs += 300_000_000;

    assertThat(clock.isConfirmed()).isTrue();
    assertThat(clock.getTimeMs()).isEqualTo(5_300);
  }

  @Test
  void localClockThatIsBehindFollowsTheMajority() {
    clock.addSample(2, 5_000);
    clock.addSample(3, 5_010);

    assertThat(clock.getTimeMs()).isEqualTo(5_000);
  }

  @Test
  void onePeerWithAWrongClockHasNoEffect() {
    wallTimeMs = 5_000;
    clock.addSample(2, 5_000);

    for (long wrongTimeMs : new long[] {0, 9_000_000}) {
      clock.addSample(3, wrongTimeMs);
      assertThat(clock.getTimeMs()).isEqualTo(5_000);
    }
  }
}
