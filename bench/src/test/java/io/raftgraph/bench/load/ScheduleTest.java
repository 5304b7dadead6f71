package io.raftgraph.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  @Test
  void burstMultipliesTheRateOfItsSecondsOnly() {
    Schedule schedule =
        new Schedule(
            100,
            Duration.ofSeconds(2),
            Duration.ofSeconds(5),
            new Schedule.Burst(Duration.ofSeconds(1), Duration.ofSeconds(2), 3));

    int[] countsBySecond = new int[5];
    IntStream.range(0, schedule.getOperationCount())
        .map(operation -> schedule.getSecond(schedule.getIntendedNs(operation)))
        .filter(second -> second >= 0)
        .forEach(second -> countsBySecond[second]++);

    assertThat(countsBySecond).containsExactly(100, 300, 300, 100, 100);
    assertThat(schedule.getMeasuredCount()).isEqualTo(900);
  }
}
