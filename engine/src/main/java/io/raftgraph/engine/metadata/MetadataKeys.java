package io.raftgraph.engine.metadata;

import java.util.List;

/** The keys of the metadata values that operators set. They are never deleted. */
public final class MetadataKeys {
  public static final String CREDENTIAL_PREFIX = "credential/";
  public static final String EDGE_TTL_PREFIX = "edge-ttl/";
  public static final String RETENTION_POLICY = "retention/policy";

  static final List<String> PREFIXES =
      List.of(CREDENTIAL_PREFIX, EDGE_TTL_PREFIX, RETENTION_POLICY);

  private MetadataKeys() {}
}
