package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A probe tells whether a commit may still complete the pattern of a lock. */
final class MergeLockProbeTest {
  @AutoClose private final TestShard shard = new TestShard(0, 1);

  @Test
  void probeFailsOnlyForAHeldLockAndLeavesItHeld() {
    assertThat(sendAction("PROBE", 2)).containsExactly("UNCHANGED 0");
    sendAction("ACQUIRE", 1);

    assertThat(sendAction("PROBE", 2)).containsExactly("LOCK_NOT_HELD 0");
    assertThat(sendAction("RELEASE", 1)).containsExactly("UNCHANGED 0");
    assertThat(sendAction("PROBE", 2)).containsExactly("UNCHANGED 0");
  }

  @Test
  void probeFailsUntilTheLeasesOfAnEarlierLeaderHaveEnded() throws IOException {
    sendAction("ACQUIRE", 1);
    shard.commitAll();
    shard.failOver();

    assertThat(sendAction("PROBE", 2)).containsExactly("LOCK_NOT_HELD 0");
    shard.commitAll();
    shard.timeMs += 5000;
    assertThat(sendAction("PROBE", 2)).containsExactly("UNCHANGED 0");
  }

  private List<String> sendAction(String action, long holder) {
    return shard.write(
        "delete_edge {source <a> label: 'e' target <b> lock {action: %s name: 7 holder: %d}}"
            .formatted(action, holder));
  }
}
