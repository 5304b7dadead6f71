package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.execution.ShardReadReport;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one read has touched. The reads of a batch share a pinned state and their
 * consistency, so each shard's coverage is checked, and its {@link ShardRead} encoded, once per
 * batch.
 */
final class ShardCoverage {
  private static final byte UNKNOWN = 0;
  private static final byte PARTLY_COVERED = 1;
  private static final byte COVERED = 2;

  private final IndexReader reader;

  // By shard, for the batch.
  private final byte[] states;
  private final int[] fieldOffsets;
  private final WireWriter fields = new WireWriter();

  // For the read. A shard is touched if its number is that of the read.
  private final long[] readNumbers;
  private final int[] touchedShards;
  private int touchedCount;
  private long readNumber;

  private @Nullable IndexCoverage coverage;

  ShardCoverage(IndexReader reader, int shardCount) {
    this.reader = reader;
    this.states = new byte[shardCount];
    this.fieldOffsets = new int[shardCount];
    this.readNumbers = new long[shardCount];
    this.touchedShards = new int[shardCount + 1];
  }

  int getShardCount() {
    return states.length;
  }

  void beginBatch(IndexCoverage newCoverage) {
    coverage = newCoverage;
    Arrays.fill(states, UNKNOWN);
    fields.clear();
  }

  void beginRead() {
    readNumber++;
    touchedCount = 0;
  }

  /** Adds {@code shard} to the read's, and returns whether all of its vertices are covered. */
  boolean touchShard(int shard) {
    // Without a branch, which a read of tens of shards would mispredict.
    touchedShards[touchedCount] = shard;
    touchedCount += (int) ((readNumbers[shard] - readNumber) >>> (Long.SIZE - 1));
    readNumbers[shard] = readNumber;
    return states[shard] == COVERED || (states[shard] == UNKNOWN && checkShard(shard));
  }

  boolean coversVertex(int shard, long vertexHash) {
    return requireNonNull(coverage).isCovered(reader, shard, vertexHash);
  }

  /** Appends the {@code shards} field. Each touched shard must have covered its vertices. */
  void writeShardReads(WireWriter response) {
    byte[] source = fields.array();
    for (int index = 0; index < touchedCount; index++) {
      int start = fieldOffsets[touchedShards[index]];
      int length = Varints.skipDelimited(source, start + 1) - start;
      int offset = response.reserve(length);
      ShortRanges.appendRange(source, start, length, response.array(), offset);
    }
  }

  private boolean checkShard(int shard) {
    IndexCoverage current = requireNonNull(coverage);
    states[shard] = current.isCovered(reader, shard) ? COVERED : PARTLY_COVERED;
    if (reader.hasPart(shard)) {
      fieldOffsets[shard] = fields.size();
      ShardReadReport.writeField(
          shard,
          reader.getAppliedIndex(shard),
          current.getLagEntries(reader, shard),
          current.getLagMs(reader, shard),
          fields);
    }
    return states[shard] == COVERED;
  }
}
