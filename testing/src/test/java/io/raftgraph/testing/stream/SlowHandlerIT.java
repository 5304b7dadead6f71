package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowHandlerIT {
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
