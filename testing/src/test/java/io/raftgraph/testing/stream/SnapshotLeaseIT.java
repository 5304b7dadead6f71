package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.readLines;
import static io.raftgraph.testing.stream.StreamFixtures.selectLines;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotLeaseIT {
  private static final Duration LEASE = Duration.ofSeconds(4);

  @Test
  void snapshotLastsUntilTheHandlerHasFinishedItsBufferedRows(@TempDir Path directory)
      throws InterruptedException {
    CompletableFuture<String> beginToken = new CompletableFuture<>();
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    RecordingHandler handler =
        new RecordingHandler() {
          @Override
          public void onSnapshotBegin(int shard, String token) {
            beginToken.complete(token);
            unblocked.join();
          }
        };
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            options -> options.putSetting("stream.snapshot.lease", LEASE.toSeconds() + "s"))) {
      writeVertices(cluster, "lease", 0, 40);
      try (ChangeConsumer _ =
          ChangeConsumer.newBuilder(cluster.getClient())
              .setShards(List.of(0))
              .setStart(StartPosition.snapshot())
              .start(handler)) {
        String query = "token=" + beginToken.join();
        try {
          // The subject of this test is the passing of time.
          Thread.sleep(LEASE.multipliedBy(2));
          assertThat(selectLines(readLines(cluster, 1, query), "snapshot_row")).isNotEmpty();
        } finally {
          unblocked.complete(true);
        }

        // A read would renew the lease, so each attempt waits for a whole one.
        waitUntilAsserted(
            () -> {
              Thread.sleep(LEASE.multipliedBy(2));
              assertThat(readLines(cluster, 1, query).toString()).contains("TOKEN_EXPIRED");
            });
      }
    }
  }
}
