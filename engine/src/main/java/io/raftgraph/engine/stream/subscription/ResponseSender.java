package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.fetch.FetchService;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.SubscribeManyResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;

/**
 * Sends the responses of one {@code SubscribeMany} call. Each states when the next is due, so that
 * a client detects a silent failure. A busy call needs no extra message for that, and an idle one
 * states a long interval.
 */
final class ResponseSender {
  private static final long ACTIVE_INTERVAL_NS = 2 * FetchService.TICK_INTERVAL_NS;
  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** A call is active for this long after its start and after its last change or row. */
  private static final long ACTIVE_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final StreamSubscriber transport;
  private final Slice responseView = new Slice();
  private long activeUntilNs;
  private long nextResponseDeadlineNs;

  ResponseSender(EngineLoop loop, StreamSubscriber transport) {
    this.loop = loop;
    this.transport = transport;
    this.nextResponseDeadlineNs = loop.getNowNs() + ACTIVE_INTERVAL_NS;
    markActive();
  }

  void markActive() {
    activeUntilNs = loop.getNowNs() + ACTIVE_PERIOD_NS;
  }

  /** Returns whether the next tick would be too late for the stated interval. */
  boolean isKeepaliveDue() {
    return loop.getNowNs() + FetchService.TICK_INTERVAL_NS >= nextResponseDeadlineNs
        && transport.isReady();
  }

  /** Completes and sends {@code response}, which holds any number of batches. */
  void sendResponse(WireWriter response) {
    long intervalNs = loop.getNowNs() < activeUntilNs ? ACTIVE_INTERVAL_NS : IDLE_INTERVAL_NS;
    nextResponseDeadlineNs = loop.getNowNs() + intervalNs;
    response.writeVarintField(
        SubscribeManyResponse.NEXT_RESPONSE_MS_FIELD_NUMBER,
        TimeUnit.NANOSECONDS.toMillis(intervalNs));
    transport.onBatch(responseView.wrap(response));
  }
}
