package io.raftgraph.bulk.policy;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Schema;
import java.util.Map;

/** The TTLs and the schema of a cluster or an export. */
public record Policies(Map<String, Long> ttlMsByLabel, Schema schema) {
  public static final Policies NONE = new Policies(Map.of(), Schema.getDefaultInstance());

  public static Policies readFromCluster(RaftGraphClient client) {
    Map<String, Long> ttlMsByLabel = EdgeTtls.readTtlMsByLabel(client);
    return new Policies(ttlMsByLabel, client.getSchema().getSchema());
  }

  public boolean hasSchema() {
    return !schema.equals(Schema.getDefaultInstance());
  }
}
