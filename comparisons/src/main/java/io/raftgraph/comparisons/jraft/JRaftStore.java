package io.raftgraph.comparisons.jraft;

import io.netty.channel.EventLoop;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.GrpcThreads;
import io.raftgraph.comparisons.harness.PeerProcesses;
import io.raftgraph.comparisons.harness.VertexStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Three {@link JRaftServer} processes, and clients that send each group's writes to its leader. */
final class JRaftStore implements VertexStore {
  private final PeerProcesses processes = new PeerProcesses();
  private final GrpcThreads threads;
  private final List<JRaftWriter> writers = new ArrayList<>();

  JRaftStore(ComparisonOptions options, CpuPlan cpuPlan, Keys keys, int groupCount)
      throws IOException, InterruptedException {
    threads = new GrpcThreads(options.threadCount);
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      processes.startNode(cpuPlan, node, createCommand(node, groupCount));
    }
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      Path readyFile = getDataDirectory(node).resolve(JRaftServer.READY_FILE);
      processes.retryUntilReady(() -> Files.size(readyFile));
    }
    for (int i = 0; i < options.threadCount; i++) {
      EventLoop loop = threads.getNextLoop();
      writers.add(
          new JRaftWriter(
              loop,
              keys,
              groupCount,
              node ->
                  threads.createChannel(
                      loop, processes.getPort(JRaftServer.CLIENT_PORT_OFFSET + node))));
    }
  }

  @Override
  public List<? extends Writer> getWriters() {
    return writers;
  }

  @Override
  public void close() {
    threads.close();
    processes.close();
  }

  private List<String> createCommand(int node, int groupCount) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xms4g",
        "-Xmx4g",
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=10",
        "-XX:+PerfDisableSharedMem",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dlogging.path=" + getDataDirectory(node),
        "-cp",
        System.getProperty("java.class.path"),
        JRaftServer.class.getName(),
        Integer.toString(node),
        Integer.toString(groupCount),
        Integer.toString(processes.getPort(0)),
        getDataDirectory(node).toString());
  }

  private Path getDataDirectory(int node) {
    return processes.getDirectory().resolve("node-" + node);
  }
}
