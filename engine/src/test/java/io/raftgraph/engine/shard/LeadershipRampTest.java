package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadershipRampTest {
  private static final long STEP_NS = TimeUnit.SECONDS.toNanos(1);

  private final LeadershipRamp ramp = new LeadershipRamp(1, 2);

  @Test
  void loadedLoopAsksForFewShardsUntilTheRampEnds() {
    assertThat(IntStream.rangeClosed(1, 47).filter(_ -> ramp.tryAcquire(STEP_NS, true)))
        .containsExactly(25, 35, 45, 46, 47);
  }

  @Test
  void timeWithoutLoadNeitherDelaysARequestNorShortensTheRamp() {
    assertThat(IntStream.range(0, 100)).allMatch(_ -> ramp.tryAcquire(STEP_NS, false));
    assertThat(ramp.tryAcquire(STEP_NS, true)).isFalse();
  }
}
