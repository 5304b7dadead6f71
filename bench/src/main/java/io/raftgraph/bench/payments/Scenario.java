package io.raftgraph.bench.payments;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.load.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What happens during a run. Only {@link #STEADY} works with an external cluster. */
public interface Scenario {
  /** No fault. */
  Scenario STEADY = (_, _) -> _ -> Report.EMPTY;

  /** A named range of seconds of the measured period. */
  record Phase(String name, int fromSecond, int toSecond) {}

  /**
   * What a scenario adds to the report.
   *
   * @param fields by their names in the report
   * @param failedLimits if not null, they replace those of the latency limits
   */
  record Report(
      Map<String, Object> fields, List<Phase> phases, @Nullable List<String> failedLimits) {
    public static final Report EMPTY = new Report(Map.of(), List.of(), null);
  }

  /** Acts on the cluster during {@code run}. The result is applied once the run has ended. */
  Function<PaymentRun.Result, Report> runScenario(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException;

  default Schedule createSchedule(int rate, Duration warmUp, Duration duration) {
    return new Schedule(rate, warmUp, duration);
  }

  /** Returns the schema with which the data is loaded, if the run ends with {@code schema}. */
  default BenchmarkSchema getInitialSchema(BenchmarkSchema schema) {
    return schema;
  }

  /** Runs on a new cluster, before its data is loaded. */
  default void prepareCluster(BenchmarkSession session) throws IOException {}

  default boolean needsNetworkFaults() {
    return false;
  }

  /** Puts the cluster into the state in which the short, steady probes of a search run. */
  default void prepareProbes(BenchmarkSession session) throws IOException, InterruptedException {}
}
