package io.raftgraph.bench.breakdown;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bench.cluster.NodeCounters;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhaseTimeTest {
  @Test
  void dividesTheLoopsTimeOfOnePhase() {
    CounterHistory history = new CounterHistory();
    history.addSample(Duration.ZERO, Map.of());
    history.addSample(Duration.ofSeconds(10), Map.of(1, createLoopCounters(10, 20, 0, 0)));
    history.addSample(Duration.ofSeconds(20), Map.of(1, createLoopCounters(20, 28, 2, 5)));

    assertThat(PhaseTime.create(history, "later", 10, 20).loopPercent())
        .containsExactly(new NodeTime(1, 20, 20, 0, 10, 50, 0, 0.2));
  }

  @Test
  void slowestRequestsHaveTheirOwnStages() {
    CounterHistory history = new CounterHistory();
    history.addSample(Duration.ZERO, Map.of());
    history.addSample(
        Duration.ofSeconds(1),
        Map.of(
            1,
                Map.of(
                    "raftgraph.request.samples{kind=write,max_us=4000}",
                    995.0,
                    "raftgraph.request.stage.seconds{kind=write,max_us=4000,stage=commit}",
                    995 * 0.003),
            2,
                Map.of(
                    "raftgraph.request.samples{kind=write,max_us=128000}",
                    5.0,
                    "raftgraph.request.stage.seconds{kind=write,max_us=128000,stage=queue}",
                    5 * 0.1)));

    assertThat(PhaseTime.create(history, "all", 0, 1).requestMs())
        .containsEntry(
            "write", new RequestTime(Map.of("commit", 3.0), Map.of("commit", 1.5, "queue", 50.0)));
  }

  /** For a node with two loops. */
  private static Map<String, Double> createLoopCounters(
      double elapsed, double cpu, double runQueue, double send) {
    return Map.of(
        "raftgraph.node.elapsed.seconds",
        elapsed,
        "raftgraph.loop.elapsed.seconds",
        2 * elapsed,
        "raftgraph.loop.cpu.seconds",
        cpu,
        "raftgraph.loop.run.queue.seconds",
        runQueue,
        "raftgraph.loop.send.seconds",
        send,
        NodeCounters.CPU_TIME_NS,
        1.25e9 * cpu);
  }
}
