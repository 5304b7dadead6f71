package io.raftgraph.comparisons.etcd;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.RaftGraphStore;
import io.raftgraph.comparisons.harness.VertexStore;
import io.raftgraph.comparisons.harness.VertexWriteLoad;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures each side's delivery latency to 300 consumers, and its write outage after a leader's
 * SIGKILL.
 */
@Command(name = "etcd")
public final class EtcdComparison implements Callable<Integer> {
  private static final int FAILOVER_RATE = 500;
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--program", required = true, description = "The etcd executable.")
  Path program = Path.of("etcd");

  @Option(
      names = "--rates",
      split = ",",
      description = "The write rates at which to measure delivery.")
  List<Integer> rates = List.of(1000, 5000, 10_000);

  @Option(names = "--failovers", description = "The number of times that a leader is killed.")
  int failoverCount = 5;

  @Option(names = "--election-timeout", description = "etcd's election timeout; its default is 1s.")
  Duration electionTimeout = Duration.ofMillis(500);

  @Mixin ComparisonOptions options = new ComparisonOptions();

  private int nextValue;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = options.createWorkload();
    Keys keys = workload.getDataSet().getKeys();
    CpuPlan cpuPlan = options.createCpuPlan();
    cpuPlan.pinGenerator();
    System.out.println(
        options.describeSetup(cpuPlan) + " etcd_election_timeout_ms=" + electionTimeout.toMillis());
    if (options.includesPeer()) {
      try (EtcdStore store = new EtcdStore(options, cpuPlan, keys, program, electionTimeout)) {
        measureStore("etcd", store, workload);
      }
    }
    if (options.includesRaftGraph()) {
      try (RaftGraphStore store = new RaftGraphStore(options, cpuPlan, keys)) {
        measureStore("raftgraph", store, workload);
      }
    }
    return 0;
  }

  private void measureStore(String name, VertexStore.Watchable store, Workload workload)
      throws IOException, InterruptedException {
    nextValue = 0;
    measureDelivery(store, workload, options.createWarmUpSchedule(Collections.max(rates)));
    for (int rate : rates) {
      LatencySummary delivery = measureDelivery(store, workload, options.createSchedule(rate));
      System.out.printf(
          "%s delivery at %d writes/s: p50=%.1f p99=%.1f max=%.1f ms%n",
          name, rate, delivery.p50Ms(), delivery.p99Ms(), delivery.maxMs());
    }
    List<Long> outagesMs = new ArrayList<>();
    for (int i = 0; i < failoverCount; i++) {
      outagesMs.add(measureOutageMs(store, workload));
    }
    System.out.printf("%s write outage after SIGKILL of a leader: %s ms%n", name, outagesMs);
  }

  private LatencySummary measureDelivery(
      VertexStore.Watchable store, Workload workload, Schedule schedule)
      throws IOException, InterruptedException {
    int firstValue = nextValue;
    LatencySeries latencies = new LatencySeries(schedule, DELIVERY_TIMEOUT);
    LongAdder deliveryCount = new LongAdder();
    IntConsumer listener =
        value -> {
          if (value >= firstValue) {
            latencies.recordLatency(
                schedule.getIntendedNs(value - firstValue), schedule.getElapsedNs(), true);
            deliveryCount.increment();
          }
        };
    try (Closeable _ = store.startConsumers(listener)) {
      VertexWriteLoad load = startLoad(store, workload, schedule);
      load.awaitLatencies();
      if (load.getSavedCount() < schedule.getOperationCount()) {
        System.out.printf(
            "%d writes of the next measurement failed%n",
            schedule.getOperationCount() - load.getSavedCount());
      }
      long expectedCount = load.getSavedCount() * VertexStore.Watchable.CONSUMER_SET_COUNT;
      long deadlineNs = System.nanoTime() + DELIVERY_TIMEOUT.toNanos();
      while (deliveryCount.sum() < expectedCount) {
        if (System.nanoTime() > deadlineNs) {
          throw new IOException(
              "only " + deliveryCount.sum() + " of " + expectedCount + " changes were delivered");
        }
        Thread.sleep(10);
      }
    }
    return latencies.summarizeAll();
  }

  /** The clients retry, so the slowest write spans the outage. */
  private long measureOutageMs(VertexStore.Watchable store, Workload workload)
      throws IOException, InterruptedException {
    Schedule schedule = new Schedule(FAILOVER_RATE, Duration.ofSeconds(5), Duration.ofSeconds(3));
    VertexWriteLoad load = startLoad(store, workload, schedule);
    Thread.sleep(Duration.ofMillis(500).minus(schedule.getMeasuredTime()));
    int leader = store.findLeader();
    store.killNode(leader);
    long outageMs = Math.round(load.awaitLatencies().summarizeAll().maxMs());
    store.restartNode(leader);
    return outageMs;
  }

  private VertexWriteLoad startLoad(VertexStore store, Workload workload, Schedule schedule) {
    VertexWriteLoad load = new VertexWriteLoad(workload, schedule, nextValue);
    nextValue += schedule.getOperationCount();
    load.start(store);
    return load;
  }
}
