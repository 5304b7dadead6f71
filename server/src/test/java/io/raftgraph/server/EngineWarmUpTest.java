package io.raftgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineWarmUpTest {
  @Test
  void requestsOfEveryKindSucceed() {
    assertThat(new EngineWarmUp().runRequests(() -> false)).isGreaterThan(29_500);
  }
}
