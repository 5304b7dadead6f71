package io.raftgraph.engine.upgrade;

/**
 * The writer under which Cypher commits keys that it has derived without the cluster's secret, as
 * it does at feature level 1. Such a commit conflicts with no merge of level 2, so {@link
 * Finalization} fences this writer in every shard before any node sees that level.
 */
public final class UnsaltedMerges {
  /** Other writers choose random ids. */
  public static final long WRITER_ID = 0x6d65726765L;

  public static final long WRITER_EPOCH = 1;

  private UnsaltedMerges() {}
}
