package io.raftgraph.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.cli.common.ClientCredentials;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentClusterStartIT {
  @Test
  void commandsOnANewDirectoryCreateOneCluster(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reserve();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Callable<CommandResult> command =
          () ->
              CommandResult.run(
                  "cluster",
                  "start",
                  "--dir=" + directory,
                  "--nodes=1",
                  "--shards=1",
                  "--base-port=" + ports.getBasePort(),
                  "--set=node.event_loops=1",
                  "--jvm-option=-Xmx512m");

      for (Future<CommandResult> result : executor.invokeAll(List.of(command, command))) {
        result.get().requireSuccess();
      }

      assertThat(LocalCluster.open(directory, ClientCredentials.NONE).isRunning(1)).isTrue();
    } finally {
      if (LocalCluster.exists(directory)) {
        LocalCluster.open(directory, ClientCredentials.NONE).destroy();
      }
    }
  }
}
