package io.raftgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Change;
import org.junit.jupiter.api.Test;

class RecordValuesTest {
  @Test
  void changeHasItsPrincipalAndRequestIdOnlyIfTheyWereRecorded() {
    Change change = Change.newBuilder().setOperation(Change.Operation.DELETE_OUT_EDGE).build();

    assertThat(RecordValues.convertChange(0, change)).doesNotContainKeys("principal", "request_id");
    assertThat(
            RecordValues.convertChange(
                0, change.toBuilder().setPrincipal("job").setRequestId("run-7").build()))
        .containsEntry("principal", "job")
        .containsEntry("request_id", "run-7");
  }
}
