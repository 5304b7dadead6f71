package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;

/** Declares the traversal index under load, and waits until it is ready. */
public final class IndexBuild extends Disturbance {
  @Override
  public BenchmarkSchema getInitialSchema(BenchmarkSchema schema) {
    return BenchmarkSchema.TYPES;
  }

  @Override
  void runActivity(BenchmarkSession session, PaymentRun run) {
    session.reportProgress("Building the traversal index");
    session.applySchema(session.getOptions().schema());
  }

  @Override
  boolean isBackgroundWork() {
    return true;
  }
}
