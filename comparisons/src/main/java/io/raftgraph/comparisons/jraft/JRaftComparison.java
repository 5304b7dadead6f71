package io.raftgraph.comparisons.jraft;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.RaftGraphStore;
import io.raftgraph.comparisons.harness.VertexStore;
import io.raftgraph.comparisons.harness.VertexWriteLoad;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds each side's highest rate of vertex writes with p99 at most 25 ms. */
@Command(name = "jraft")
public final class JRaftComparison implements Callable<Integer> {
  @Option(names = "--groups", split = ",", description = "The numbers of SOFAJRaft groups to try.")
  List<Integer> groupCounts = List.of(1, 3, 6);

  @Option(names = "--rate", description = "The first rate of each search.")
  int initialRate = 50_000;

  @Mixin ComparisonOptions options = new ComparisonOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = options.createWorkload();
    Keys keys = workload.getDataSet().getKeys();
    CpuPlan cpuPlan = options.createCpuPlan();
    cpuPlan.pinGenerator();
    Map<Integer, Integer> ratesByGroupCount = new TreeMap<>();
    for (int groupCount : options.includesPeer() ? groupCounts : List.<Integer>of()) {
      try (VertexStore store = new JRaftStore(options, cpuPlan, keys, groupCount)) {
        ratesByGroupCount.put(groupCount, findMaxRate("jraft/" + groupCount, store, workload));
      }
    }
    int raftGraphRate = 0;
    if (options.includesRaftGraph()) {
      try (VertexStore store = new RaftGraphStore(options, cpuPlan, keys)) {
        raftGraphRate = findMaxRate("raftgraph", store, workload);
      }
    }
    int peerRate = ratesByGroupCount.values().stream().reduce(0, Math::max);
    System.out.println(options.describeSetup(cpuPlan));
    System.out.printf(
        "vertex writes/s at p99 25 ms: jraft_by_groups=%s jraft=%d raftgraph=%d ratio=%.2f%n",
        ratesByGroupCount, peerRate, raftGraphRate, (double) raftGraphRate / peerRate);
    return 0;
  }

  private int findMaxRate(String name, VertexStore store, Workload workload)
      throws IOException, InterruptedException {
    AtomicInteger nextValue = new AtomicInteger();
    return options.findMaxRate(
        initialRate,
        schedule -> {
          VertexWriteLoad load =
              new VertexWriteLoad(
                  workload, schedule, nextValue.getAndAdd(schedule.getOperationCount()));
          load.start(store);
          boolean passed = load.awaitTrialResult();
          LatencySummary latency = load.awaitLatencies().summarizeAll();
          System.err.printf(
              "%s %d/s: p50 %.1f, p99 %.1f ms%n",
              name, schedule.getRate(), latency.p50Ms(), latency.p99Ms());
          return passed;
        });
  }
}
