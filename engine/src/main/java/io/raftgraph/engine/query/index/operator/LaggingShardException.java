package io.raftgraph.engine.query.index.operator;

/** Ends a run that reached a vertex for which the pinned state of the index may be too old. */
public final class LaggingShardException extends RuntimeException {
  private final int shard;
  private final long vertexHash;

  LaggingShardException(int shard, long vertexHash) {
    super(null, null, false, false);
    this.shard = shard;
    this.vertexHash = vertexHash;
  }

  public int getShard() {
    return shard;
  }

  public long getVertexHash() {
    return vertexHash;
  }
}
