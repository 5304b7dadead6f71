package io.raftgraph.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(ints = {7_000, 25_000, 130_000})
  void findsTheCapacityWithinTenPercentInFewTrials(int capacity) throws Exception {
    List<Integer> rates = new ArrayList<>();

    int found = RateSearch.findMaxRate(25_000, rate -> rates.add(rate) && rate <= capacity);

    assertThat(found).isBetween((int) (capacity / 1.1), capacity);
    assertThat(Set.copyOf(rates)).hasSizeLessThanOrEqualTo(7);
  }

  @Test
  void ignoresOneFailureAtEachRate() throws Exception {
    Set<Integer> triedRates = new HashSet<>();
    assertThat(RateSearch.findMaxRate(25_000, rate -> !triedRates.add(rate) && rate <= 130_000))
        .isBetween(118_000, 130_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {22_000, 28_000})
  void triesThreeRatesIfTheCapacityIsWithinOneSmallStep(int capacity) throws Exception {
    List<Integer> rates = new ArrayList<>();

    int found = RateSearch.findMaxRate(25_000, 1.2, rate -> rates.add(rate) && rate <= capacity);

    assertThat(found).isBetween((int) (capacity / 1.1), capacity);
    assertThat(Set.copyOf(rates)).hasSize(3);
  }

  @Test
  void rejectsAStepFactorBelowTheTolerance() {
    assertThatThrownBy(() -> RateSearch.findMaxRate(25_000, 1, _ -> true))
        .hasMessage("stepFactor must be at least 1.1, but is 1.0");
  }

  @Test
  void returnsZeroIfNoRatePasses() throws Exception {
    assertThat(RateSearch.findMaxRate(25_000, _ -> false)).isZero();
  }
}
