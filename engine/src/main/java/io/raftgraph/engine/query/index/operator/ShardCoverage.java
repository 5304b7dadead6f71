package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.execution.ShardReadReport;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.compact.CompactFormat;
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

  /** With fewer shards, the start of a run takes more bytes than its records save. */
  private static final int MIN_RUN_SHARD_COUNT = 4;

  private final IndexReader reader;

  /** By shard, for the batch. */
  private final byte[] states;

  /** By shard, for the read: 1 if it is touched. */
  private final byte[] touchedFlags;

  private final int[] touchedShards;

  // The fields of the current and of the previous ShardRead, by their number minus 1.
  private final long[] fields = new long[4];
  private final long[] previousFields = new long[4];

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
    int count = listTouchedShards();
    for (int item = 0; item < count; item++) {
      loadFields(touchedShards[item]);
      writeField(response);
    }
  }

  /** Like {@link #writeShardReads(WireWriter)}, with runs if {@code response} is compact. */
  void writeShardReads(CompactWriter response) {
    int count = listTouchedShards();
    int previousFieldCount = 0;
    int fieldBytes = 0;
    int recordCount = 0;
    boolean hasRuns = response.isCompact() && count >= MIN_RUN_SHARD_COUNT;
    for (int item = 0; item < count; item++) {
      int fieldCount = loadFields(touchedShards[item]);
      if (hasRuns && fieldCount == previousFieldCount) {
        if (recordCount++ % CompactFormat.MAX_RECORD_COUNT == 0) {
          response.beginRun(CompactFormat.ELEMENT_SHARD_READ, fieldBytes);
          Arrays.fill(previousFields, 0);
        }
        fieldBytes = writeRecord(fieldCount, response);
      } else {
        fieldBytes = writeField(response.getLiterals());
        previousFieldCount = fieldCount;
        recordCount = 0;
      }
    }
  }

  /** Fills {@link #touchedShards}, and returns their number. */
  private int listTouchedShards() {
    byte[] flags = touchedFlags;
    int[] shards = touchedShards;
    int count = 0;
    for (int shard = 0; shard < flags.length; shard++) {
      shards[count] = shard;
      count += flags[shard];
    }
    return count;
  }

  /** Fills {@link #fields}, and returns how many of them {@link ShardReadReport} writes. */
  private int loadFields(int shard) {
    IndexCoverage current = requireNonNull(coverage);
    boolean mayLag = current.mayLag();
    fields[0] = shard;
    fields[1] = reader.getAppliedIndex(shard);
    fields[2] = mayLag ? current.getLagEntries(reader, shard) : 0;
    fields[3] = mayLag ? current.getLagMs(reader, shard) : 0;
    return (fields[2] | fields[3]) == 0 ? 2 : 4;
  }

  /** Returns the size of the field. */
  private int writeField(WireWriter response) {
    int start = response.reserve(ShardReadReport.MAX_FIELD_BYTES);
    response.truncate(
        ShardReadReport.setField(
            response.array(), start, (int) fields[0], fields[1], fields[2], fields[3]));
    return response.size() - start;
  }

  /** Returns the size of the decoded field. */
  private int writeRecord(int fieldCount, CompactWriter response) {
    WireWriter record = response.beginRecord();
    int fieldBytes = 2;
    for (int index = 0; index < fieldCount; index++) {
      Varints.writeLong(
          record, CodedOutputStream.encodeZigZag64(fields[index] - previousFields[index]));
      previousFields[index] = fields[index];
      fieldBytes += 1 + CodedOutputStream.computeUInt64SizeNoTag(fields[index]);
    }
    response.endRecord(fieldBytes);
    return fieldBytes;
  }
}
