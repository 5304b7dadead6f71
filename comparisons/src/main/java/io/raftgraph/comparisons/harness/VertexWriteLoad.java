package io.raftgraph.comparisons.harness;

import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.OpenLoopDriver;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Open-loop writes of single vertices, whose accounts follow the traffic of the payments workload.
 */
public final class VertexWriteLoad {
  private final Workload workload;
  private final Schedule schedule;
  private final int firstValue;
  private final OpenLoopDriver driver;
  private final LatencySeries latencies;
  private final LongAdder savedCount = new LongAdder();

  /** Operation n writes {@code firstValue + n}, so that every write changes its vertex. */
  public VertexWriteLoad(Workload workload, Schedule schedule, int firstValue) {
    this.workload = workload;
    this.schedule = schedule;
    this.firstValue = firstValue;
    driver = new OpenLoopDriver(schedule, Partition.WHOLE);
    latencies = new LatencySeries(schedule, PaymentLoad.WRITE_LIMIT);
  }

  public void start(VertexStore store) {
    List<? extends VertexStore.Writer> writers = store.getWriters();
    schedule.startClock(Duration.ZERO);
    driver.start(
        writers.stream().map(VertexStore.Writer::getExecutor).toList(),
        (lane, operation, intendedNs) ->
            writers
                .get(lane)
                .writeVertex(
                    workload.getRiskCheck(firstValue + operation).account(),
                    firstValue + operation,
                    succeeded -> {
                      latencies.recordLatency(intendedNs, schedule.getElapsedNs(), succeeded);
                      savedCount.add(succeeded ? 1 : 0);
                      driver.markCompleted();
                    }));
  }

  /** Waits until every write has been answered. */
  public LatencySeries awaitLatencies() throws InterruptedException {
    driver.awaitCompletion();
    return latencies;
  }

  /** Returns whether write p99 met its limit. Stops the load as soon as it cannot. */
  public boolean awaitTrialResult() throws InterruptedException {
    long allowedMissCount = schedule.getRate() * schedule.getDuration().toSeconds() / 100;
    driver.awaitCompletion(() -> latencies.getMissCount() > allowedMissCount);
    return latencies.getMissCount() <= allowedMissCount;
  }

  public long getSavedCount() {
    return savedCount.sum();
  }
}
