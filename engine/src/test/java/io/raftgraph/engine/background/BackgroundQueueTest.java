package io.raftgraph.engine.background;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecordingPlatform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final RecordingPlatform platform = new RecordingPlatform();
  private final List<EngineLoop> loops = platform.createLoops(3, 2);
  private final EngineLoop loop = loops.getFirst();
  private double share = 1;
  private final BackgroundScheduler scheduler = new BackgroundScheduler(platform, _ -> share);
  private final BackgroundQueue queue = scheduler.createQueue(Priority.CATCH_UP, 1000);
  private final List<String> startedTasks = new ArrayList<>();

  @Test
  void shareSlowsOnlyYieldingQueuesAndGrowthOutlastsIt() {
    share = 0.125;
    assertThat(queue.getRate()).isEqualTo(125);
    assertThat(scheduler.createQueue(Priority.CHECKPOINT, 1000).getRate()).isEqualTo(1000);

    queue.setRateGrowth(Duration.ofMillis(10), 4000);
    queue.submitTask(loop, 1_000_000, createTask("first"));
    queue.submitTask(loop, 0, createTask("second"));
    runCycles(400);

    assertThat(queue.getRate()).isEqualTo(4000);
  }

  @Test
  void taskStartsWhenTheEarlierBytesAreCovered() {
    queue.submitTask(loop, 500, createTask("first"));
    queue.submitTask(loops.getLast(), 500, createTask("second"));
    runCycles(498);
    assertThat(startedTasks).containsExactly("first");
    runCycles(4);
    assertThat(startedTasks).containsExactly("first", "second");
  }

  @Test
  void correctedTaskDelaysTheNextOnlyByItsActualBytes() {
    queue.submitTask(loop, 10_000, createTask("first"));
    queue.submitTask(loop, 100, createTask("second"));
    queue.submitTask(loop, 0, createTask("third"));
    runCycles(2);
    queue.correctTaskBytes(loops.getLast(), 10_000, 10);
    runCycles(6);
    assertThat(startedTasks).containsExactly("first");
    runCycles(5);
    assertThat(startedTasks).containsExactly("first", "second");
    runCycles(94);
    assertThat(startedTasks).containsExactly("first", "second");
    runCycles(8);
    assertThat(startedTasks).containsExactly("first", "second", "third");
  }

  @Test
  void lateRefundStartsTheTasksThatItsChargeHasDelayed() {
    queue.submitTask(loop, 10_000, createTask("overestimated"));
    for (int count = 0; count < 10; count++) {
      queue.submitTask(loop, 100, createTask("delayed"));
    }
    runCycles(460);
    queue.correctTaskBytes(loop, 10_000, 10);
    runCycles(2);

    assertThat(startedTasks).filteredOn("delayed"::equals).hasSize(5);
  }

  @Test
  void urgentTaskStartsFirstAndCancelledTaskCostsNothing() {
    Runnable cancelledTask = createTask("cancelled");
    Runnable normalTask = createTask("normal");
    queue.submitTask(loop, 10_000, cancelledTask);
    queue.submitTask(loop, 10, normalTask);
    queue.submitUrgentTask(loop, 10, createTask("urgent"));
    assertThat(queue.cancelTask(cancelledTask)).isTrue();
    runCycles(20);
    assertThat(startedTasks).containsExactly("urgent", "normal");
    assertThat(queue.cancelTask(normalTask)).isFalse();
  }

  @Test
  void serialQueueWaitsForItsRunningTask() {
    BackgroundQueue serialQueue = scheduler.createSerialQueue(Priority.CHECKPOINT, 1000);
    serialQueue.submitTask(loop, 0, createTask("first"));
    runCycles(1);
    serialQueue.submitTask(loops.getLast(), 0, createTask("second"));
    runCycles(100);
    assertThat(startedTasks).containsExactly("first");
    serialQueue.finishTask(loop);
    runCycles(1);
    assertThat(startedTasks).containsExactly("first", "second");
  }

  @Test
  void longTaskDefersTheNextToAnotherCycle() {
    queue.submitTask(loop, 0, () -> platform.nowNs += MILLISECOND_NS);
    queue.submitTask(loop, 0, createTask("next"));
    runCycles(1);
    assertThat(startedTasks).isEmpty();
    runCycles(1);
    assertThat(startedTasks).containsExactly("next");
  }

  @Test
  void rateHalvesForEachBusyHigherPriority() {
    BackgroundQueue checkpoints = scheduler.createQueue(Priority.CHECKPOINT, 1000);
    BackgroundQueue scrub = scheduler.createQueue(Priority.MAINTENANCE, 1000);
    List<BackgroundQueue> queues = List.of(queue, checkpoints, scrub);
    for (BackgroundQueue target : queues) {
      target.submitTask(loop, 200, createTask("first"));
      target.submitTask(loop, 0, createTask("second"));
    }
    runCycles(100);
    assertThat(queues).map(BackgroundQueue::getRate).containsExactly(1000L, 500L, 250L);
    runCycles(1000);
    assertThat(queues).map(BackgroundQueue::getRate).containsOnly(1000L);
  }

  @Test
  void rateGrowsDuringABacklogAndThenResets() {
    queue.setRateGrowth(Duration.ofSeconds(1), 3000);
    queue.submitTask(loop, 8000, createTask("first"));
    queue.submitTask(loop, 0, createTask("second"));
    runCycles(1001);
    assertThat(queue.getRate()).isEqualTo(2000);
    runCycles(2000);
    assertThat(queue.getRate()).isEqualTo(3000);
    runCycles(2000);
    queue.submitTask(loop, 0, createTask("third"));
    assertThat(queue.getRate()).isEqualTo(1000);
  }

  @Test
  void refundAfterRateChangeCancelsItsCharge() {
    queue.chargeBytes(100_000);
    queue.setRate(2000);
    assertThat(queue.chargeBytes(-100_000)).isZero();
  }

  @Test
  void throttledThreadKeepsTheRate() {
    for (int count = 0; count < 100; count++) {
      queue.throttleThread(1);
    }
    assertThat(platform.nowNs).isBetween(98 * MILLISECOND_NS, 101 * MILLISECOND_NS);
  }

  @Test
  void slowDiskTransferPausesOnlyABusyNode() {
    assertThat(measurePauseMs(20)).isZero();
    platform.isBusy = true;
    assertThat(measurePauseMs(20)).isEqualTo(180);
    platform.nowNs += 50 * MILLISECOND_NS;
    assertThat(measurePauseMs(5)).isZero();
    assertThat(measurePauseMs(5000)).isEqualTo(1000);
  }

  @Test
  void pauseAfterADiskTransferShrinksWithTheAgeOfItsTask() {
    platform.isBusy = true;
    queue.setRateGrowth(Duration.ofSeconds(1), Long.MAX_VALUE);
    platform.nowNs = 5000 * MILLISECOND_NS;
    queue.submitTask(loop, 0, createTask("first"));
    loop.runCycle();
    assertThat(measurePauseMs(20)).isGreaterThan(170);
    while (platform.nowNs < 14_000 * MILLISECOND_NS) {
      measurePauseMs(20);
    }
    assertThat(measurePauseMs(20)).isZero();
  }

  private long measurePauseMs(long transferMs) {
    long startNs = platform.nowNs;
    assertThat(queue.runDiskTransfer(() -> platform.nowNs += transferMs * MILLISECOND_NS))
        .isEqualTo(platform.isBusy);
    return (platform.nowNs - startNs) / MILLISECOND_NS - transferMs;
  }

  private Runnable createTask(String name) {
    return () -> startedTasks.add(name);
  }

  /** Each cycle is followed by one millisecond. */
  private void runCycles(int cycleCount) {
    for (int count = 0; count < cycleCount; count++) {
      loops.forEach(EngineLoop::runCycle);
      platform.nowNs += MILLISECOND_NS;
    }
  }
}
