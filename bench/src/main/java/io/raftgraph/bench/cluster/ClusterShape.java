package io.raftgraph.bench.cluster;

import java.util.List;

/**
 * The nodes of a cluster with 3 racks and 3 replicas.
 *
 * @param cpuLists one {@code taskset} list per node, or empty to leave the nodes unpinned
 */
public record ClusterShape(int nodeCount, int shardCount, List<String> cpuLists) {}
