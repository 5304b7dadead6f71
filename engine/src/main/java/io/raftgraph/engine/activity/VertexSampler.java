package io.raftgraph.engine.activity;

import io.raftgraph.graph.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A uniform sample of weighted vertex ids, of bounded size. It is exact until it is full. Each time
 * it is, half of the samples are dropped and their interval doubles. So the number of copied ids
 * grows only with the logarithm of the total weight.
 */
final class VertexSampler {
  static final int MAX_SAMPLE_COUNT = 512;

  /** The sum of the samples of one vertex. */
  static final class Estimate {
    long weight;
    int sampleCount;
  }

  private final RandomGenerator random;
  private final List<Slice> samples = new ArrayList<>();

  /** The weight that one sample represents. */
  private long interval = 1;

  private long weightUntilSample = 1;

  VertexSampler(RandomGenerator random) {
    this.random = random;
  }

  /** Keeps no reference to the encoded id {@code vertex}. */
  void addWeight(Slice vertex, long weight) {
    weightUntilSample -= weight;
    if (weightUntilSample <= 0) {
      addSamples(vertex.copy());
    }
  }

  /** Adds the samples to {@code estimatesByVertex}. */
  void addEstimates(Map<Slice, Estimate> estimatesByVertex) {
    for (Slice vertex : samples) {
      Estimate estimate = estimatesByVertex.computeIfAbsent(vertex, _ -> new Estimate());
      estimate.weight += interval;
      estimate.sampleCount++;
    }
  }

  private void addSamples(Slice vertex) {
    while (weightUntilSample <= 0) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        halveSamples();
      }
      samples.add(vertex);
      // A fixed gap could miss every occurrence of a vertex in periodic traffic.
      weightUntilSample += random.nextLong(1, 2 * interval);
    }
  }

  private void halveSamples() {
    int keptCount = MAX_SAMPLE_COUNT / 2;
    for (int index = 0; index < keptCount; index++) {
      samples.set(index, samples.get(2 * index + random.nextInt(2)));
    }
    samples.subList(keptCount, MAX_SAMPLE_COUNT).clear();
    interval *= 2;
  }
}
