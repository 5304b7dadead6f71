package io.raftgraph.bench.scenario;

import io.raftgraph.bench.fault.CpuSteal;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import java.io.Closeable;
import java.io.IOException;

/**
 * For a third of the run, every core of the nodes loses a third of its time. The nodes must be
 * pinned.
 */
public final class CpuShortage extends Disturbance {
  @Override
  void runActivity(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException {
    session.reportProgress("Taking a third of the nodes' CPU time");
    Closeable steal = CpuSteal.start(String.join(",", session.getCpuPlan().getNodeCpuLists()));
    try (steal) {
      sleepThroughPhase(run);
    }
  }

  @Override
  boolean isBackgroundWork() {
    return false;
  }
}
