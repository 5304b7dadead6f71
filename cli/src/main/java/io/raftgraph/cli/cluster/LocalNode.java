package io.raftgraph.cli.cluster;

/**
 * One node of a {@link LocalCluster}, as listed in {@code cluster.json}.
 *
 * @param pid the process of the node's last start; 0 before its first
 * @param cpuList the argument of {@code taskset -c}; empty if the node is not pinned
 */
public record LocalNode(
    int id,
    String rack,
    long pid,
    String grpcAddress,
    String httpAddress,
    String peerAddress,
    String dataDirectory,
    String cpuList) {

  LocalNode withPid(long newPid) {
    return new LocalNode(
        id, rack, newPid, grpcAddress, httpAddress, peerAddress, dataDirectory, cpuList);
  }
}
