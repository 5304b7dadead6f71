package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.raftgraph.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The header that restricts a call to one cluster, because a node of another one may take over an
 * address. Its value is {@code ClusterMap.cluster_id} as an unsigned decimal number.
 */
public final class ClusterIdHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

  private ClusterIdHeader() {}

  /**
   * Refuses a call that names another cluster.
   *
   * @param headerValue null accepts every cluster
   * @param nodeClusterId 0 if the node is in no cluster
   * @throws RaftGraphException UNAVAILABLE if the two differ, so that the client tries another node
   */
  public static void checkCluster(@Nullable String headerValue, long nodeClusterId) {
    if (headerValue != null && !headerValue.equals(Long.toUnsignedString(nodeClusterId))) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          nodeClusterId == 0
              ? "the node has not joined a cluster yet; retry on another node"
              : "the node belongs to another cluster than this client's raftgraph-cluster-id; if"
                  + " the cluster was replaced, create a new client");
    }
  }
}
