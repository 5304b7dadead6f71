package io.raftgraph.engine.metadata;

/** The keys of the metadata values that operators set. They are never deleted. */
public final class MetadataKeys {
  public static final String CREDENTIAL_PREFIX = "credential/";
  public static final String EDGE_TTL_PREFIX = "edge-ttl/";
  public static final String RETENTION_POLICY = "retention/policy";

  private MetadataKeys() {}
}
