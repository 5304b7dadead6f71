package io.raftgraph.bench.payments;

import io.raftgraph.bench.cluster.SlowFault;
import java.util.List;

/** The faults of a run. Only {@link Steady} works with an external cluster. */
public sealed interface Scenario {
  /** No fault. */
  record Steady() implements Scenario {}

  /** See {@link RackRestart}. */
  record RackOutage() implements Scenario {}

  /** See {@link SlowPeriod}. */
  record SlowNode(List<SlowFault> faults) implements Scenario {}
}
