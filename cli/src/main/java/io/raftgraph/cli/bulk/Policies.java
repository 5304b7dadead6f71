package io.raftgraph.cli.bulk;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Schema;
import java.util.Map;
import java.util.TreeMap;

/** The TTLs and the schema of a cluster or an export. */
record Policies(Map<String, Long> ttlMsByLabel, Schema schema) {
  static final Policies NONE = new Policies(Map.of(), Schema.getDefaultInstance());

  static Policies readFromCluster(RaftGraphClient client) {
    Map<String, Long> ttlMsByLabel = new TreeMap<>();
    client
        .call(
            MaintenanceServiceGrpc.getListEdgeTtlsMethod().toBuilder().setSafe(true).build(),
            ListEdgeTtlsRequest.getDefaultInstance())
        .getTtlsList()
        .forEach(ttl -> ttlMsByLabel.put(ttl.getLabel(), ttl.getTtlMs()));
    return new Policies(ttlMsByLabel, client.getSchema().getSchema());
  }

  boolean hasSchema() {
    return !schema.equals(Schema.getDefaultInstance());
  }
}
