package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowHandlerIT {
  @Test
  void heartbeatsOfIdleShardsDoNotStarveABusyShard(@TempDir Path directory) {
    int changeCount = 20;
    int shardCount = 16;

    assertThat(countTokensUntilLastChange(directory, shardCount, changeCount, 80))
        .isLessThan(changeCount * shardCount / 2);
  }

  @Test
  void busyShardCatchesUpAlthoughOneTokenPerShardTakesOverTenSeconds(@TempDir Path directory) {
    int shardCount = 24;

    assertThat(countTokensUntilLastChange(directory, shardCount, 100, 500))
        .isLessThanOrEqualTo(4 * shardCount);
  }

  private static int countTokensUntilLastChange(
      Path directory, int shardCount, int changeCount, long tokenDurationMs) {
    AtomicInteger handledCount = new AtomicInteger();
    AtomicInteger tokenCount = new AtomicInteger();
    ChangeHandler handler =
        new ChangeHandler() {
          @Override
          public void onChange(ChangeEvent event) {
            handledCount.incrementAndGet();
          }

          @Override
          public void onToken(int shard, String token) throws InterruptedException {
            tokenCount.incrementAndGet();
            Thread.sleep(tokenDurationMs);
          }
        };
    try (TestCluster cluster =
            TestCluster.start(
                directory, options -> options.setNodeCount(1).setShardCount(shardCount));
        ChangeConsumer _ =
            ChangeConsumer.newBuilder(cluster.getClient())
                .setStart(StartPosition.earliest())
                .start(handler)) {
      await().atMost(TestCluster.TIMEOUT).until(() -> tokenCount.get() >= shardCount);
      for (long count = 0; count < changeCount; count++) {
        cluster
            .getClient()
            .write(
                Mutations.putVertex(
                    Elements.createVertexId("account", "busy"), Map.of("count", count)));
        // Each change gets its own batch.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
      }
      await().atMost(TestCluster.TIMEOUT).until(() -> handledCount.get() == changeCount);
      return tokenCount.get();
    }
  }

  @Test
  void heartbeatsDoNotAccumulateWhileTheHandlerRuns(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> handlerStart = new CompletableFuture<>();
    CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
    CompletableFuture<Integer> tokenCountAtChange = new CompletableFuture<>();
    ChangeHandler handler =
        new ChangeHandler() {
          private int tokenCount;

          @Override
          public void onChange(ChangeEvent event) {
            tokenCountAtChange.complete(tokenCount);
          }

          @Override
          public void onToken(int shard, String token) {
            tokenCount++;
            handlerStart.complete(null);
            handlerEnd.join();
          }
        };
    try (TestCluster cluster =
            TestCluster.start(directory, options -> options.setNodeCount(1).setShardCount(1));
        ChangeConsumer _ =
            ChangeConsumer.newBuilder(cluster.getClient())
                .setStart(StartPosition.latest())
                .start(handler)) {
      try {
        handlerStart.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        Thread.sleep(6000);
        StreamFixtures.writeVertices(cluster, "account", 0, 1);
      } finally {
        handlerEnd.complete(null);
      }

      assertThat(tokenCountAtChange.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .isLessThan(5);
    }
  }
}
