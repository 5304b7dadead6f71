package io.raftgraph.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** Starts each operation when it is due, whether or not earlier ones have been answered. */
public final class OpenLoopDriver {
  /** Starts operations, and calls {@link #markCompleted} once for each. */
  public interface Sender {
    /** Runs on the executor {@code lane}. {@code position} counts within the driver's partition. */
    void sendOperation(int lane, int position, long intendedNs);
  }

  /** An operation is sent up to this much after its intended time, which counts as latency. */
  private static final long TICK_INTERVAL_NS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("raftgraph.bench.send_interval_ms", 1));

  /** Lets a lane that is behind schedule also read responses. */
  private static final int MAX_OPERATIONS_PER_TICK = 256;

  private final Schedule schedule;
  private final Partition partition;
  private final LongAdder sentCount = new LongAdder();
  private final LongAdder completedCount = new LongAdder();
  private final List<CompletableFuture<Boolean>> laneResults = new ArrayList<>();
  private volatile boolean stopped;

  public OpenLoopDriver(Schedule schedule, Partition partition) {
    this.schedule = schedule;
    this.partition = partition;
  }

  /** Divides the operations among {@code executors}, each of which must be single-threaded. */
  public void start(List<? extends ScheduledExecutorService> executors, Sender sender) {
    for (int i = 0; i < executors.size(); i++) {
      Lane lane = new Lane(new Partition(i, executors.size()), executors.get(i), sender);
      laneResults.add(lane.result);
      executors.get(i).execute(lane);
    }
  }

  public void markCompleted() {
    completedCount.increment();
  }

  /** Sends no further operations. */
  public void stop() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Waits until the schedule has ended or was stopped, and every sent operation has completed. */
  public void awaitCompletion() throws InterruptedException {
    laneResults.forEach(CompletableFuture::join);
    while (completedCount.sum() < sentCount.sum()) {
      Thread.sleep(5);
    }
  }

  /** Like {@link #awaitCompletion()}, but stops sending once {@code stopCondition} holds. */
  public void awaitCompletion(BooleanSupplier stopCondition) throws InterruptedException {
    while (!laneResults.stream().allMatch(CompletableFuture::isDone)
        && !stopCondition.getAsBoolean()) {
      Thread.sleep(50);
    }
    stop();
    awaitCompletion();
  }

  private final class Lane implements Runnable {
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final Partition positions;
    private final ScheduledExecutorService executor;
    private final Sender sender;
    private final int endPosition = partition.getSize(schedule.getOperationCount());
    private int position;

    Lane(Partition positions, ScheduledExecutorService executor, Sender sender) {
      this.positions = positions;
      this.executor = executor;
      this.sender = sender;
      position = positions.index();
    }

    @Override
    public void run() {
      try {
        sendDueOperations();
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }

    private void sendDueOperations() {
      long nowNs = schedule.getElapsedNs();
      for (int i = 0; i < MAX_OPERATIONS_PER_TICK; i++) {
        if (stopped || position >= endPosition) {
          result.complete(true);
          return;
        }
        long intendedNs = schedule.getIntendedNs(partition.getItem(position));
        if (intendedNs > nowNs) {
          long nextTickNs = Math.max(intendedNs, nowNs + TICK_INTERVAL_NS);
          executor.schedule(this, nextTickNs - schedule.getElapsedNs(), TimeUnit.NANOSECONDS);
          return;
        }
        sentCount.increment();
        sender.sendOperation(positions.index(), position, intendedNs);
        position += positions.count();
      }
      executor.schedule(this, 1, TimeUnit.NANOSECONDS);
    }
  }
}
