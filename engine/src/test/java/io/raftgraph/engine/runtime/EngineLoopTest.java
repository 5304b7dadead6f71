package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class EngineLoopTest {
  private static final long TASK_TIME_NS = 100_000;

  private final RecordingPlatform platform = new RecordingPlatform();
  private final EngineLoop loop = platform.createLoops(3, 1).getFirst();
  private int pendingTaskCount;

  @Test
  void burstOfTasksSpansSeveralCycles() {
    submitTasks(15);

    assertThat(loop.runCycle()).isZero();
    assertThat(pendingTaskCount).isEqualTo(10);
  }

  @Test
  void backlogOfTasksStaysBoundedWhenEveryCycleAddsABurst() {
    for (int cycle = 0; cycle < 100; cycle++) {
      submitTasks(15);
      loop.runCycle();

      assertThat(pendingTaskCount).isLessThan(45);
    }
  }

  @Test
  void inputBetweenCyclesLeavesTimersAndCycleEndTasks() {
    List<String> events = new ArrayList<>();
    loop.schedule(1, () -> events.add("timer"));
    loop.runAtCycleEnd(() -> events.add("cycle end"));
    loop.execute(() -> loop.runAfterInput(() -> events.add("after input")));
    platform.nowNs += TASK_TIME_NS;

    loop.handleInput();
    assertThat(events).containsExactly("after input");

    loop.runCycle();
    assertThat(events).containsExactly("after input", "timer", "cycle end");
  }

  @Test
  void busyLoopRunsEachSlowTimerOncePerPeriodAtItsOwnTime() {
    long periodNs = TimeUnit.SECONDS.toNanos(1);
    long startNs = platform.nowNs - platform.nowNs % periodNs + periodNs;
    List<Long> runTimesNs = new ArrayList<>();
    platform.isBusy = true;
    for (int timer = 0; timer < 10; timer++) {
      loop.scheduleRepeating(periodNs, () -> runTimesNs.add(platform.nowNs));
    }

    for (; platform.nowNs < startNs + 3 * periodNs - TASK_TIME_NS; platform.nowNs += TASK_TIME_NS) {
      loop.markActive();
      loop.runCycle();
    }

    assertThat(runTimesNs).hasSize(30).doesNotHaveDuplicates();
  }

  private void submitTasks(int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      pendingTaskCount++;
      loop.execute(
          () -> {
            platform.nowNs += TASK_TIME_NS;
            pendingTaskCount--;
          });
    }
  }
}
