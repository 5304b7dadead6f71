package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.execution.ShardReadReport;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one read has touched. The reads of a batch share a pinned state and their
 * consistency, so each shard's coverage is checked once per batch.
 */
final class ShardCoverage {
  private static final byte UNKNOWN = 0;
  private static final byte PARTLY_COVERED = 1;
  private static final byte COVERED = 2;

  private final IndexReader reader;

  /** By shard, for the batch. */
  private final byte[] states;

  /** By shard, for the read: 1 if it is touched. Whole words are read. */
  private final byte[] touchedFlags;

  private @Nullable IndexCoverage coverage;

  ShardCoverage(IndexReader reader, int shardCount) {
    this.reader = reader;
    this.states = new byte[shardCount];
    this.touchedFlags = new byte[Math.ceilDiv(shardCount, Long.BYTES) * Long.BYTES];
  }

  int getShardCount() {
    return states.length;
  }

  void beginBatch(IndexCoverage newCoverage) {
    coverage = newCoverage;
    Arrays.fill(states, UNKNOWN);
  }

  void beginRead() {
    Arrays.fill(touchedFlags, (byte) 0);
  }

  /** Adds {@code shard} to the read's, and returns whether all of its vertices are covered. */
  boolean touchShard(int shard) {
    touchedFlags[shard] = 1;
    if (states[shard] == UNKNOWN) {
      states[shard] = requireNonNull(coverage).isCovered(reader, shard) ? COVERED : PARTLY_COVERED;
    }
    return states[shard] == COVERED;
  }

  /**
   * Touches the shards of {@code vertices} from {@code start} on. Returns the index of the first
   * that is negative or whose shard is not wholly covered, or {@code end}.
   */
  int touchCoveredShards(int[] vertices, int start, int end) {
    int shardMask = reader.getShardMask();
    int item = start;
    while (item < end && vertices[item] >= 0 && touchShard(vertices[item] & shardMask)) {
      item++;
    }
    return item;
  }

  boolean coversVertex(int shard, long vertexHash) {
    return requireNonNull(coverage).isCovered(reader, shard, vertexHash);
  }

  /** Appends the {@code shards} field. Each touched shard must have covered its vertices. */
  void writeShardReads(WireWriter response) {
    IndexCoverage current = requireNonNull(coverage);
    for (int first = 0; first < touchedFlags.length; first += Long.BYTES) {
      for (long bits = ShortRanges.getLong(touchedFlags, first); bits != 0; bits &= bits - 1) {
        int shard = first + Long.numberOfTrailingZeros(bits) / Byte.SIZE;
        writeShardRead(current, shard, response);
      }
    }
  }

  private void writeShardRead(IndexCoverage current, int shard, WireWriter response) {
    ShardReadReport.writeField(
        shard,
        reader.getAppliedIndex(shard),
        current.getLagEntries(reader, shard),
        current.getLagMs(reader, shard),
        response);
  }
}
