package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LargeEntryHistoryTest {
  private static final int READER_COUNT = 12;

  @Test
  void readersOfDifferentLargeEntriesAllAdvance() {
    Map<String, String> settings =
        Map.of("stream.history.rate", "1MiB", "stream.cache.size", "16KiB");
    try (BlockingCluster cluster = new BlockingCluster(1, settings)) {
      List<String> tokens = new ArrayList<>();
      for (int entry = 0; entry < READER_COUNT; entry++) {
        RecordingSubscriber latest =
            cluster.subscribe(
                1,
                SubscribeRequest.newBuilder()
                    .setFrom(SubscribeRequest.From.LATEST)
                    .setFollow(false));
        cluster.runUntil(() -> latest.isClosed);
        tokens.add(latest.getToken());
        String prefix = "account" + entry + "_";
        cluster.write(
            IntStream.range(0, 100)
                .mapToObj(
                    number ->
                        Mutations.putVertex(
                            BlockingCluster.findVertex(prefix + number, 0),
                            Map.of("note", "x".repeat(20_000))))
                .toList());
      }
      cluster.restartNode(1);
      cluster.runFor(Duration.ofSeconds(5));
      List<RecordingSubscriber> readers =
          tokens.stream()
              .map(token -> cluster.subscribe(1, SubscribeRequest.newBuilder().setToken(token)))
              .toList();
      cluster.runFor(Duration.ofSeconds(8));
      assertThat(readers).allMatch(reader -> !reader.isClosed && reader.changes.size() > 4);
    }
  }
}
