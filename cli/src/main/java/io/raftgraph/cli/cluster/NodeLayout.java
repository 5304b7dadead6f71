package io.raftgraph.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.engine.index.IndexSettings;
import io.raftgraph.server.config.ServerSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the ports, cores and memory of this machine among the nodes of a {@link LocalCluster}.
 */
public final class NodeLayout {
  private static final int PORTS_PER_NODE = 3;

  /** Gives node 1 of a default cluster 7687, the port that drivers assume. */
  private static final int BOLT_PORT_OFFSET = 287;

  private static final int MAX_PORT = 65535;
  private static final int MAX_EVENT_LOOPS = 4;
  private static final long MIN_HEAP_MIB = 256;
  private static final long MAX_HEAP_MIB = 6144;

  private NodeLayout() {}

  public static int getPeerPort(int basePort, int nodeId) {
    return getGrpcPort(basePort, nodeId) + 2;
  }

  /** Returns the JVM options of every node. The heaps together take a quarter of the memory. */
  static List<String> createJvmOptions(ClusterOptions options) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMib = Math.clamp(memoryMib / 4 / options.nodeCount, MIN_HEAP_MIB, MAX_HEAP_MIB);
    // Only nodes with CPUs of their own take their heap in advance, as production nodes do.
    String preTouchOption =
        options.cpuListByNode.isEmpty() ? "-XX:-AlwaysPreTouch" : "-XX:+AlwaysPreTouch";
    return Stream.concat(
            Stream.of(preTouchOption, "-Xmx" + heapMib + "m"), options.jvmOptions.stream())
        .toList();
  }

  /** Returns all settings of founding node {@code nodeId}. */
  static Map<String, String> createSettings(
      ClusterOptions options, String clusterName, int nodeId) {
    Map<String, String> settings =
        createIdentitySettings(
            options.basePort, nodeId, "rack-" + ((nodeId - 1) % options.rackCount + 1));
    settings.put(ServerSettings.CLUSTER_NAME.key(), clusterName);
    settings.put(
        ServerSettings.SEEDS.key(),
        IntStream.rangeClosed(1, options.nodeCount)
            .mapToObj(id -> formatAddress(getPeerPort(options.basePort, id)))
            .collect(Collectors.joining(",")));
    if (!options.cpuListByNode.containsKey(nodeId)) {
      int coreCount = Runtime.getRuntime().availableProcessors() / options.nodeCount;
      settings.put(
          ServerSettings.EVENT_LOOPS.key(),
          Integer.toString(Math.clamp(coreCount, 1, MAX_EVENT_LOOPS)));
    }
    if (nodeId <= options.indexNodeCount) {
      settings.put(IndexSettings.IS_INDEX_NODE.key(), "true");
      if (options.hasDedicatedIndexNodes) {
        settings.put(IndexSettings.HOLDS_REPLICAS.key(), "false");
      }
    }
    settings.putAll(options.getSettings(nodeId));
    return settings;
  }

  /** Returns the settings in which the nodes of a cluster differ. */
  static Map<String, String> createIdentitySettings(int basePort, int nodeId, String rack) {
    Map<String, String> settings = new HashMap<>();
    settings.put(ServerSettings.NODE_ID.key(), Integer.toString(nodeId));
    settings.put(ServerSettings.RACK.key(), rack);
    settings.put(ServerSettings.DATA_DIRECTORY.key(), "data");
    settings.put(
        ServerSettings.GRPC.listenAddress().key(), formatAddress(getGrpcPort(basePort, nodeId)));
    settings.put(
        ServerSettings.HTTP.listenAddress().key(),
        formatAddress(getGrpcPort(basePort, nodeId) + 1));
    settings.put(
        ServerSettings.PEER.listenAddress().key(), formatAddress(getPeerPort(basePort, nodeId)));
    return settings;
  }

  /**
   * Throws if a port of {@code nodeId} is in use; the launcher would take its owner for the node.
   */
  static void requireFreePorts(int basePort, int nodeId) {
    for (int port = getGrpcPort(basePort, nodeId); port <= getPeerPort(basePort, nodeId); port++) {
      // A killed process can release its directory lock before its sockets.
      int awaitedPort = port;
      Polling.waitUntil(Duration.ofSeconds(2), () -> isPortFree(awaitedPort));
      try {
        PortRange.bindPort(port).close();
      } catch (IOException e) {
        throw new CommandException(
            "node %d cannot use port %d (%s); free it, or create the cluster with another --base-port"
                .formatted(nodeId, port, e.getMessage()));
      }
    }
  }

  /**
   * Returns the Bolt address of {@code nodeId}, skipping ports that are in use, as by Neo4j, or in
   * {@code assignedAddresses}. The result is empty if no port is left.
   */
  static String findBoltAddress(int basePort, int nodeId, List<String> assignedAddresses) {
    return IntStream.rangeClosed(basePort + BOLT_PORT_OFFSET + nodeId - 1, MAX_PORT)
        .filter(port -> !assignedAddresses.contains(formatAddress(port)) && isPortFree(port))
        .mapToObj(NodeLayout::formatAddress)
        .findFirst()
        .orElse("");
  }

  private static boolean isPortFree(int port) {
    try {
      PortRange.bindPort(port).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public static int getGrpcPort(int basePort, int nodeId) {
    return basePort + PORTS_PER_NODE * (nodeId - 1);
  }

  private static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }
}
