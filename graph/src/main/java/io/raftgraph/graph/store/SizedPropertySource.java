package io.raftgraph.graph.store;

/** Properties that can be so large that the cost of a search depends on their size. */
public interface SizedPropertySource extends PropertySource {
  /** Searching this many bytes of properties costs about as much as reading one edge. */
  int BYTES_PER_COST_UNIT = 256;

  int getStoredPropertyBytes();

  /** Returns the encoded {@code PropertyMap}. */
  Slice properties();

  /** Returns the estimated cost of one pass over the properties, in units of reading one edge. */
  default int getSearchCost() {
    return getStoredPropertyBytes() / BYTES_PER_COST_UNIT;
  }
}
