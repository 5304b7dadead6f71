package io.raftgraph.client.stream;

/** Lets a consumer recover from {@code TOKEN_EXPIRED} by reading the shard's snapshot. */
@FunctionalInterface
public interface ResetHandler {
  /**
   * Must discard all state derived from {@code shard}: the missed changes may include deletes,
   * which the snapshot that follows does not show. Called before every snapshot, so also after a
   * reset of the group and at a first start.
   */
  void discardShard(int shard) throws Exception;
}
