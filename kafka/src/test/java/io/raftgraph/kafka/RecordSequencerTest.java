package io.raftgraph.kafka;

import static io.raftgraph.kafka.RecordSequencer.HEARTBEAT_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.ResumeToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecordSequencerTest {
  private final RecordSequencer sequencer =
      new RecordSequencer(
          "changes", ValueFormat.MAP, "all", Map.of(0, createOffset(7), 1, createOffset(0)));

  @Test
  void idleShardGetsOneHeartbeatPerInterval() {
    sequencer.addPosition(0, "stored", 0);
    sequencer.addPosition(0, "a", HEARTBEAT_INTERVAL_MS - 1);
    assertThat(removeTokens()).isEmpty();

    sequencer.addPosition(0, "b", HEARTBEAT_INTERVAL_MS);
    sequencer.addPosition(0, "b", 2 * HEARTBEAT_INTERVAL_MS - 1);
    sequencer.addPosition(0, "b", 2 * HEARTBEAT_INTERVAL_MS);

    assertThat(removeTokens()).containsExactly("b", "b");
  }

  @Test
  void firstTokenThatIsNotStoredIsPublishedAtOnce() {
    String firstToken = new ResumeToken(1, 2, 0, 0, 0).encode();
    sequencer.addPosition(0, "advanced", 0);
    sequencer.addPosition(2, firstToken, 0);

    assertThat(removeTokens()).containsExactly("advanced", firstToken);
  }

  @Test
  void recordsThatATransformationMayDropPostponeNoHeartbeat() {
    sequencer.addPosition(0, "stored", 0);
    sequencer.addValue(0, "a", new HashMap<>());
    sequencer.addPosition(0, "a", HEARTBEAT_INTERVAL_MS);

    assertThat(removeTokens()).containsExactly("a", "a");
  }

  @Test
  void flushWaitsUntilTheLastPositionOfEveryShardIsStored() {
    sequencer.addPosition(0, "stored", 0);
    sequencer.addValue(0, "a", new HashMap<>());
    sequencer.addPosition(0, "b", 0);
    sequencer.addValue(1, "c", new HashMap<>());
    CompletableFuture<Void> flush = new CompletableFuture<>();

    sequencer.addFlush(flush);
    sequencer.addValue(1, "d", new HashMap<>());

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
    sequencer.addPosition(0, "stored", 0);
    sequencer.addValue(0, "a", new HashMap<>());
    sequencer.addPosition(0, "b", 0);
    sequencer.addValue(0, "c", new HashMap<>());

    sequencer.addFlush(new CompletableFuture<>());

    assertThat(removeTokens()).containsExactly("a", "c");
  }

  private static ShardOffset createOffset(long recordCount) {
    return new ShardOffset("stored", "all", recordCount, new RecordPosition("h", 1, "", 0));
  }

  private List<Object> removeTokens() {
    return sequencer.removeRecords().stream()
        .<Object>map(record -> record.sourceOffset().get("token"))
        .toList();
  }
}
