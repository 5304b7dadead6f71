package io.raftgraph.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeCountersTest {
  @Test
  void sumsGrowthAcrossARestart() {
    NodeCounters counters = new NodeCounters();

    counters.addSample(
        createStatus(Map.of(NodeCounters.CPU_TIME_NS, 100.0, NodeCounters.FSYNCS, 5.0)));
    counters.addSample(
        createStatus(Map.of(NodeCounters.CPU_TIME_NS, 150.0, NodeCounters.FSYNCS, 7.0)));
    counters.addSample(createStatus(Map.of()));
    counters.addSample(
        createStatus(Map.of(NodeCounters.CPU_TIME_NS, 20.0, NodeCounters.FSYNCS, 9.0)));

    assertThat(counters.getTotals())
        .isEqualTo(Map.of(NodeCounters.CPU_TIME_NS, 70.0, NodeCounters.FSYNCS, 11.0));
  }

  private static StatusResponse createStatus(Map<String, Double> counters) {
    return StatusResponse.newBuilder()
        .addNodes(NodeStatus.newBuilder().setId(1).putAllCounters(counters))
        .build();
  }
}
