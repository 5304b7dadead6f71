package io.raftgraph.engine.query;

import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** Collects the {@code shards} field of a response. */
final class ShardReadReport {
  /** Shard, applied index, lag in entries, and lag in milliseconds. */
  private static final int VALUES_PER_SHARD = 4;

  private long[] values = new long[VALUES_PER_SHARD];
  private int valueCount;

  void addRead(int shard, long appliedIndex, long lagEntries, long lagMs) {
    int offset = 0;
    while (offset < valueCount && values[offset] != shard) {
      offset += VALUES_PER_SHARD;
    }
    if (offset == valueCount) {
      if (valueCount == values.length) {
        values = Arrays.copyOf(values, 4 * valueCount);
      }
      valueCount += VALUES_PER_SHARD;
      values[offset] = shard;
      values[offset + 1] = appliedIndex;
    }
    values[offset + 1] = Math.min(values[offset + 1], appliedIndex);
    values[offset + 2] = Math.max(values[offset + 2], lagEntries);
    values[offset + 3] = Math.max(values[offset + 3], lagMs);
  }

  void writeFields(WireWriter response) {
    for (int offset = 0; offset < valueCount; offset += VALUES_PER_SHARD) {
      int start = response.beginDelimitedField(TraverseResponse.SHARDS_FIELD_NUMBER);
      response.writeVarintField(ShardRead.SHARD_FIELD_NUMBER, values[offset]);
      response.writeVarintField(ShardRead.APPLIED_INDEX_FIELD_NUMBER, values[offset + 1]);
      if (values[offset + 2] != 0 || values[offset + 3] != 0) {
        response.writeVarintField(ShardRead.LAG_ENTRIES_FIELD_NUMBER, values[offset + 2]);
        response.writeVarintField(ShardRead.LAG_MS_FIELD_NUMBER, values[offset + 3]);
      }
      response.endDelimited(start);
    }
  }
}
