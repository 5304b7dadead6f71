package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final long EPOCH_NS = ActiveLimit.EPOCH_NS;

  private final AdmissionControl admission = new AdmissionControl(3, 100);
  private final ActiveLimit activeLimit = new ActiveLimit(2);

  @Test
  void activeLimitHoldsUntilARequestIsAnswered() {
    assertThat(activeLimit.tryActivate(0)).isTrue();
    assertThat(activeLimit.tryActivate(EPOCH_NS)).isTrue();
    assertThat(activeLimit.tryActivate(EPOCH_NS)).isFalse();
    activeLimit.deactivate(0);
    assertThat(activeLimit.tryActivate(EPOCH_NS)).isTrue();
  }

  @Test
  void stalledRequestsCountOnlyAgainstThePendingLimit() {
    assertThat(admission.tryAdmit(1) && activeLimit.tryActivate(0)).isTrue();
    assertThat(admission.tryAdmit(1) && activeLimit.tryActivate(0)).isTrue();
    assertThat(admission.tryAdmit(1) && activeLimit.tryActivate(2 * EPOCH_NS)).isTrue();
    assertThat(admission.tryAdmit(1)).isFalse();
    admission.release(1);
    assertThat(admission.tryAdmit(1)).isTrue();
  }

  @Test
  void requestAboveTheByteLimitIsAdmittedOnlyAlone() {
    assertThat(admission.tryAdmit(500)).isTrue();
    assertThat(admission.tryAdmit(1)).isFalse();
    admission.release(500);
    assertThat(admission.tryAdmit(1)).isTrue();
    assertThat(admission.tryAdmit(500)).isFalse();
  }
}
