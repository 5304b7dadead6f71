package io.raftgraph.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import org.junit.jupiter.api.Test;

class DeliveryAuditTest {
  private final DeliveryAudit audit = new DeliveryAudit();

  @Test
  void reportsAnAcknowledgedPaymentUntilBothHalvesArrive() {
    audit.recordAcknowledgement("t1");
    deliverChange(1, Change.Operation.PUT_OUT_EDGE);
    assertThat(audit.listProblems()).containsExactly("PUT_IN_EDGE of t1 was not delivered");

    deliverChange(2, Change.Operation.PUT_IN_EDGE);
    assertThat(audit.listProblems()).isEmpty();
  }

  @Test
  void reportsGapsAndRepeats() {
    deliverChange(1, Change.Operation.PUT_OUT_EDGE);
    deliverChange(3, Change.Operation.PUT_OUT_EDGE);

    assertThat(audit.listProblems())
        .containsExactly("shard 0 delivered sequence 3 after 1", "t1 was delivered twice");
  }

  private void deliverChange(long sequence, Change.Operation operation) {
    audit.recordChange(
        0,
        Change.newBuilder()
            .setSequence(sequence)
            .setOperation(operation)
            .setEdge(Edge.newBuilder().setKey("t1"))
            .build());
  }
}
