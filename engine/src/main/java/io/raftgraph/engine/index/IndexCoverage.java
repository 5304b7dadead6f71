package io.raftgraph.engine.index;

import io.raftgraph.engine.index.message.ChangedKeys;
import io.raftgraph.index.IndexReader;

/** Tells one read which parts of the state that a reader has pinned are current enough for it. */
public interface IndexCoverage {
  /** Returns the stand-in for {@code vertexHash} that does not wait for changes of edge lists. */
  static long getRowHash(long vertexHash) {
    return ChangedKeys.getRowHash(vertexHash);
  }

  /** Returns whether the state that {@code reader} has pinned covers all of {@code shard}. */
  boolean isCovered(IndexReader reader, int shard);

  /**
   * Like {@link #isCovered(IndexReader, int)}, for the row and the lists of one vertex. With {@link
   * #getRowHash} of the hash, only for its row.
   */
  boolean isCovered(IndexReader reader, int shard, long vertexHash);

  /** Returns false if the lag of every covered shard is 0. */
  default boolean mayLag() {
    return true;
  }

  /** Returns a bound on the lag of what {@code reader} covers of {@code shard}. */
  long getLagMs(IndexReader reader, int shard);

  long getLagEntries(IndexReader reader, int shard);
}
