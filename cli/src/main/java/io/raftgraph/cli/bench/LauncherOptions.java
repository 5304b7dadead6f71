package io.raftgraph.cli.bench;

import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.fault.NetworkFaultExtension;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.cluster.LocalCluster;
import io.raftgraph.cli.cluster.NodeProgram;
import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.security.LoopbackSecurity;
import io.raftgraph.engine.index.IndexSettings;
import io.raftgraph.server.config.ServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a benchmark that starts its own cluster, and the launcher that they configure. */
public final class LauncherOptions implements ClusterControl.Launcher {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Where clusters are created; their logs stay there. Default: a temporary directory.")
  @Nullable Path directory;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The nodes' first port. Default: a free range.")
  @Nullable Integer basePort;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A node setting. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for the nodes. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--server-home",
      paramLabel = "DIR",
      description = "An unpacked release or built checkout that the nodes run. Default: this one.")
  @Nullable Path serverHome;

  @Option(
      names = "--dedicated-index-nodes",
      description = "The index nodes hold no replicas, so at least three other nodes are needed.")
  boolean hasDedicatedIndexNodes;

  @Override
  public ClusterControl startCluster(ClusterShape shape) throws IOException {
    return startCluster(shape, ClientCredentials.NONE);
  }

  /**
   * Uses {@code credentials} only if {@code --set} enables TLS, because they may come from the
   * environment.
   */
  ClusterControl startCluster(ClusterShape shape, ClientCredentials credentials)
      throws IOException {
    Path clusterDirectory =
        directory == null
            ? Files.createTempDirectory("raftgraph-")
            : Files.createTempDirectory(Files.createDirectories(directory), "cluster-");
    PortRange ports = PortRange.reserve();
    ClusterOptions options =
        new ClusterOptions()
            .setNodeCount(shape.nodeCount())
            .setShardCount(shape.shardCount())
            .setIndexNodeCount(shape.indexNodeCount())
            .setDedicatedIndexNodes(hasDedicatedIndexNodes)
            .setBasePort(basePort == null ? ports.getBasePort() : basePort)
            .setCredentials(
                settings.containsKey(ServerSettings.TLS_CERTIFICATE.key())
                    ? credentials
                    : ClientCredentials.NONE)
            .setProgram(
                new NodeProgram(
                    serverHome,
                    shape.isSecured(),
                    shape.allowsNetworkFaults() ? NetworkFaultExtension.getClassPath() : List.of()))
            .addJvmOptions(jvmOptions);
    if (shape.allowsNetworkFaults()) {
      options.addJvmOptions(NetworkFaultExtension.createJvmOptions(clusterDirectory));
    }
    if (shape.isSecured()) {
      LoopbackSecurity security = LoopbackSecurity.create(clusterDirectory);
      security.settings().forEach(options::putSetting);
      options.setCredentials(security.credentials());
    }
    settings.forEach(options::putSetting);
    for (int i = 0; i < shape.cpuLists().size(); i++) {
      options.setCpuList(i + 1, shape.cpuLists().get(i));
    }
    try {
      return new DisposableCluster(
          LocalCluster.create(clusterDirectory, options),
          ports,
          directory == null ? clusterDirectory : null);
    } catch (RuntimeException failure) {
      ports.close();
      throw failure;
    }
  }

  /** Returns false if the nodes run a release without the traversal index. */
  public boolean supportsIndex() {
    return serverHome == null
        || NodeProgram.hasSetting(serverHome, IndexSettings.IS_INDEX_NODE.key());
  }
}
