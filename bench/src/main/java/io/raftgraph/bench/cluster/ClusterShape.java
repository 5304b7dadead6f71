package io.raftgraph.bench.cluster;

import java.util.List;

/**
 * The nodes of a cluster with 3 racks and 3 replicas.
 *
 * @param cpuLists one {@code taskset} list per node, or empty to leave the nodes unpinned
 * @param isSecured whether the nodes use TLS and tokens, and run without privileges
 * @param allowsNetworkFaults whether the nodes support {@link SlowFault#DELAY} and {@link
 *     SlowFault#BANDWIDTH}
 */
public record ClusterShape(
    int nodeCount,
    int shardCount,
    List<String> cpuLists,
    boolean isSecured,
    boolean allowsNetworkFaults) {
  public ClusterShape(int nodeCount, int shardCount, List<String> cpuLists) {
    this(nodeCount, shardCount, cpuLists, false, false);
  }
}
