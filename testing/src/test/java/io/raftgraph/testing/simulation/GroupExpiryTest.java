package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class GroupExpiryTest {
  @Test
  void membersThatExpireTogetherCostOneGeneration() {
    try (ScriptedStreams streams = new ScriptedStreams(3, Map.of())) {
      long generation = 0;
      long startNs = streams.scheduler.getNowNs();
      for (int member = 0; member < 200; member++) {
        generation = streams.joinGroup("large", "m" + member, From.EARLIEST).getGeneration();
      }
      // Sessions are checked once a second, and each check may remove some of the members.
      long checkCount =
          Math.ceilDiv(streams.scheduler.getNowNs() - startNs, Scheduler.SECOND_NS) + 1;
      assertThat(checkCount).isLessThan(10);
      streams.scheduler.runFor(15 * Scheduler.SECOND_NS);
      assertThat(streams.joinGroup("large", "next", From.EARLIEST).getGeneration() - generation)
          .isBetween(2L, checkCount + 1);
    }
  }
}
