package io.raftgraph.kafka;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** Reads some shards from their stored offsets. Owned by the task's thread. */
final class ShardStreams implements AutoCloseable {
  /** Connect stops and pauses a task only between its polls. */
  private static final long POLL_TIMEOUT_MS = 250;

  private static final long OFFSET_READ_INTERVAL_MS = 2000;

  private final OffsetStorageReader offsetReader;
  private final List<Integer> shards;
  private final EventQueue queue;
  private final RecordSequencer sequencer;
  private final List<ChangeConsumer> consumers = new ArrayList<>();
  private long nextOffsetReadMs = Long.MIN_VALUE;

  ShardStreams(
      RaftGraphClient client,
      SourceConfig config,
      OffsetStorageReader offsetReader,
      List<Integer> shards) {
    this.offsetReader = offsetReader;
    this.shards = shards;
    queue = new EventQueue(client.getTopology().getShardCount());
    Map<Integer, ShardOffset> offsets = ShardOffset.readOffsets(offsetReader, shards);
    Map<Integer, String> tokens = new HashMap<>();
    List<Integer> snapshotShards = new ArrayList<>();
    offsets.forEach(
        (shard, offset) -> {
          checkFilter(config, shard, offset);
          if (offset.needsNewSnapshot()) {
            snapshotShards.add(shard);
          } else {
            tokens.put(shard, offset.token());
          }
        });
    sequencer =
        new RecordSequencer(
            config.getString(SourceConfig.TOPIC),
            config.getValueFormat(),
            config.describeFilter(),
            offsets);

    // One consumer would refuse a start time beside tokens, because it may be a relative time.
    List<Integer> newShards = shards.stream().filter(shard -> !offsets.containsKey(shard)).toList();
    startConsumer(ChangeConsumer.newBuilder(client).setStart(config.getStart()), config, newShards);
    startConsumer(ChangeConsumer.newBuilder(client).setTokens(tokens), config, tokens.keySet());
    startConsumer(
        ChangeConsumer.newBuilder(client).setStart(StartPosition.snapshot()),
        config,
        snapshotShards);
  }

  /**
   * Returns the next records, or none after a short wait.
   *
   * @throws ConnectException if a stream has ended with a final error
   */
  List<SourceRecord> pollRecords() throws InterruptedException {
    List<StreamEvent> events = queue.removeEvents(POLL_TIMEOUT_MS);
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    for (StreamEvent event : events) {
      if (event instanceof StreamEvent.Value value) {
        sequencer.addValue(value.shard(), value.token(), value.value());
      } else if (event instanceof StreamEvent.Position position) {
        sequencer.addPosition(position.shard(), position.token(), nowMs);
      } else if (event instanceof StreamEvent.Flush flush) {
        sequencer.addFlush(flush.result());
      } else if (event instanceof StreamEvent.Failure failure) {
        throw convertFailure(failure.cause());
      }
    }
    // SourceTask.commit does not say which offsets were stored, so they are read back.
    if (sequencer.hasPendingFlushes() && nowMs >= nextOffsetReadMs) {
      nextOffsetReadMs = nowMs + OFFSET_READ_INTERVAL_MS;
      sequencer.completeFlushes(ShardOffset.readOffsets(offsetReader, shards));
    }
    return sequencer.removeRecords();
  }

  /** May be called on any thread. */
  @Override
  public void close() {
    queue.close();
    consumers.forEach(ChangeConsumer::close);
  }

  private void startConsumer(
      ConsumerBuilder builder, SourceConfig config, Collection<Integer> consumedShards) {
    if (consumedShards.isEmpty()) {
      return;
    }
    ChangeConsumer consumer =
        builder
            .setShards(consumedShards)
            .setLabels(config.getList(SourceConfig.LABELS).toArray(String[]::new))
            .setOperations(config.getOperations().toArray(Change.Operation[]::new))
            // checkFilter has compared the filter of each offset.
            .setUpdateFilter(true)
            .setRowTokens(true)
            .start(queue);
    consumers.add(consumer);
    consumer
        .getCompletion()
        .exceptionally(
            failure -> {
              queue.addEvent(new StreamEvent.Failure(failure));
              return null;
            });
  }

  private static void checkFilter(SourceConfig config, int shard, ShardOffset offset) {
    if (offset.filter() != null
        && !offset.filter().equals(config.describeFilter())
        && !config.getBoolean(SourceConfig.ALLOWS_FILTER_CHANGE)) {
      throw new ConnectException(
          "the offset of shard %d has passed the changes that the filter '%s' left out, and the filter is now '%s'; restore the filter, delete the offsets, or set %s=true to apply it to later changes only"
              .formatted(
                  shard,
                  offset.filter(),
                  config.describeFilter(),
                  SourceConfig.ALLOWS_FILTER_CHANGE));
    }
  }

  private static ConnectException convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    boolean needsSnapshot =
        cause instanceof RaftGraphException error
            && (error.getCode() == ErrorCode.TOKEN_EXPIRED
                || error.getCode() == ErrorCode.TOKEN_HISTORY_MISMATCH);
    return new ConnectException(
        cause.getMessage()
            + (needsSnapshot
                ? "; to recover without a gap, stop the connector, delete its offsets, and resume it with start=snapshot"
                : ""),
        cause);
  }
}
