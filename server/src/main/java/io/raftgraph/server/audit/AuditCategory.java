package io.raftgraph.server.audit;

/** A series of files with a size limit of its own, so that no category evicts another. */
enum AuditCategory {
  ADMIN(4),
  ERASURES(9),
  POLLS(1),
  DENIED(1),
  UNAUTHENTICATED(1);

  private static final int TOTAL_WEIGHT = 16;

  private final int weight;

  AuditCategory(int weight) {
    this.weight = weight;
  }

  long getMaxBytes(long totalBytes) {
    return totalBytes / TOTAL_WEIGHT * weight;
  }
}
