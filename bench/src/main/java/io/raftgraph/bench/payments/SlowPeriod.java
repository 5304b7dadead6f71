package io.raftgraph.bench.payments;

import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.protocol.v1.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** One fault of the scenario in which, from 20% of the run on, one node at a time is slow. */
record SlowPeriod(int nodeId, SlowFault fault, Duration start, Duration end) {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(30);
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(40);

  /**
   * Draws the faults without replacement, so that a run has each of {@code faults} before any
   * repeats.
   */
  static List<SlowPeriod> runScenario(
      BenchmarkSession session, PaymentRun run, List<SlowFault> faults)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(session.getOptions().seed());
    List<NodeInfo> nodes = session.getAdminClient().getTopology().getNodes();
    Duration duration = run.getSchedule().getDuration();
    List<SlowFault> remainingFaults = new ArrayList<>();
    List<SlowPeriod> periods = new ArrayList<>();
    for (Duration start = duration.dividedBy(5);
        start.compareTo(duration) < 0 && run.waitUntil(start);
        start = start.plus(FAULT_INTERVAL)) {
      if (remainingFaults.isEmpty()) {
        remainingFaults.addAll(faults);
      }
      SlowPeriod period =
          new SlowPeriod(
              nodes.get(random.nextInt(nodes.size())).getId(),
              remainingFaults.remove(random.nextInt(remainingFaults.size())),
              start,
              Collections.min(List.of(start.plus(FAULT_DURATION), duration)));
      session.reportProgress("Slowing node " + period.nodeId + ": " + period.fault);
      Closeable injection =
          session.getControl().injectFault(period.nodeId, period.fault, random.nextLong());
      try (injection) {
        // A status request could wait for the slow node, and so prolong its fault.
        run.sleepUntil(period.end);
      }
      periods.add(period);
    }
    return periods;
  }

  PaymentsReport.SlowNode createReport(PaymentRun.Result result) {
    return new PaymentsReport.SlowNode(
        nodeId,
        fault,
        PaymentsReport.Period.summarize(
            result, (int) start.toSeconds(), (int) Math.ceilDiv(end.toMillis(), 1000)));
  }
}
