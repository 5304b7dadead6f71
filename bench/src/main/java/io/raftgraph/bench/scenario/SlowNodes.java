package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.protocol.v1.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * From 20% of the run on, one node at a time is slow. The faults are drawn without replacement, so
 * that a run has each of {@code faults} before any repeats.
 */
public record SlowNodes(List<SlowFault> faults) implements Scenario {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(30);
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(40);

  /** The time in which one node was slow. */
  public record SlowNode(int node, SlowFault fault, Period latency) {}

  private record Injection(int nodeId, SlowFault fault, Phase phase) {}

  @Override
  public boolean needsNetworkFaults() {
    return true;
  }

  @Override
  public Function<PaymentRun.Result, Report> runScenario(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(session.getOptions().seed());
    List<NodeInfo> nodes = session.getAdminClient().getTopology().getNodes();
    Duration duration = run.getSchedule().getDuration();
    List<SlowFault> remainingFaults = new ArrayList<>();
    List<Injection> injections = new ArrayList<>();
    for (Duration start = duration.dividedBy(5);
        start.compareTo(duration) < 0 && run.waitUntil(start);
        start = start.plus(FAULT_INTERVAL)) {
      if (remainingFaults.isEmpty()) {
        remainingFaults.addAll(faults);
      }
      int nodeId = nodes.get(random.nextInt(nodes.size())).getId();
      SlowFault fault = remainingFaults.remove(random.nextInt(remainingFaults.size()));
      Duration end = Collections.min(List.of(start.plus(FAULT_DURATION), duration));
      session.reportProgress("Slowing node " + nodeId + ": " + fault);
      Closeable activeFault = session.getControl().injectFault(nodeId, fault, random.nextLong());
      try (activeFault) {
        // A status request could wait for the slow node, and so prolong its fault.
        run.sleepUntil(end);
      }
      run.sampleStatus();
      injections.add(
          new Injection(
              nodeId,
              fault,
              new Phase(
                  fault + " on node " + nodeId,
                  (int) start.toSeconds(),
                  (int) Math.ceilDiv(end.toMillis(), 1000))));
    }
    return result ->
        new Report(
            Map.of(
                "slow_nodes",
                injections.stream()
                    .map(
                        injection ->
                            new SlowNode(
                                injection.nodeId,
                                injection.fault,
                                Period.summarize(result, injection.phase)))
                    .toList()),
            injections.stream().map(Injection::phase).toList(),
            null);
  }
}
