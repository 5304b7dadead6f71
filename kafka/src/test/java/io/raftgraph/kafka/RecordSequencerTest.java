package io.raftgraph.kafka;

import static io.raftgraph.kafka.RecordSequencer.HEARTBEAT_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecordSequencerTest {
  private final RecordSequencer sequencer =
      new RecordSequencer("changes", ValueFormat.MAP, "all", Map.of(0, createOffset(7)));

  @Test
  void tokenThatAdvancesWithoutChangesIsPublishedOncePerInterval() {
    sequencer.addPosition(0, "stored", 0);
    assertThat(removeTokens()).isEmpty();

    sequencer.addPosition(0, "a", 0);
    sequencer.addPosition(0, "b", HEARTBEAT_INTERVAL_MS - 1);
    sequencer.addPosition(0, "c", HEARTBEAT_INTERVAL_MS);
    sequencer.addPosition(0, "c", 5 * HEARTBEAT_INTERVAL_MS);

    assertThat(removeTokens()).containsExactly("a", "c");
  }

  @Test
  void flushWaitsUntilTheLastPositionOfEveryShardIsStored() {
    sequencer.addValue(0, "a", Map.of(), 0);
    sequencer.addPosition(0, "b", 0);
    sequencer.addValue(1, "c", Map.of(), 0);
    CompletableFuture<Void> flush = new CompletableFuture<>();

    sequencer.addFlush(flush, 0);
    sequencer.addValue(1, "d", Map.of(), 0);

    assertThat(removeTokens()).containsExactly("a", "c", "b", "d");
    sequencer.completeFlushes(Map.of(0, createOffset(9)));
    sequencer.completeFlushes(Map.of(0, createOffset(8), 1, createOffset(2)));
    assertThat(flush).isNotDone();
    sequencer.completeFlushes(Map.of(0, createOffset(9), 1, createOffset(1)));
    assertThat(flush).isCompleted();
    assertThat(sequencer.hasPendingFlushes()).isFalse();
  }

  @Test
  void flushNeverPublishesAPositionBeforeTheLastRecord() {
    sequencer.addValue(0, "a", Map.of(), 0);
    sequencer.addPosition(0, "b", 0);
    sequencer.addValue(0, "c", Map.of(), 0);

    sequencer.addFlush(new CompletableFuture<>(), 0);

    assertThat(removeTokens()).containsExactly("a", "c");
  }

  private static ShardOffset createOffset(long recordCount) {
    return new ShardOffset("stored", "all", recordCount);
  }

  private List<Object> removeTokens() {
    return sequencer.removeRecords().stream()
        .<Object>map(record -> record.sourceOffset().get("token"))
        .toList();
  }
}
