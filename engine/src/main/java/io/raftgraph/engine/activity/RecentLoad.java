package io.raftgraph.engine.activity;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexLoad;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The load of one loop's requests in the current period and the one before it. Nothing older is
 * kept, which bounds both the memory and the time for which an erased key is listed. Owned by that
 * loop.
 */
public final class RecentLoad {
  static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(10);
  private static final double NS_PER_SECOND = 1e9;

  private static final class Counters {
    long readCount;
    long edgeCount;
    long responseBytes;
    long writeCount;
    long mutationCount;
  }

  private static final class Period {
    final long startNs;
    final Map<String, Counters> countersByPrincipal = new HashMap<>();
    final VertexSampler reads;
    final VertexSampler mutations;
    final VertexSampler examinedEdges;

    Period(long startNs, RandomGenerator random) {
      this.startNs = startNs;
      reads = new VertexSampler(random);
      mutations = new VertexSampler(random);
      examinedEdges = new VertexSampler(random);
    }
  }

  private final RandomGenerator random;
  private Period previous;
  private Period current;

  RecentLoad(long nowNs, RandomGenerator random) {
    this.random = random;
    previous = new Period(nowNs, random);
    current = new Period(nowNs, random);
  }

  public void countWrite(String principal, int mutationCount) {
    Counters counters = getCounters(principal);
    counters.writeCount++;
    counters.mutationCount += mutationCount;
  }

  /** Keeps no reference to {@code mutation}, and no key of an erasure. */
  public void sampleMutation(MutationView mutation) {
    if (mutation.cause != Change.Cause.ERASURE) {
      current.mutations.addWeight(mutation.vertex, 1);
      if (mutation.isEdge()) {
        current.mutations.addWeight(mutation.target, 1);
      }
    }
  }

  /** Counts a read that has ended, and those of its edges that are not counted yet. */
  void countRead(String principal, List<Slice> startIds, long edgeCount, int responseBytes) {
    Counters counters = getCounters(principal);
    counters.readCount++;
    counters.responseBytes += responseBytes;
    for (int index = 0; index < startIds.size(); index++) {
      current.reads.addWeight(startIds.get(index), 1);
    }
    countEdges(counters, startIds, edgeCount);
  }

  void countEdges(String principal, List<Slice> startIds, long edgeCount) {
    countEdges(getCounters(principal), startIds, edgeCount);
  }

  private void countEdges(Counters counters, List<Slice> startIds, long edgeCount) {
    counters.edgeCount += edgeCount;
    if (startIds.size() == 1) {
      current.examinedEdges.addWeight(startIds.getFirst(), edgeCount);
    }
  }

  void beginPeriod(long nowNs) {
    previous = current;
    current = new Period(nowNs, random);
  }

  /** Returns the rates, with up to {@code vertexLimit} vertices per list. */
  GetLoadResponse createReport(long nowNs, int vertexLimit) {
    double seconds = Math.max(1, (nowNs - previous.startNs) / NS_PER_SECOND);
    GetLoadResponse.Builder report =
        GetLoadResponse.newBuilder()
            .addAllMostRead(listVertices(period -> period.reads, seconds, vertexLimit))
            .addAllMostWritten(listVertices(period -> period.mutations, seconds, vertexLimit))
            .addAllMostExpensive(
                listVertices(period -> period.examinedEdges, seconds, vertexLimit));
    for (Period period : List.of(previous, current)) {
      period.countersByPrincipal.forEach(
          (principal, counters) ->
              report
                  .addPrincipalsBuilder()
                  .setPrincipal(principal)
                  .setReadsPerSecond(counters.readCount / seconds)
                  .setEdgesExaminedPerSecond(counters.edgeCount / seconds)
                  .setResponseBytesPerSecond(counters.responseBytes / seconds)
                  .setWritesPerSecond(counters.writeCount / seconds)
                  .setMutationsPerSecond(counters.mutationCount / seconds));
    }
    return report.build();
  }

  private List<VertexLoad> listVertices(
      Function<Period, VertexSampler> getSampler, double seconds, int limit) {
    Map<Slice, VertexSampler.Estimate> estimates = new HashMap<>();
    getSampler.apply(previous).addEstimates(estimates);
    getSampler.apply(current).addEstimates(estimates);
    return estimates.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().weight))
        .limit(limit)
        .map(
            entry ->
                VertexLoad.newBuilder()
                    .setVertex(entry.getKey().parseMessage(VertexId.parser()))
                    .setRatePerSecond(entry.getValue().weight / seconds)
                    .setSampleCount(entry.getValue().sampleCount)
                    .build())
        .toList();
  }

  private Counters getCounters(String principal) {
    Counters counters = current.countersByPrincipal.get(principal);
    if (counters == null) {
      counters = new Counters();
      current.countersByPrincipal.put(principal, counters);
    }
    return counters;
  }
}
