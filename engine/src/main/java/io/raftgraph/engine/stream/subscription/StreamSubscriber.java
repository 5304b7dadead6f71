package io.raftgraph.engine.stream.subscription;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorDetail;
import org.jspecify.annotations.Nullable;

/**
 * The transport of one {@link Subscription} or {@link SubscriptionSet}. Called on the
 * subscription's loop.
 */
public interface StreamSubscriber {
  /**
   * Returns whether the transport can take another batch. After false, the subscription fetches
   * nothing until {@link Subscription#resume}.
   */
  boolean isReady();

  /**
   * Sends an encoded {@code StreamBatch}, or a set's response. {@code batch} is valid only during
   * the call.
   */
  void onBatch(Slice batch);

  /** Reports that the next batch holds changes or snapshot rows. */
  default void markActive() {}

  /**
   * Ends the stream, after an {@code END} batch if {@code error} is null. Not called after {@link
   * Subscription#cancel}.
   */
  void onClose(@Nullable ErrorDetail error);
}
