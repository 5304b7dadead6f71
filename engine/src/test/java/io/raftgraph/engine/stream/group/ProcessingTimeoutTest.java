package io.raftgraph.engine.stream.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProcessingTimeoutTest {
  private static final Set<String> MEMBERS = Set.of("owner", "other");

  private final ProcessingTimeout timeout =
      new ProcessingTimeout(Duration.ofSeconds(60), Duration.ofSeconds(10));
  private long nowNs;

  @Test
  void memberIsExcludedOnceItsHandlerExceedsTheTimeout() {
    assertThat(isExcludedAt("owner", 60)).isFalse();
    assertThat(isExcludedAt("owner", 61)).isTrue();
    assertThat(isExcludedAt("owner", 0)).isFalse();
  }

  @Test
  void memberStaysUnlessAWorkingOneWouldRemain() {
    assertThat(isExcludedAt("owner", 61)).isTrue();
    assertThat(timeout.mustExclude("owner", Set.of("owner"))).isFalse();
    assertThat(isExcludedAt("other", 61)).isFalse();
  }

  @Test
  void slowCallDoublesTheTimeoutUntilSuchCallsEnd() {
    isExcludedAt("owner", 100);
    isExcludedAt("owner", 0);

    assertThat(isExcludedAt("other", 120)).isFalse();
    assertThat(timeout.mustExclude("other", Set.of("owner"))).isTrue();
    isExcludedAt("other", 0);
    assertThat(isExcludedAt("other", 121)).isTrue();

    nowNs += TimeUnit.SECONDS.toNanos(1201);
    assertThat(isExcludedAt("other", 61)).isTrue();
  }

  @Test
  void blockedMemberDoesNotExtendTheTimeoutOfAnother() {
    isExcludedAt("blocked", 100);
    isExcludedAt("blocked", 101);

    assertThat(isExcludedAt("owner", 61)).isTrue();
  }

  private boolean isExcludedAt(String member, int handlerTimeSeconds) {
    timeout.recordHeartbeat(member, TimeUnit.SECONDS.toMillis(handlerTimeSeconds), nowNs);
    return timeout.mustExclude(member, MEMBERS);
  }
}
