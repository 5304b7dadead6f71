package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.HedgePolicy;
import org.junit.jupiter.api.Test;

class ReadLatencyTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @Test
  void slowFirstReadOfAClientDoesNotExcludeItsNode() {
    HedgePolicy policy = new HedgePolicy();
    ReadLatency firstNode = new ReadLatency(policy, 0);
    ReadLatency otherNode = new ReadLatency(policy, 0);
    long nowNs = 100 * MILLISECOND_NS;
    firstNode.recordResponse(0, nowNs);

    for (int i = 0; i < 20; i++, nowNs += MILLISECOND_NS) {
      otherNode.recordResponse(nowNs, nowNs + MILLISECOND_NS);
    }

    // A node with twice the best score gets no read.
    assertThat(firstNode.getScoreNs()).isLessThan(otherNode.getScoreNs() * 3 / 2);
  }
}
