package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionControlTest {

  private final AdmissionControl admission = new AdmissionControl(3, 100);

  @Test
  void countLimitHoldsUntilARequestIsAnswered() {
    assertThat(admission.tryAdmit(1) && admission.tryAdmit(2) && admission.tryAdmit(3)).isTrue();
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
