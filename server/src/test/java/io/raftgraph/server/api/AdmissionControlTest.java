package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final long EPOCH_NS = AdmissionControl.EPOCH_NS;

  private final AdmissionControl admission = new AdmissionControl(2, 3, 100);

  @Test
  void activeLimitHoldsUntilARequestIsAnswered() {
    assertThat(admission.tryActivate(0)).isTrue();
    assertThat(admission.tryActivate(EPOCH_NS)).isTrue();
    assertThat(admission.tryActivate(EPOCH_NS)).isFalse();
    admission.deactivate(0);
    assertThat(admission.tryActivate(EPOCH_NS)).isTrue();
  }

  @Test
  void stalledRequestsCountOnlyAgainstThePendingLimit() {
    assertThat(admission.tryAdmit(1) && admission.tryActivate(0)).isTrue();
    assertThat(admission.tryAdmit(1) && admission.tryActivate(0)).isTrue();
    assertThat(admission.tryAdmit(1) && admission.tryActivate(2 * EPOCH_NS)).isTrue();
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
