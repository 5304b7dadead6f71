package io.raftgraph.engine.activity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.raftgraph.graph.store.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VertexSamplerTest {
  private static final Slice HOT = Slice.of("hot");
  private static final Slice OTHER = Slice.of("other");

  @Test
  void smallTotalIsExact() {
    VertexSampler sampler = new VertexSampler(new SplittableRandom(1));
    sampler.addWeight(HOT, 7);
    sampler.addWeight(OTHER, 0);
    sampler.addWeight(HOT, 1);

    assertThat(estimateWeights(sampler)).containsOnlyKeys(HOT);
    assertThat(getHotWeight(sampler)).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void periodicVertexIsEstimatedFromBoundedSamples(int seed) {
    VertexSampler sampler = new VertexSampler(new SplittableRandom(seed));
    for (int index = 0; index < 400_000; index++) {
      sampler.addWeight(index % 4 == 0 ? HOT : Slice.of("v" + index), 1);
    }

    Map<Slice, VertexSampler.Estimate> estimates = estimateWeights(sampler);
    assertThat(getHotWeight(sampler)).isCloseTo(100_000, withinPercentage(30));
    assertThat(estimates.values().stream().mapToInt(estimate -> estimate.sampleCount).sum())
        .isLessThanOrEqualTo(VertexSampler.MAX_SAMPLE_COUNT);
  }

  @Test
  void oneLargeWeightKeepsItsShare() {
    VertexSampler sampler = new VertexSampler(new SplittableRandom(1));
    sampler.addWeight(HOT, 3_000_000_000L);
    sampler.addWeight(OTHER, 1_000_000_000L);

    assertThat(getHotWeight(sampler)).isCloseTo(3_000_000_000L, withinPercentage(20));
  }

  private static long getHotWeight(VertexSampler sampler) {
    return Objects.requireNonNull(estimateWeights(sampler).get(HOT)).weight;
  }

  private static Map<Slice, VertexSampler.Estimate> estimateWeights(VertexSampler sampler) {
    Map<Slice, VertexSampler.Estimate> estimates = new HashMap<>();
    sampler.addEstimates(estimates);
    return estimates;
  }
}
