package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTimeoutIT {
  @Test
  void exportFailsWhileAShardHasNoMajority(@TempDir Path directory) {
    Path file = directory.resolve("graph.jsonl");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"))) {
      cluster.killNodes(2, 3);

      CompletableFuture<CommandResult> export =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("export", file.toString(), "--timeout=3s"));

      assertThat(export).succeedsWithin(TestCluster.TIMEOUT);
      assertThat(export.join().errorOutput()).contains("was unavailable for 3000 ms");
      assertThat(file).doesNotExist();
    }
  }
}
