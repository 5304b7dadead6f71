package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AsyncTeardownIT {
  @Test
  void helperHoldsOnlyItsPipeAndEndsWithTheNode(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, options -> options.setNodeCount(1).setReplicaCount(1))) {
      assumeFalse(
          Files.readString(directory.resolve("node-1/server.log"))
              .contains("async_teardown is not available"));
      List<ProcessHandle> helpers =
          ProcessHandle.of(cluster.getLauncher().getNode(1).pid())
              .orElseThrow()
              .children()
              .toList();
      assertThat(helpers).hasSize(1);
      File descriptors = new File("/proc/" + helpers.getFirst().pid() + "/fd");
      assertThat(descriptors.list()).hasSize(1);

      cluster.killNodes(1);

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(descriptors.list()).isNullOrEmpty());
    }
  }
}
