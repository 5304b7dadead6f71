package io.raftgraph.bulk.policy;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import java.util.Map;
import java.util.TreeMap;

/** Reads the TTLs that backups and exports carry. */
public final class EdgeTtls {
  private EdgeTtls() {}

  public static Map<String, Long> readTtlMsByLabel(RaftGraphClient client) {
    Map<String, Long> ttlMsByLabel = new TreeMap<>();
    client
        .call(
            MaintenanceServiceGrpc.getListEdgeTtlsMethod().toBuilder().setSafe(true).build(),
            ListEdgeTtlsRequest.getDefaultInstance())
        .getTtlsList()
        .forEach(ttl -> ttlMsByLabel.put(ttl.getLabel(), ttl.getTtlMs()));
    return ttlMsByLabel;
  }
}
