package io.raftgraph.kafka;

import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the events of a task's consumers to its thread, and pauses them while Kafka is slower. */
final class EventQueue implements ChangeHandler {
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /** The objects of an event, apart from its encoded size. */
  private static final int EVENT_OVERHEAD_BYTES = 1024;

  private final Queue<StreamEvent> events = new ArrayDeque<>();
  private final List<CompletableFuture<?>> flushes = new ArrayList<>();
  private final int shardCount;
  private long queuedBytes;
  private boolean isClosed;

  EventQueue(int shardCount) {
    this.shardCount = shardCount;
  }

  @Override
  public void onChange(ChangeEvent event) throws InterruptedException {
    int shard = event.getShard();
    addWithinLimit(
        new StreamEvent.Value(
            shard,
            event.getToken(),
            RecordValues.convertChange(shard, event.getChange()),
            event.getEncodedLength()));
  }

  @Override
  public void onSnapshotBegin(int shard, String token) throws InterruptedException {
    addMarker("snapshot_begin", shard, token);
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) throws InterruptedException {
    addWithinLimit(
        new StreamEvent.Value(
            shard, row.getToken(), RecordValues.convertRow(shard, row), row.getSerializedSize()));
  }

  @Override
  public void onSnapshotEnd(int shard, String token) throws InterruptedException {
    addMarker("snapshot_end", shard, token);
  }

  @Override
  public void onToken(int shard, String token) throws InterruptedException {
    addWithinLimit(new StreamEvent.Position(shard, token));
  }

  @Override
  public synchronized CompletionStage<?> flushOutput() {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    if (isClosed) {
      result.cancel(false);
    } else {
      flushes.removeIf(CompletableFuture::isDone);
      flushes.add(result);
      addEvent(new StreamEvent.Flush(result));
    }
    return result;
  }

  synchronized void addEvent(StreamEvent event) {
    events.add(event);
    queuedBytes += estimateBytes(event);
    if (events.size() == 1) {
      notifyAll();
    }
  }

  /** Removes all events. If there is none, first waits for up to {@code timeoutMs}. */
  synchronized List<StreamEvent> removeEvents(long timeoutMs) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    while (events.isEmpty() && !isClosed && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    List<StreamEvent> removedEvents = List.copyOf(events);
    events.clear();
    queuedBytes = 0;
    notifyAll();
    return removedEvents;
  }

  /** Fails all waiting and later calls of the consumers, so that they can stop. */
  synchronized void close() {
    isClosed = true;
    List.copyOf(flushes).forEach(flush -> flush.cancel(false));
    notifyAll();
  }

  private void addMarker(String type, int shard, String token) throws InterruptedException {
    addWithinLimit(
        new StreamEvent.Value(
            shard, token, RecordValues.createSnapshotMarker(type, shard, shardCount), 0));
  }

  private synchronized void addWithinLimit(StreamEvent event) throws InterruptedException {
    while (queuedBytes >= MAX_QUEUED_BYTES && !isClosed) {
      wait();
    }
    if (isClosed) {
      throw new CancellationException("the task has stopped");
    }
    addEvent(event);
  }

  private static int estimateBytes(StreamEvent event) {
    return EVENT_OVERHEAD_BYTES
        + (event instanceof StreamEvent.Value value ? value.byteCount() : 0);
  }
}
