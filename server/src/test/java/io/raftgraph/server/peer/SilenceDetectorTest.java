package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.server.peer.SilenceDetector.Action;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private final SilenceDetector detector = new SilenceDetector();

  @Test
  void sparseTrafficIsNeverProbed() {
    for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
      runTicks(1, true);
      assertThat(runTicks(9, false)).containsOnly(Action.NONE);
    }
  }

  @Test
  void peerThatAnswersProbesIsNotSuspectedAndProbesEnd() {
    runTicks(200, true);
    for (int probe = 0; probe < 10; probe++) {
      assertThat(runTicks(1, false)).doesNotContain(Action.SUSPECT);
      runTicks(1, true);
    }
    assertThat(runTicks(100, false)).containsOnly(Action.NONE);
  }

  @Test
  void thresholdStartsHighAndDecays() {
    runTicks(200, true);
    assertThat(countTicksUntilSuspicion()).isEqualTo(80);
    assertThat(runTicks(4000, true)).startsWith(Action.CLEAR_SUSPICION);
    assertThat(countTicksUntilSuspicion()).isEqualTo(10);
  }

  @Test
  void growingGapsOfAnOverloadedPeerCauseNoSuspicion() {
    runTicks(4000, true);
    for (int gapTicks = 4; gapTicks <= 64; gapTicks *= 4) {
      assertThat(runTicks(gapTicks, false)).doesNotContain(Action.SUSPECT);
      runTicks(100, true);
    }
    assertThat(countTicksUntilSuspicion()).isEqualTo(80);
  }

  private int countTicksUntilSuspicion() {
    return runTicks(100, false).indexOf(Action.SUSPECT) + 1;
  }

  private List<Action> runTicks(int count, boolean hasReceived) {
    return Stream.generate(() -> detector.onTick(hasReceived)).limit(count).toList();
  }
}
