package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.StreamBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchDispatcherTest {
  private static final ResumeToken START = new ResumeToken(1, 0, 5, 1, 10);

  private final List<ChangeEvent> events = new ArrayList<>();

  @Test
  void eachEventHasTheTokenOfItsOwnSequence() throws Exception {
    dispatchBatch(false, 12, 11, 12);

    assertThat(events)
        .map(event -> ResumeToken.decode(event.getToken()).sequence())
        .containsExactly(11L, 12L);
    assertThat(events).map(event -> event.getChange().getSequence()).containsExactly(11L, 12L);
  }

  @Test
  void gapStopsDeliveryBeforeTheChangeAfterIt() {
    assertThatThrownBy(() -> dispatchBatch(false, 13, 11, 13))
        .hasMessageContaining("sequence 13; expected 12");
    assertThat(events).hasSize(1);
  }

  @Test
  void heartbeatAheadOfAnUndeliveredChangeIsRefused() {
    assertThatThrownBy(() -> dispatchBatch(false, 11))
        .hasMessageContaining("sequence 11; expected 10");
  }

  @Test
  void filteredStreamMaySkipButNotRepeat() {
    assertThatThrownBy(() -> dispatchBatch(true, 20, 15, 15))
        .hasMessageContaining("sequence 15; expected 16");
    assertThat(events).hasSize(1);
  }

  private void dispatchBatch(boolean filtered, long lastSequence, long... sequences)
      throws Exception {
    StreamBatch.Builder batch =
        StreamBatch.newBuilder()
            .setLastSequence(lastSequence)
            .setToken(START.advanceTo(lastSequence).encode());
    for (long sequence : sequences) {
      batch.addChangesBuilder().setSequence(sequence);
    }
    byte[] encoded = batch.build().toByteArray();
    new BatchDispatcher(0, filtered, events::add, START.encode())
        .dispatchBatch(encoded, 0, encoded.length);
  }
}
