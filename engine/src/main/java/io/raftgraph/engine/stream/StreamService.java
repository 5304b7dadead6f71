package io.raftgraph.engine.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Opens the subscriptions of one loop's client connections. */
public final class StreamService {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final EngineLoop loop;
  private final LingerTimer lingerTimer;
  private final int batchBytes;
  private final int maxSubscriptionCount;
  private final AtomicInteger nodeSubscriptionCount;
  private final Counter sentBatches;
  private final Counter sentBytes;
  private final WireWriter trailer = new WireWriter();
  private int subscriptionCount;

  private StreamService(EngineLoop loop, AtomicInteger nodeSubscriptionCount) {
    this.loop = loop;
    this.nodeSubscriptionCount = nodeSubscriptionCount;
    this.lingerTimer = new LingerTimer(loop);
    this.batchBytes =
        Math.clamp(loop.getSettings().get(StreamSettings.BATCH_SIZE), 1, MAX_BATCH_BYTES);
    this.maxSubscriptionCount = loop.getSettings().get(StreamSettings.MAX_SUBSCRIPTIONS);
    this.sentBatches = loop.getMeterRegistry().counter("raftgraph.stream.batches");
    this.sentBytes = loop.getMeterRegistry().counter("raftgraph.stream.bytes");
  }

  /** Installs streams and consumer groups on {@code loop}. Loops are installed in index order. */
  public static void install(EngineLoop loop) {
    AtomicInteger nodeSubscriptionCount;
    if (loop.getIndex() == 0) {
      nodeSubscriptionCount = new AtomicInteger();
      Gauge.builder("raftgraph.stream.subscriptions", nodeSubscriptionCount::get)
          .register(loop.getMeterRegistry());
    } else {
      nodeSubscriptionCount =
          loop.getNode()
              .getLoops()
              .getFirst()
              .getServices()
              .get(StreamService.class)
              .nodeSubscriptionCount;
    }
    loop.getServices().add(StreamService.class, new StreamService(loop, nodeSubscriptionCount));
    FetchService.install(loop);
    PositionFinder.install(loop);
    LostSnapshotCheck.install(loop);
    SnapshotPins.install(loop);
    GroupPositions.install(loop);
    GroupCoordinator.install(loop);
    GroupEndpoints.install(loop);
  }

  /**
   * Starts a stream. Every error goes to {@code subscriber}, possibly before this method returns.
   * {@link EngineLoop#runCycle} must follow this call and those of the subscription.
   */
  public Subscription subscribe(SubscribeRequest request, StreamSubscriber subscriber) {
    loop.refreshClock();
    Subscription subscription = new Subscription(this, loop, request, subscriber);
    subscriptionCount++;
    try {
      if (nodeSubscriptionCount.incrementAndGet() > maxSubscriptionCount) {
        throw new RaftGraphException(
            ErrorCode.OVERLOADED,
            "this node has "
                + maxSubscriptionCount
                + " subscriptions, the limit of "
                + StreamSettings.MAX_SUBSCRIPTIONS.key()
                + "; use another node");
      }
      subscription.start();
    } catch (RaftGraphException e) {
      subscription.close(e.getDetail());
    }
    return subscription;
  }

  int getBatchBytes() {
    return batchBytes;
  }

  void onSubscriptionClosed() {
    subscriptionCount--;
    nodeSubscriptionCount.decrementAndGet();
  }

  void countError(@Nullable ErrorDetail error) {
    if (error != null) {
      loop.getMeterRegistry()
          .counter("raftgraph.stream.errors", "code", error.getCode().name())
          .increment();
    }
  }

  void runAfterLinger(Runnable task) {
    lingerTimer.scheduleTask(subscriptionCount, task);
  }

  byte[] encodeBatch(StreamBatch.Type type, Slice items, ResumeToken token) {
    trailer.clear().writeVarintField(StreamBatch.TYPE_FIELD_NUMBER, type.getNumber());
    trailer.writeDelimitedTag(StreamBatch.TOKEN_FIELD_NUMBER).writeString(token.encode());
    trailer.writeVarintField(StreamBatch.LAST_SEQUENCE_FIELD_NUMBER, token.sequence());
    byte[] batch = new byte[items.length() + trailer.size()];
    System.arraycopy(items.array(), items.offset(), batch, 0, items.length());
    System.arraycopy(trailer.array(), 0, batch, items.length(), trailer.size());
    sentBatches.increment();
    sentBytes.increment(batch.length);
    return batch;
  }
}
