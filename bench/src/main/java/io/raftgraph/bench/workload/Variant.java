package io.raftgraph.bench.workload;

/** How the payments are sent. */
public enum Variant {
  /** Short keys, unfiltered checks and few clients: a best case. */
  STANDARD,
  /** The keys, filters, request ids, clients and security of a real fraud team. */
  PRODUCTION,
  /**
   * {@link #PRODUCTION} with weaker promises: reads may lag by {@link #MAX_LAG_MS}, and an edge is
   * acknowledged before its in half is saved.
   */
  RELAXED;

  public static final int MAX_LAG_MS = 250;

  /** Returns whether the data and the traversals are those of {@link #PRODUCTION}. */
  public boolean isProduction() {
    return this != STANDARD;
  }

  public boolean isRelaxed() {
    return this == RELAXED;
  }
}
