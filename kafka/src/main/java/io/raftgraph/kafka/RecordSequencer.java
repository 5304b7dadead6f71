package io.raftgraph.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns events into records with offsets. Connect stores an offset only with a record, and a
 * transformation may drop any change, so each shard also gets a periodic heartbeat. Owned by the
 * task's thread.
 */
final class RecordSequencer {
  static final long HEARTBEAT_INTERVAL_MS = 10_000;

  private static final class ShardState {
    final Map<String, ?> partition;
    long recordCount;
    RecordPosition position = RecordPosition.START;
    long nextHeartbeatMs = Long.MIN_VALUE;
    @Nullable String publishedToken;

    /** A token after {@link #publishedToken}. */
    @Nullable String unpublishedToken;

    ShardState(int shard) {
      partition = ShardOffset.createPartition(shard);
    }
  }

  private record PendingFlush(
      Map<Integer, Long> recordCounts, CompletableFuture<@Nullable Void> result) {}

  private final String topic;
  private final ValueFormat format;
  private final String filter;
  private final Map<Integer, ShardState> shards = new HashMap<>();
  private final Queue<PendingFlush> pendingFlushes = new ArrayDeque<>();
  private List<SourceRecord> records = new ArrayList<>();

  RecordSequencer(
      String topic, ValueFormat format, String filter, Map<Integer, ShardOffset> storedOffsets) {
    this.format = format;
    this.topic = topic;
    this.filter = filter;
    storedOffsets.forEach(
        (shard, offset) -> {
          ShardState state = getState(shard);
          state.recordCount = offset.recordCount();
          state.position = offset.position();
          state.publishedToken = filter.equals(offset.filter()) ? offset.token() : null;
        });
  }

  void addValue(int shard, String token, Map<String, @Nullable Object> value) {
    ShardState state = getState(shard);
    state.publishedToken = token;
    state.unpublishedToken = null;
    state.position = state.position.linkValue(value, token, filter);
    Map<String, ?> offset =
        new ShardOffset(token, filter, ++state.recordCount, state.position).toMap();
    SchemaAndValue converted = format.convertValue(value);
    // Equal keys share a partition, which keeps the shard's order.
    records.add(
        new SourceRecord(
            state.partition,
            offset,
            topic,
            Schema.INT32_SCHEMA,
            shard,
            converted.schema(),
            converted.value()));
  }

  void addPosition(int shard, String token, long nowMs) {
    ShardState state = getState(shard);
    state.unpublishedToken = token.equals(state.publishedToken) ? null : token;
    if (nowMs >= state.nextHeartbeatMs) {
      boolean isFirstPosition = state.nextHeartbeatMs == Long.MIN_VALUE;
      state.nextHeartbeatMs = nowMs + HEARTBEAT_INTERVAL_MS;
      if (!isFirstPosition || state.unpublishedToken != null) {
        addHeartbeat(shard, token);
      }
    }
  }

  /** Completes {@code result} once {@link #completeFlushes} has seen all present positions. */
  void addFlush(CompletableFuture<@Nullable Void> result) {
    Map<Integer, Long> recordCounts = new HashMap<>();
    shards.forEach(
        (shard, state) -> {
          if (state.unpublishedToken != null) {
            addHeartbeat(shard, state.unpublishedToken);
          }
          recordCounts.put(shard, state.recordCount);
        });
    pendingFlushes.add(new PendingFlush(recordCounts, result));
  }

  boolean hasPendingFlushes() {
    return !pendingFlushes.isEmpty();
  }

  void completeFlushes(Map<Integer, ShardOffset> storedOffsets) {
    while (hasPendingFlushes() && isStored(pendingFlushes.element(), storedOffsets)) {
      pendingFlushes.remove().result().complete(null);
    }
  }

  List<SourceRecord> removeRecords() {
    List<SourceRecord> removedRecords = records;
    records = new ArrayList<>();
    return removedRecords;
  }

  private static boolean isStored(PendingFlush flush, Map<Integer, ShardOffset> storedOffsets) {
    return flush.recordCounts().entrySet().stream()
        .allMatch(
            entry -> {
              ShardOffset stored = storedOffsets.get(entry.getKey());
              return (stored == null ? 0 : stored.recordCount()) >= entry.getValue();
            });
  }

  private void addHeartbeat(int shard, String token) {
    addValue(shard, token, RecordValues.createMarker("heartbeat", shard));
  }

  private ShardState getState(int shard) {
    return shards.computeIfAbsent(shard, ShardState::new);
  }
}
