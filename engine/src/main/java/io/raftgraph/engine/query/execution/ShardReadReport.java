package io.raftgraph.engine.query.execution;

import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** Collects the {@code shards} field of a response. */
public final class ShardReadReport {
  public static final int MAX_FIELD_BYTES = 2 + 4 * Varints.MAX_TAGGED_BYTES;

  private static final long[] NO_VALUES = {};

  /** Two per shard: its number and its applied index. */
  private long[] positions = new long[2];

  /** Two per shard: the lag in entries and in milliseconds. Missing values are 0. */
  private long[] lags = NO_VALUES;

  private int valueCount;

  /** A Bloom filter of the shards. */
  private long shardBits;

  /**
   * Writes one {@link ShardRead} field at {@code start}, and returns its end. May overwrite {@link
   * #MAX_FIELD_BYTES}.
   */
  public static int setField(
      byte[] array, int start, int shard, long appliedIndex, long lagEntries, long lagMs) {
    int end = Varints.setTaggedLong(array, start + 2, ShardRead.SHARD_FIELD_NUMBER << 3, shard);
    end =
        Varints.setTaggedLong(array, end, ShardRead.APPLIED_INDEX_FIELD_NUMBER << 3, appliedIndex);
    if (lagEntries != 0 || lagMs != 0) {
      end = Varints.setTaggedLong(array, end, ShardRead.LAG_ENTRIES_FIELD_NUMBER << 3, lagEntries);
      end = Varints.setTaggedLong(array, end, ShardRead.LAG_MS_FIELD_NUMBER << 3, lagMs);
    }
    array[start] = Varints.getDelimitedTag(TraverseResponse.SHARDS_FIELD_NUMBER);
    array[start + 1] = (byte) (end - start - 2);
    return end;
  }

  void addRead(int shard, long appliedIndex, long lagEntries, long lagMs) {
    int offset = (shardBits & (1L << shard)) == 0 ? valueCount : 0;
    while (offset < valueCount && positions[offset] != shard) {
      offset += 2;
    }
    if (offset == valueCount) {
      if (valueCount == positions.length) {
        positions = Arrays.copyOf(positions, 2 * valueCount + 20);
      }
      shardBits |= 1L << shard;
      valueCount += 2;
      positions[offset] = shard;
      positions[offset + 1] = appliedIndex;
    }
    positions[offset + 1] = Math.min(positions[offset + 1], appliedIndex);
    if (lagEntries != 0 || lagMs != 0) {
      addLag(offset, lagEntries, lagMs);
    }
  }

  /** Returns the lowest applied index of the reads of {@code shard}, or 0 if there was none. */
  long getAppliedIndex(int shard) {
    for (int offset = 0; offset < valueCount; offset += 2) {
      if (positions[offset] == shard) {
        return positions[offset + 1];
      }
    }
    return 0;
  }

  void writeFields(WireWriter response) {
    for (int offset = 0; offset < valueCount; offset += 2) {
      boolean hasLag = offset < lags.length;
      int start = response.reserve(MAX_FIELD_BYTES);
      response.truncate(
          setField(
              response.array(),
              start,
              (int) positions[offset],
              positions[offset + 1],
              hasLag ? lags[offset] : 0,
              hasLag ? lags[offset + 1] : 0));
    }
  }

  void countReads(ShardReadCounters counters, int loopIndex) {
    for (int offset = 0; offset < valueCount; offset += 2) {
      counters.countRead(loopIndex, (int) positions[offset]);
    }
  }

  private void addLag(int offset, long lagEntries, long lagMs) {
    if (offset >= lags.length) {
      lags = Arrays.copyOf(lags, positions.length);
    }
    lags[offset] = Math.max(lags[offset], lagEntries);
    lags[offset + 1] = Math.max(lags[offset + 1], lagMs);
  }
}
