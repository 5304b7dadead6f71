package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.StreamBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchDispatcherTest {
  private static final ResumeToken START = new ResumeToken(1, 0, 5, 1, 10);

  private final List<ChangeEvent> events = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();
  private final BatchDispatcher dispatcher =
      new BatchDispatcher(
          0,
          false,
          new ChangeHandler() {
            @Override
            public void onChange(ChangeEvent event) {
              events.add(event);
            }

            @Override
            public void onToken(int shard, String token) {
              tokens.add(token);
            }
          },
          null,
          START.encode());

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

  @Test
  void mergedBatchesShareTheLastToken() throws Exception {
    dispatchBatches(encodeChange(11), encodeChange(12), encodeChange(13));

    assertThat(events).hasSize(3);
    assertThat(tokens).containsExactly(START.advanceTo(13).encode());
    assertThat(dispatcher.getBatchToken()).isEqualTo(tokens.get(0));
  }

  @Test
  void failureInAMergedBatchKeepsTheLastSavedToken() {
    assertThatThrownBy(() -> dispatchBatches(encodeChange(11), encodeChange(13)))
        .hasMessageContaining("sequence 13; expected 12");

    assertThat(tokens).isEmpty();
    assertThat(dispatcher.getBatchToken()).isEqualTo(START.encode());
  }

  @Test
  void batchWithPreferredNodesEndsAMerge() throws Exception {
    StreamBatch redirect =
        createBatch(11).setType(StreamBatch.Type.HEARTBEAT).addPreferredNodes(2).build();

    dispatchBatches(encodeChange(11), redirect.toByteArray(), encodeChange(12));

    assertThat(events).hasSize(1);
    assertThat(dispatcher.getPreferredNodes()).containsExactly(2);
  }

  private void dispatchBatches(byte[] first, byte[]... others) throws Exception {
    dispatcher.dispatchBatches(first, 0, first.length, new ArrayDeque<>(List.of(others))::poll);
  }

  private void dispatchBatch(boolean filtered, long lastSequence, long... sequences)
      throws Exception {
    byte[] encoded = createBatch(lastSequence, sequences).build().toByteArray();
    new BatchDispatcher(0, filtered, events::add, null, START.encode())
        .dispatchBatches(encoded, 0, encoded.length, () -> null);
  }

  private static byte[] encodeChange(long sequence) {
    return createBatch(sequence, sequence).build().toByteArray();
  }

  private static StreamBatch.Builder createBatch(long lastSequence, long... sequences) {
    StreamBatch.Builder batch =
        StreamBatch.newBuilder()
            .setLastSequence(lastSequence)
            .setToken(START.advanceTo(lastSequence).encode());
    for (long sequence : sequences) {
      batch.addChangesBuilder().setSequence(sequence);
    }
    return batch;
  }
}
