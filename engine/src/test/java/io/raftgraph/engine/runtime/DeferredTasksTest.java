package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeferredTasksTest {
  private final RecordingPlatform platform = new RecordingPlatform();
  private final EngineLoop loop = platform.createLoops(3, 1).getFirst();
  private final List<String> finishedTasks = new ArrayList<>();

  @Test
  void taskRunsInSpareTimeOrAtItsDeadline() {
    DeferredTasks tasks = loop.getDeferredTasks();
    tasks.addTask(() -> finishedTasks.add("first"));
    tasks.addTask(() -> finishedTasks.add("second"));

    assertThat(loop.runCycle()).isLessThanOrEqualTo(DeferredTasks.MAX_DELAY_NS);
    assertThat(finishedTasks).isEmpty();

    assertThat(tasks.runNextTask()).isTrue();
    assertThat(finishedTasks).containsExactly("first");

    platform.nowNs += DeferredTasks.MAX_DELAY_NS;
    loop.runCycle();
    assertThat(finishedTasks).containsExactly("first", "second");
    assertThat(tasks.runNextTask()).isFalse();
  }
}
