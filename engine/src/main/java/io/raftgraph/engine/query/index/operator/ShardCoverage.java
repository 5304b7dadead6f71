package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.execution.ShardReadReport;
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

  /** By shard, for the read: 1 if it is touched. */
  private final byte[] touchedFlags;

  private final int[] touchedShards;

  private @Nullable IndexCoverage coverage;

  ShardCoverage(IndexReader reader, int shardCount) {
    this.reader = reader;
    this.states = new byte[shardCount];
    this.touchedFlags = new byte[shardCount];
    this.touchedShards = new int[shardCount];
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
    boolean mayLag = current.mayLag();
    byte[] flags = touchedFlags;
    int[] shards = touchedShards;
    int count = 0;
    for (int shard = 0; shard < flags.length; shard++) {
      shards[count] = shard;
      count += flags[shard];
    }
    int offset = response.reserve(count * ShardReadReport.MAX_FIELD_BYTES);
    byte[] array = response.array();
    for (int item = 0; item < count; item++) {
      int shard = shards[item];
      offset =
          ShardReadReport.setField(
              array,
              offset,
              shard,
              reader.getAppliedIndex(shard),
              mayLag ? current.getLagEntries(reader, shard) : 0,
              mayLag ? current.getLagMs(reader, shard) : 0);
    }
    response.truncate(offset);
  }
}
