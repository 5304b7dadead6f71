package io.raftgraph.kafka;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * What Connect stores for a shard. An operator may set an offset that has only a token.
 *
 * @param filter {@link SourceConfig#describeFilter} of the stream that delivered {@code token}
 * @param recordCount rises with each record of the shard, which orders its offsets
 */
record ShardOffset(
    String token, @Nullable String filter, long recordCount, RecordPosition position) {
  private static final String SHARD = "shard";
  private static final String TOKEN = "token";
  private static final String FILTER = "filter";
  private static final String RECORD_COUNT = "record_count";

  static Map<String, ?> createPartition(int shard) {
    return Map.of(SHARD, shard);
  }

  static int parseShard(@Nullable Map<String, ?> partition) {
    if (partition != null
        && partition.keySet().equals(Set.of(SHARD))
        && partition.get(SHARD) instanceof Number shard) {
      return shard.intValue();
    }
    throw new ConnectException("partition must be {\"shard\": NUMBER}, but is " + partition);
  }

  static ShardOffset parseOffset(int shard, Map<String, ?> offset) {
    if (!(offset.get(TOKEN) instanceof String token)) {
      throw new ConnectException("the offset of shard " + shard + " has no string \"token\"");
    }
    int tokenShard;
    try {
      tokenShard = ResumeToken.decode(token).shard();
    } catch (RaftGraphException e) {
      throw new ConnectException("the offset of shard " + shard + ": " + e.getMessage(), e);
    }
    if (tokenShard != shard) {
      throw new ConnectException(
          "the offset of shard " + shard + " has a token of shard " + tokenShard);
    }
    return new ShardOffset(
        token,
        offset.get(FILTER) instanceof String filter ? filter : null,
        offset.get(RECORD_COUNT) instanceof Number count ? count.longValue() : 0,
        RecordPosition.parseOffset(offset));
  }

  /** Returns whether the remaining rows of a snapshot could not be numbered. */
  boolean needsNewSnapshot() {
    return position.snapshotId().isEmpty() && ResumeToken.decode(token).isInSnapshot();
  }

  /** Returns the committed offsets of those {@code shards} that have one. Blocks. */
  static Map<Integer, ShardOffset> readOffsets(
      OffsetStorageReader reader, Collection<Integer> shards) {
    Map<Integer, ShardOffset> offsets = new HashMap<>();
    reader
        .offsets(shards.stream().map(shard -> Map.of(SHARD, shard)).toList())
        .forEach(
            (partition, offset) -> {
              if (offset != null) {
                int shard = parseShard(partition);
                offsets.put(shard, parseOffset(shard, offset));
              }
            });
    return offsets;
  }

  Map<String, ?> toMap() {
    Map<String, Object> offset = new HashMap<>();
    offset.put(TOKEN, token);
    if (filter != null) {
      offset.put(FILTER, filter);
    }
    offset.put(RECORD_COUNT, recordCount);
    position.addToOffset(offset);
    return offset;
  }
}
