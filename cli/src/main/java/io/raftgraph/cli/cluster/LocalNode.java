package io.raftgraph.cli.cluster;

import java.util.Objects;

/**
 * One node of a {@link LocalCluster}, as listed in {@code cluster.json}.
 *
 * @param pid the process of the node's last start; 0 before its first
 * @param boltAddress empty if the node has no Bolt listener
 * @param cpuList the argument of {@code taskset -c}; empty if the node is not pinned
 */
public record LocalNode(
    int id,
    String rack,
    long pid,
    String grpcAddress,
    String httpAddress,
    String boltAddress,
    String peerAddress,
    String dataDirectory,
    String cpuList) {

  public LocalNode {
    // A file of release 0.3.0 has none.
    boltAddress = Objects.requireNonNullElse(boltAddress, "");
  }

  LocalNode withPid(long newPid) {
    return new LocalNode(
        id,
        rack,
        newPid,
        grpcAddress,
        httpAddress,
        boltAddress,
        peerAddress,
        dataDirectory,
        cpuList);
  }
}
