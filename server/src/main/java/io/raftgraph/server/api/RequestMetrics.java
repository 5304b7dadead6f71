package io.raftgraph.server.api;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Request latencies and errors by method. Each loop counts in its own plain arrays and a scrape
 * sums them, so a request touches no cache line that another core writes.
 */
public final class RequestMetrics implements MultiCollector {
  private static final double NS_PER_SECOND = 1e9;
  private static final double[] UPPER_BOUNDS_SECONDS = {
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5, Double.POSITIVE_INFINITY
  };
  private static final ErrorCode[] ERROR_CODES =
      ErrorCode.getDescriptor().getValues().stream()
          .map(ErrorCode::valueOf)
          .toArray(ErrorCode[]::new);

  /** The counts of one loop. A scrape reads them without synchronization, so slightly late. */
  static final class Recorder {
    private final long[][] bucketCounts =
        new long[ApiMethods.ALL.size()][UPPER_BOUNDS_SECONDS.length];
    private final long[][] errorCounts = new long[ApiMethods.ALL.size()][ERROR_CODES.length];
    private final double[] totalSeconds = new double[ApiMethods.ALL.size()];
    private final IntSupplier pendingCount;

    private Recorder(IntSupplier pendingCount) {
      this.pendingCount = pendingCount;
    }

    void recordLatency(ApiMethod method, long latencyNs) {
      double seconds = latencyNs / NS_PER_SECOND;
      int bucket = 0;
      while (seconds > UPPER_BOUNDS_SECONDS[bucket]) {
        bucket++;
      }
      bucketCounts[method.index()][bucket]++;
      totalSeconds[method.index()] += seconds;
    }

    void recordError(ApiMethod method, ErrorCode code) {
      errorCounts[method.index()][code.getValueDescriptor().getIndex()]++;
    }
  }

  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();

  Recorder createRecorder(IntSupplier pendingCount) {
    Recorder recorder = new Recorder(pendingCount);
    recorders.add(recorder);
    return recorder;
  }

  /** Returns the number of admitted requests without an answer. */
  public int getPendingCount() {
    return (int) sumRecorders(recorder -> recorder.pendingCount.getAsInt());
  }

  @Override
  public MetricSnapshots collect() {
    var latencies =
        HistogramSnapshot.builder()
            .name("raftgraph_request_duration_seconds")
            .help("Time from admission to answer.");
    var errors =
        CounterSnapshot.builder()
            .name("raftgraph_request_errors")
            .help("Requests that were answered with an error.");
    for (ApiMethod method : ApiMethods.ALL) {
      collectLatencies(method, latencies);
      collectErrors(method, errors);
    }
    var pending =
        GaugeSnapshot.builder()
            .name("raftgraph_requests_pending")
            .help("Admitted requests without an answer.")
            .dataPoint(GaugeDataPointSnapshot.builder().value(getPendingCount()).build());
    return MetricSnapshots.of(latencies.build(), errors.build(), pending.build());
  }

  private void collectLatencies(ApiMethod method, HistogramSnapshot.Builder histogram) {
    long[] counts = new long[UPPER_BOUNDS_SECONDS.length];
    Arrays.setAll(
        counts,
        bucket -> (long) sumRecorders(recorder -> recorder.bucketCounts[method.index()][bucket]));
    if (LongStream.of(counts).sum() > 0) {
      histogram.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(Labels.of("method", method.name()))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, counts))
              .sum(sumRecorders(recorder -> recorder.totalSeconds[method.index()]))
              .build());
    }
  }

  private void collectErrors(ApiMethod method, CounterSnapshot.Builder counter) {
    for (ErrorCode code : ERROR_CODES) {
      double count =
          sumRecorders(
              recorder ->
                  recorder.errorCounts[method.index()][code.getValueDescriptor().getIndex()]);
      if (count > 0) {
        counter.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of("method", method.name(), "code", code.name()))
                .value(count)
                .build());
      }
    }
  }

  private double sumRecorders(ToDoubleFunction<Recorder> value) {
    return recorders.stream().mapToDouble(value).sum();
  }
}
