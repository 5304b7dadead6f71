package io.raftgraph.bench.hub;

import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Keeps queries for the last day of one merchant in flight, while payments to it arrive. */
public final class HubBenchmark {
  /** {@code declarationMs} is the time of the schema change on the loaded hub. */
  public record Result(
      int edgeCount,
      double declarationMs,
      double queriesPerSecond,
      double serverCpuUs,
      LatencySummary queryLatency,
      LatencySummary writeLatency,
      long failureCount,
      long violationCount) {
    public String formatText() {
      return """
          %,d edges; the schema change took %.0f ms
          %,.0f queries/s, at %.1f us of server CPU each
          query latency: %s
          write latency: %s
          %d failed requests, %d wrong answers\
          """
          .formatted(
              edgeCount,
              declarationMs,
              queriesPerSecond,
              serverCpuUs,
              formatLatency(queryLatency),
              formatLatency(writeLatency),
              failureCount,
              violationCount);
    }

    private static String formatLatency(LatencySummary latency) {
      return "p50 %.2f ms, p99 %.2f ms".formatted(latency.p50Ms(), latency.p99Ms());
    }
  }

  private final BenchmarkSession session;
  private final HubPayments payments;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger sentWriteCount = new AtomicInteger();
  private final AtomicInteger acknowledgedWriteCount = new AtomicInteger();
  private final Recorder queryLatenciesUs = new Recorder(3);
  private final Recorder writeLatenciesUs = new Recorder(3);
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder violationCount = new LongAdder();
  private volatile boolean isRunning = true;

  public HubBenchmark(BenchmarkSession session, int edgeCount) {
    this.session = session;
    payments = new HubPayments(edgeCount, session.getOptions().seed());
  }

  /** Loads the hub, and measures for {@code duration} after a warm-up of that time. Runs once. */
  public Result run(boolean hasAggregates, int concurrency, int writeRate, Duration duration)
      throws IOException, InterruptedException {
    double declarationMs = loadHub(hasAggregates);
    session.getCpuPlan().pinGenerator();
    List<RaftGraphClient> clients = session.getRequestClients();
    CountDownLatch runningCallers = new CountDownLatch(concurrency);
    try (timer) {
      if (writeRate > 0) {
        long intervalNs = TimeUnit.SECONDS.toNanos(1) / writeRate;
        var _ =
            timer.scheduleAtFixedRate(
                () -> sendPayment(clients.getFirst()), 0, intervalNs, TimeUnit.NANOSECONDS);
      }
      for (int caller = 0; caller < concurrency; caller++) {
        sendQueries(clients.get(caller % clients.size()), runningCallers);
      }
      Thread.sleep(duration);
      NodeCounters counters = new NodeCounters();
      counters.addSample(session.getAdminClient().getStatus());
      queryLatenciesUs.reset();
      writeLatenciesUs.reset();
      long startNs = System.nanoTime();
      Thread.sleep(duration);
      counters.addSample(session.getAdminClient().getStatus());
      var queries = queryLatenciesUs.getIntervalHistogram();
      var writes = writeLatenciesUs.getIntervalHistogram();
      long elapsedNs = System.nanoTime() - startNs;
      isRunning = false;
      runningCallers.await();
      double cpuNs = counters.getTotals().getOrDefault(NodeCounters.CPU_TIME_NS, 0.0);
      return new Result(
          payments.getInitialCount(),
          declarationMs,
          queries.getTotalCount() * 1e9 / elapsedNs,
          cpuNs / 1e3 / Math.max(1, queries.getTotalCount()),
          LatencySummary.fromMicroseconds(queries),
          LatencySummary.fromMicroseconds(writes),
          failureCount.sum(),
          violationCount.sum());
    }
  }

  /** Returns the milliseconds that the declaration took. */
  private double loadHub(boolean hasAggregates) {
    boolean hasIndex = session.getOptions().schema().hasIndex();
    session.getAdminClient().applySchema(HubPayments.createSchema(false, hasIndex));
    session.reportProgress("Loading a vertex with %,d edges".formatted(payments.getInitialCount()));
    session.createLoader().loadItems(payments.getInitialCount(), this::writePayment);
    long startNs = System.nanoTime();
    session.getAdminClient().applySchema(HubPayments.createSchema(hasAggregates, hasIndex));
    return (System.nanoTime() - startNs) / 1e6;
  }

  /** Returns the routing hash. */
  private long writePayment(WireWriter request, int index) {
    Mutation payment = payments.createPayment(index);
    request.writeRaw(Mutations.createRequest(payment).toByteArray());
    byte[] source = payment.getPutEdge().getSource().toByteArray();
    return ShardRouting.hashVertex(source, 0, source.length);
  }

  private void sendPayment(RaftGraphClient client) {
    long startNs = System.nanoTime();
    int index = payments.getInitialCount() + sentWriteCount.getAndIncrement();
    var _ =
        client
            .writeAsync(payments.createPayment(index))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    acknowledgedWriteCount.incrementAndGet();
                    recordLatency(writeLatenciesUs, startNs);
                  } else {
                    failureCount.increment();
                  }
                });
  }

  private void sendQueries(RaftGraphClient client, CountDownLatch runningCallers) {
    if (!isRunning) {
      runningCallers.countDown();
      return;
    }
    long offsetMs = ThreadLocalRandom.current().nextLong(HubPayments.WINDOW_START_RANGE_MS);
    int minLiveCount = acknowledgedWriteCount.get();
    long startNs = System.nanoTime();
    var _ =
        client
            .traverseAsync(HubPayments.createQuery(offsetMs))
            .whenComplete(
                (response, failure) -> {
                  if (failure != null) {
                    failureCount.increment();
                    // A failure can be immediate, and repeated ones would overflow the stack.
                    timer.execute(() -> sendQueries(client, runningCallers));
                    return;
                  }
                  recordLatency(queryLatenciesUs, startNs);
                  if (!payments.isCorrect(
                      offsetMs, minLiveCount, sentWriteCount.get(), response.getAggregates())) {
                    violationCount.increment();
                  }
                  sendQueries(client, runningCallers);
                });
  }

  private static void recordLatency(Recorder latenciesUs, long startNs) {
    latenciesUs.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs));
  }
}
