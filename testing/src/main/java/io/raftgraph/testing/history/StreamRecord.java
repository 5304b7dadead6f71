package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * All that one consumer received from a shard, across any number of subscriptions that each resumed
 * from the last token. Thread-safe.
 */
public final class StreamRecord {
  record Delivery(long timeNs, StreamBatch batch) {}

  private final SubscribeRequest request;
  private final LongSupplier clock;
  private final long startNs;
  private final List<Delivery> deliveries = new ArrayList<>();

  StreamRecord(SubscribeRequest request, LongSupplier clock) {
    this.request = request;
    this.clock = clock;
    startNs = clock.getAsLong();
  }

  /**
   * Records a batch. If the request has a token, first add an empty batch with its sequence. {@code
   * TOKEN_EXPIRED} counts as a violation, so omit one that is proven to be due.
   */
  public synchronized void addBatch(StreamBatch batch) {
    deliveries.add(new Delivery(clock.getAsLong(), batch));
  }

  public SubscribeRequest getRequest() {
    return request;
  }

  long getStartNs() {
    return startNs;
  }

  synchronized List<Delivery> getDeliveries() {
    return List.copyOf(deliveries);
  }
}
