package io.raftgraph.cli.bulk;

import io.raftgraph.cli.common.EdgeTtls;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Schema;
import java.util.Map;

/** The TTLs and the schema of a cluster or an export. */
record Policies(Map<String, Long> ttlMsByLabel, Schema schema) {
  static final Policies NONE = new Policies(Map.of(), Schema.getDefaultInstance());

  static Policies readFromCluster(RaftGraphClient client) {
    Map<String, Long> ttlMsByLabel = EdgeTtls.readTtlMsByLabel(client);
    return new Policies(ttlMsByLabel, client.getSchema().getSchema());
  }

  boolean hasSchema() {
    return !schema.equals(Schema.getDefaultInstance());
  }
}
