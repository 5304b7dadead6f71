package io.raftgraph.engine.query.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallRoundsTest {
  @Test
  void requestUsesOnlyRoundsAfterACallThatFollowedItsStart() {
    CallRounds rounds = new CallRounds();

    assertThat(rounds.recordCall(10, 10, 1)).isEqualTo(1);
    assertThat(rounds.recordCall(20, 11, 2)).isEqualTo(2);
    assertThat(rounds.recordCall(30, 15, 3)).isEqualTo(2);
    assertThat(rounds.recordCall(25, 21, 4)).isEqualTo(3);
    assertThat(rounds.recordCall(31, 31, 5)).isEqualTo(5);
  }
}
