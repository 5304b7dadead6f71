package io.raftgraph.bench.workload;

/** How the payments are sent. */
public enum Variant {
  /** Short keys, unfiltered checks and few clients: a best case. */
  STANDARD,
  /** The keys, filters, request ids, clients and security of a real fraud team. */
  PRODUCTION;

  public boolean isProduction() {
    return this == PRODUCTION;
  }
}
