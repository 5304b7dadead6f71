package io.raftgraph.engine.admission;

/** The classes of reads and writes, from the most urgent to the least. */
public enum RequestPriority {
  /** Somebody waits for the answer. The default. */
  LIVE,
  /** A live request that a node has refused before, and that is therefore late already. */
  DEFERRED,
  /** Only throughput matters, as for an import or a scan. */
  BULK;

  public static RequestPriority of(boolean isBulk, boolean wasRefused) {
    if (isBulk) {
      return BULK;
    }
    return wasRefused ? DEFERRED : LIVE;
  }
}
