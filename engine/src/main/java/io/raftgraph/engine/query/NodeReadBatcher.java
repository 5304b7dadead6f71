package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends the parts that one loop's {@link NodeScatter}s have for a node as one call per cycle. The
 * request and the reply are those of the parts, each after its 32-bit length.
 */
final class NodeReadBatcher {
  /** The receiving loop does not yield within a call. */
  private static final int TARGET_ITEM_COUNT = 48;

  /** Bounds the memory that one slow request retains for the others of its call. */
  private static final int MAX_SHARED_REPLY_BYTES = 32 << 10;

  /** The parts with one destination and timeout that are not sent yet. */
  private static final class OpenBatch {
    final int node;
    final long timeoutNs;
    final List<NodeScatter.Part> parts = new ArrayList<>();
    WireWriter request = new WireWriter();
    int itemCount;

    OpenBatch(int node, long timeoutNs) {
      this.node = node;
      this.timeoutNs = timeoutNs;
    }
  }

  private static final class NodeCall extends ShardCall {
    private final NodeScatter.Part[] parts;
    private final WireWriter request;

    NodeCall(OpenBatch batch) {
      this.parts = batch.parts.toArray(new NodeScatter.Part[batch.parts.size()]);
      this.request = batch.request;
    }

    /** A call to a node has one attempt, which it writes when it starts. */
    @Override
    protected void writeRequest(WireWriter output) {
      output.writeRaw(request.array(), 0, request.size());
    }

    @Override
    protected void onReply(WireReader input) {
      boolean isShared = input.remaining() <= MAX_SHARED_REPLY_BYTES;
      WireReader replies = isShared ? new WireReader(input.readRaw(input.remaining())) : input;
      for (NodeScatter.Part part : parts) {
        int length = replies.readInt();
        if (isShared) {
          part.onReply(replies.array(), replies.skip(length), length);
        } else {
          part.onReply(replies.readRaw(length), 0, length);
        }
      }
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      for (NodeScatter.Part part : parts) {
        part.onFailure();
      }
    }
  }

  private final EngineLoop loop;
  private final Int2ObjectHashMap<OpenBatch> batches = new Int2ObjectHashMap<>();
  private final ArrayDeque<OpenBatch> unsentBatches = new ArrayDeque<>();
  private final Runnable sendTask = this::sendBatches;

  NodeReadBatcher(EngineLoop loop) {
    this.loop = loop;
  }

  /** Sends {@code part} by the end of the cycle. The timeout is rounded down to a power of two. */
  void addPart(NodeScatter.Part part, long timeoutNs) {
    int key = part.node * (Long.SIZE + 1) + Long.numberOfLeadingZeros(timeoutNs);
    OpenBatch batch = batches.get(key);
    if (batch == null) {
      batch = new OpenBatch(part.node, Long.highestOneBit(timeoutNs));
      batches.put(key, batch);
    }
    if (batch.parts.isEmpty()) {
      if (unsentBatches.isEmpty()) {
        loop.runAtCycleEnd(sendTask);
      }
      unsentBatches.add(batch);
    }
    batch.parts.add(part);
    batch.itemCount += part.itemCount;
    part.writeRequest(batch.request);
    if (batch.itemCount >= TARGET_ITEM_COUNT || batch.request.size() > ScratchBuffers.MAX_BYTES) {
      sendBatch(batch);
    }
  }

  private void sendBatches() {
    while (!unsentBatches.isEmpty()) {
      sendBatch(unsentBatches.remove());
    }
  }

  private void sendBatch(OpenBatch batch) {
    if (batch.parts.isEmpty()) {
      return;
    }
    loop.getCalls()
        .callAnyLoop(
            batch.node,
            NodeReadHandler.READ,
            loop.getNowNs() + batch.timeoutNs,
            new NodeCall(batch));
    batch.parts.clear();
    batch.itemCount = 0;
    batch.request =
        batch.request.size() > ScratchBuffers.MAX_BYTES ? new WireWriter() : batch.request.clear();
  }
}
