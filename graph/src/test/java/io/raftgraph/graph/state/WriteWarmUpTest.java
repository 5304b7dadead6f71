package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WriteWarmUpTest {
  @Test
  void eachRoundAppliesAllItsMutations() {
    WriteWarmUp warmUp = new WriteWarmUp();

    // 1,700 edges are added, and 100 of them are deleted.
    assertThat(List.of(warmUp.runRound(), warmUp.runRound())).containsOnly(2 * 1600L);
  }
}
