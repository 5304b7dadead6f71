package io.raftgraph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bench.workload.Variant;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.PropertyMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteCheckerTest {
  private final SimulatedRun run = new SimulatedRun(Variant.STANDARD);

  @Test
  void reportsAnAcknowledgedWriteThatIsNotInTheStream() {
    run.streamFault = changes -> changes.remove(findChange(changes, Change.Operation.PUT_VERTEX));

    assertViolation("but has no change");
  }

  @Test
  void reportsAMissingInHalf() {
    run.streamFault =
        changes -> changes.remove(findChange(changes, Change.Operation.DELETE_IN_EDGE));

    assertViolation("only one half");
  }

  @Test
  void reportsAWriteThatTookEffectTwice() {
    run.streamFault =
        changes -> changes.add(changes.getFirst().toBuilder().setSequence(1_000_000).build());

    assertViolation("twice");
  }

  @ParameterizedTest
  @EnumSource(names = {"PUT_VERTEX", "PUT_OUT_EDGE", "PUT_IN_EDGE", "DELETE_OUT_EDGE"})
  void reportsAWrongBeforeImage(Change.Operation operation) {
    run.streamFault =
        changes -> {
          int index = findChange(changes, operation);
          changes.set(
              index,
              changes.get(index).toBuilder().setBefore(PropertyMap.getDefaultInstance()).build());
        };

    assertViolation("differs from");
  }

  @Test
  void reportsAChangeThatNoPaymentCaused() {
    run.streamFault =
        changes ->
            changes.add(
                Change.newBuilder()
                    .setSequence(1_000_000)
                    .setVertex(Elements.createVertexId("account", "a1"))
                    .build());

    assertViolation("belongs to no payment");
  }

  @Test
  void reportsARefusedWriteThatTookEffect() {
    run.paymentsReportedAsRefused.addAll(List.of(1, 2));

    assertViolation("reported as not applied");
  }

  private void assertViolation(String expectedText) {
    run.runAndCheck(200);
    assertThat(run.violations.getExamples()).first().asString().contains(expectedText);
  }

  private static int findChange(List<Change> changes, Change.Operation operation) {
    return changes.stream().map(Change::getOperation).toList().indexOf(operation);
  }
}
