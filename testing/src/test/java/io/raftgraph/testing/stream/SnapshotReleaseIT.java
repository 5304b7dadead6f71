package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotReleaseIT {
  private static final Duration LEASE = Duration.ofSeconds(2);
  private static TestCluster cluster;

  private final CompletableFuture<String> beginToken = new CompletableFuture<>();
  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private final RecordingHandler handler =
      new RecordingHandler() {
        @Override
        public void onSnapshotBegin(int shard, String token) {
          beginToken.complete(token);
          unblocked.join();
        }
      };

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            options -> options.putSetting("stream.snapshot.lease", LEASE.toSeconds() + "s"));
    writeVertices(cluster, "release", 0, 40);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotLastsUntilTheHandlerHasFinishedItsBufferedRows(boolean hasGroup)
      throws InterruptedException {
    ConsumerBuilder builder = createBuilder();
    try (ChangeConsumer _ = (hasGroup ? builder.setGroup("release") : builder).start(handler)) {
      try {
        beginToken.join();
        assertThat(hasExpiredAfterTwoLeases()).isFalse();
      } finally {
        unblocked.complete(true);
      }

      waitUntilAsserted(() -> assertThat(hasExpiredAfterTwoLeases()).isTrue());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedConsumerKeepsItsSnapshotOnlyIfItIsResumable(boolean isResumable)
      throws InterruptedException {
    unblocked.cancel(false);
    ChangeConsumer consumer = createBuilder().setResumable(isResumable).start(handler);

    assertThatThrownBy(consumer::awaitCompletion).isInstanceOf(CancellationException.class);

    assertThat(hasExpiredAfterTwoLeases()).isEqualTo(!isResumable);
  }

  /** The rows exceed the consumer's buffer, so it resumes with a token inside the snapshot. */
  @Test
  void snapshotLastsAcrossAReconnect() throws InterruptedException {
    for (int index = 0; index < 40 * StreamFixtures.SHARD_COUNT; index++) {
      cluster
          .getClient()
          .write(
              Mutations.putVertex(
                  Elements.createVertexId("large", "k" + index),
                  Map.of("text", "x".repeat(40_000))));
    }
    CompletableFuture<String> endToken = new CompletableFuture<>();
    CompletableFuture<Boolean> endUnblocked = new CompletableFuture<>();
    RecordingHandler blockingHandler =
        new RecordingHandler() {
          @Override
          public void onSnapshotBegin(int shard, String token) {
            beginToken.complete(token);
            unblocked.join();
          }

          @Override
          public void onSnapshotEnd(int shard, String token) {
            endToken.complete(token);
            endUnblocked.join();
          }
        };
    try (ChangeConsumer _ = createBuilder().setShards(List.of(0)).start(blockingHandler)) {
      try {
        beginToken.join();
        cluster.killNodes(1, 2, 3);
        cluster.startNodes(1, 2, 3);
        unblocked.complete(true);
        endToken.join();
        assertThat(hasExpiredAfterTwoLeases()).isFalse();
      } finally {
        unblocked.complete(true);
        endUnblocked.complete(true);
      }

      waitUntilAsserted(() -> assertThat(hasExpiredAfterTwoLeases()).isTrue());
    }
  }

  @Test
  void snapshotLastsAfterARestartWithTheTokenOfItsEnd() throws InterruptedException {
    CompletableFuture<String> endToken = new CompletableFuture<>();
    RecordingHandler failingHandler =
        new RecordingHandler() {
          @Override
          public void onSnapshotBegin(int shard, String token) {
            beginToken.complete(token);
          }

          @Override
          public void onSnapshotEnd(int shard, String token) {
            endToken.complete(token);
            throw new CancellationException();
          }
        };
    ChangeConsumer failed =
        createBuilder().setShards(List.of(1)).setResumable(true).start(failingHandler);
    assertThatThrownBy(failed::awaitCompletion).isInstanceOf(CancellationException.class);
    RecordingHandler blockingHandler =
        new RecordingHandler() {
          @Override
          public void onToken(int shard, String token) {
            unblocked.join();
          }
        };
    ConsumerBuilder builder =
        createBuilder().setShards(List.of(1)).setTokens(Map.of(1, endToken.join()));
    try (ChangeConsumer _ = builder.start(blockingHandler)) {
      try {
        assertThat(hasExpiredAfterTwoLeases()).isFalse();
      } finally {
        unblocked.complete(true);
      }

      waitUntilAsserted(() -> assertThat(hasExpiredAfterTwoLeases()).isTrue());
    }
  }

  private static ConsumerBuilder createBuilder() {
    return ChangeConsumer.newBuilder(cluster.getClient()).setStart(StartPosition.snapshot());
  }

  private boolean hasExpiredAfterTwoLeases() throws InterruptedException {
    // The subject of these tests is the passing of time. Pins are checked once a second.
    Thread.sleep(LEASE.multipliedBy(2).plusSeconds(1));
    SubscribeRequest probe =
        SubscribeRequest.newBuilder()
            .setShard(ResumeToken.decode(beginToken.join()).shard())
            .setToken(beginToken.join())
            .setFollow(false)
            .setExplicitRelease(true)
            .build();
    StreamBatch first =
        ChangeStreamsGrpc.newBlockingStub(cluster.getClient().getChannel(1))
            .subscribe(probe)
            .next();
    return first.getError().getCode() == ErrorCode.TOKEN_EXPIRED;
  }
}
