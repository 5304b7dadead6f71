package io.raftgraph.engine.stream.subscription;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeManyResponse;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Merges consecutive batches of one {@link SubscriptionSet} into a {@code SubscribeManyResponse}.
 * All sets of a loop share this buffer, so it stays in the CPU's cache and an idle call holds none.
 */
final class ResponseBuffer {
  private static final int TARGET_RESPONSE_BYTES = 64 << 10;

  private final EngineLoop loop;
  private final WireWriter response = new WireWriter();

  private final Runnable flushTask = this::flush;

  /** The sender of {@code response}; null while that is empty. */
  private @Nullable ResponseSender sender;

  ResponseBuffer(EngineLoop loop) {
    this.loop = loop;
  }

  /**
   * Sends the encoded {@code batch} through {@code callSender} by the end of the cycle, and returns
   * its size with the id.
   */
  int appendBatch(ResponseSender callSender, long subscriptionId, Slice batch) {
    beginResponse(callSender);
    int idBytes =
        CodedOutputStream.computeUInt64Size(
            StreamBatch.SUBSCRIPTION_ID_FIELD_NUMBER, subscriptionId);
    response
        .writeDelimitedTag(SubscribeManyResponse.BATCHES_FIELD_NUMBER)
        .writeVarint((long) idBytes + batch.length());
    // The id comes first, so that a client finds it without skipping the changes.
    batch.writeTo(
        response.writeVarintField(StreamBatch.SUBSCRIPTION_ID_FIELD_NUMBER, subscriptionId));
    if (response.size() >= TARGET_RESPONSE_BYTES) {
      flush();
    }
    return idBytes + batch.length();
  }

  /** Sends a response through {@code callSender} by the end of the cycle, even without a batch. */
  void beginResponse(ResponseSender callSender) {
    if (!callSender.equals(sender)) {
      flush();
      sender = callSender;
      loop.runAtCycleEnd(flushTask);
    }
  }

  void flush() {
    if (sender != null) {
      sender.sendResponse(response);
      sender = null;
      response.clear();
    }
  }
}
