package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.ClientCredentials;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The layout of a new {@link LocalCluster}. */
public final class ClusterOptions {
  public static final int DEFAULT_SHARD_COUNT = 64;
  public static final int DEFAULT_REPLICA_COUNT = 3;

  int nodeCount = 3;
  int shardCount = DEFAULT_SHARD_COUNT;
  int rackCount = 3;
  int indexNodeCount;
  boolean hasDedicatedIndexNodes;
  OptionalInt replicaCount = OptionalInt.empty();
  int basePort = 7400;
  boolean isDetached;
  boolean isEmpty;
  NodeProgram program = NodeProgram.DEFAULT;
  ClientCredentials credentials = ClientCredentials.NONE;
  final List<String> jvmOptions = new ArrayList<>();
  final Map<Integer, String> cpuListByNode = new HashMap<>();
  private final Map<String, String> settings = new HashMap<>();
  private final Map<Integer, Map<String, String>> settingsByNode = new HashMap<>();

  public int getNodeCount() {
    return nodeCount;
  }

  /** Sets the number of nodes. Their ids start at 1. */
  public ClusterOptions setNodeCount(int nodeCount) {
    this.nodeCount = nodeCount;
    return this;
  }

  public ClusterOptions setShardCount(int shardCount) {
    this.shardCount = shardCount;
    return this;
  }

  /** Sets the number of racks. Nodes are assigned to rack-1, rack-2, ... in round robin. */
  public ClusterOptions setRackCount(int rackCount) {
    this.rackCount = rackCount;
    return this;
  }

  /** Gives the first {@code indexNodeCount} nodes a traversal index. The default is 0. */
  public ClusterOptions setIndexNodeCount(int indexNodeCount) {
    this.indexNodeCount = indexNodeCount;
    return this;
  }

  /** Sets whether the index nodes hold no replicas. By default they do. */
  public ClusterOptions setDedicatedIndexNodes(boolean hasDedicatedIndexNodes) {
    this.hasDedicatedIndexNodes = hasDedicatedIndexNodes;
    return this;
  }

  /** Sets the replicas per shard. The default is 3, or the node count if that is lower. */
  public ClusterOptions setReplicaCount(int replicaCount) {
    this.replicaCount = OptionalInt.of(replicaCount);
    return this;
  }

  /** Sets the first port. Each node takes the next three, for gRPC, HTTP and its peers. */
  public ClusterOptions setBasePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  public int getBasePort() {
    return basePort;
  }

  /** Lets the nodes outlive this JVM and its terminal. By default they are killed when it exits. */
  public ClusterOptions setDetached(boolean isDetached) {
    this.isDetached = isDetached;
    return this;
  }

  /** Leaves the nodes outside any cluster, as a restore from an archive needs them. */
  public ClusterOptions setEmpty(boolean isEmpty) {
    this.isEmpty = isEmpty;
    return this;
  }

  /** Sets how the launcher connects if the settings enable TLS or authentication. */
  public ClusterOptions setCredentials(ClientCredentials credentials) {
    this.credentials = credentials;
    return this;
  }

  public ClusterOptions setProgram(NodeProgram program) {
    this.program = program;
    return this;
  }

  /** Adds JVM options for every node. They follow the defaults, and so override them. */
  public ClusterOptions addJvmOptions(List<String> options) {
    jvmOptions.addAll(options);
    return this;
  }

  /** Pins a node to {@code cpuList}, in the syntax of {@code taskset -c}, such as 0-3. */
  public ClusterOptions setCpuList(int nodeId, String cpuList) {
    cpuListByNode.put(nodeId, cpuList);
    return this;
  }

  public ClusterOptions putSetting(String key, String value) {
    settings.put(key, value);
    return this;
  }

  public ClusterOptions putNodeSetting(int nodeId, String key, String value) {
    settingsByNode.computeIfAbsent(nodeId, _ -> new HashMap<>()).put(key, value);
    return this;
  }

  Map<String, String> getSettings(int nodeId) {
    Map<String, String> merged = new HashMap<>(settings);
    merged.putAll(settingsByNode.getOrDefault(nodeId, Map.of()));
    return merged;
  }
}
