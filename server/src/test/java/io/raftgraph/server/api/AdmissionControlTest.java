package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final long EPOCH_NS = AdmissionControl.EPOCH_NS;

  private final AdmissionControl admission = new AdmissionControl(2, 3, 100);

  @Test
  void activeLimitRefusesUntilARequestIsAnswered() {
    assertThat(admission.tryAdmit(0, 1)).isTrue();
    assertThat(admission.tryAdmit(EPOCH_NS, 1)).isTrue();
    assertThat(admission.tryAdmit(EPOCH_NS, 1)).isFalse();

    admission.release(0, 1);

    assertThat(admission.tryAdmit(EPOCH_NS, 1)).isTrue();
  }

  @Test
  void stalledRequestsCountOnlyAgainstThePendingLimit() {
    admission.tryAdmit(0, 1);
    admission.tryAdmit(0, 1);

    assertThat(admission.tryAdmit(2 * EPOCH_NS, 1)).isTrue();
    assertThat(admission.tryAdmit(9 * EPOCH_NS, 1)).isFalse();
    admission.release(0, 1);
    assertThat(admission.tryAdmit(9 * EPOCH_NS, 1)).isTrue();
  }

  @Test
  void requestAboveTheByteLimitIsAdmittedOnlyAlone() {
    assertThat(admission.tryAdmit(0, 500)).isTrue();
    assertThat(admission.tryAdmit(0, 1)).isFalse();

    admission.release(0, 500);

    assertThat(admission.tryAdmit(0, 1)).isTrue();
    assertThat(admission.tryAdmit(0, 500)).isFalse();
  }
}
