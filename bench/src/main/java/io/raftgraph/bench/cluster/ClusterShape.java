package io.raftgraph.bench.cluster;

import java.util.List;

/**
 * The nodes of a cluster with 3 racks and 3 replicas.
 *
 * @param cpuLists one {@code taskset} list per node, or empty to leave the nodes unpinned
 * @param indexNodeCount how many of the first nodes hold a traversal index; racks alternate
 * @param isSecured whether the nodes use TLS and tokens, and run without privileges
 * @param allowsNetworkFaults whether the nodes support {@link SlowFault#DELAY} and {@link
 *     SlowFault#BANDWIDTH}
 */
public record ClusterShape(
    int nodeCount,
    int shardCount,
    List<String> cpuLists,
    int indexNodeCount,
    boolean isSecured,
    boolean allowsNetworkFaults) {
  public static final int RACK_COUNT = 3;

  public ClusterShape(int nodeCount, int shardCount, List<String> cpuLists) {
    this(nodeCount, shardCount, cpuLists, 0, false, false);
  }
}
