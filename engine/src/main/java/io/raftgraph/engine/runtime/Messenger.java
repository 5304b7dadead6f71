package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends and dispatches the messages of one loop. Local and remote destinations are addressed alike,
 * and all messages of a cycle for one destination travel as one batch.
 *
 * <p>A {@code send} method returns the writer for the message's body. The body must be complete
 * before the loop's next {@code send}.
 */
public final class Messenger {
  /** As a target loop: the loop that receives the batch, which saves a hand-off. */
  public static final int ANY_LOOP = Short.MAX_VALUE;

  /** Bounds the messages that wait for a stalled loop. Further ones are lost, as on a network. */
  static final long MAX_QUEUED_BYTES = 128 << 20;

  /** The heap that a queued batch takes besides its messages. */
  private static final int QUEUED_BATCH_OVERHEAD_BYTES = 96;

  /**
   * Starts each loop's batch for a peer. Its body is the generation of the {@link SenderCheck}, and
   * the id of the sender's recovery plan unless that is 0.
   */
  private static final int STAMP_HEADER = MessageBatch.encodeHeader(0, 0, 0);

  private final EngineLoop loop;
  private final AtomicLong queuedBytes = new AtomicLong();

  private final Node node;
  private final int nodeId;
  private final int loopIndex;
  private final @Nullable MessageHandler[] handlers = new MessageHandler[MessageType.ID_LIMIT];
  private final Int2ObjectHashMap<MessageBatch> batches = new Int2ObjectHashMap<>();
  private final ArrayDeque<MessageBatch> pendingNodeBatches = new ArrayDeque<>();
  private final List<MessageBatch> pendingLoopBatches = new ArrayList<>();
  private final MessageBatch localBatch;
  private final WireReader body = new WireReader();
  private final Counter messageCounter;

  private final Counter byteCounter;
  private final Counter dropCounter;
  private int uncountedMessages;
  private @Nullable SenderCheck senderCheck;
  private BiConsumer<Integer, Long> otherPlanListener = (_, _) -> {};

  Messenger(EngineLoop loop) {
    this.loop = loop;
    this.node = loop.getNode();

    this.nodeId = node.getConfig().nodeId();
    this.loopIndex = loop.getIndex();
    this.localBatch = new MessageBatch(nodeId, loopIndex, false);
    var registry = node.getPlatform().getMeterRegistry();
    this.messageCounter = registry.counter("raftgraph.peer.messages");

    this.byteCounter = registry.counter("raftgraph.peer.bytes");
    this.dropCounter = registry.counter("raftgraph.loop.dropped.batches");
  }

  public void register(MessageType type, MessageHandler handler) {
    if (handlers[type.id()] != null) {
      throw new IllegalStateException("message type " + type.id() + " already has a handler");
    }
    handlers[type.id()] = handler;
  }

  /** Called before the loop runs. */
  public void setSenderCheck(SenderCheck senderCheck) {
    this.senderCheck = senderCheck;
  }

  /** {@code listener} gets the sender and the plan id of each batch that is dropped for that id. */
  public void setOtherPlanListener(BiConsumer<Integer, Long> listener) {
    otherPlanListener = listener;
  }

  /** Starts a message to the loop of {@code targetNode} that owns {@code shard}. */
  public WireWriter sendToShard(int targetNode, int shard, MessageType type) {
    return send(targetNode, shard, type, type.isBulk());
  }

  /** Starts a message to loop {@code targetLoop} of {@code targetNode}. Every node has a loop 0. */
  public WireWriter sendToLoop(int targetNode, int targetLoop, MessageType type) {
    return send(targetNode, ~targetLoop, type, type.isBulk());
  }

  /** Starts a message to {@code address}: a shard, or the complement of a loop index. */
  WireWriter send(int targetNode, int address, MessageType type, boolean isBulk) {
    int header = MessageBatch.encodeHeader(type.id(), loopIndex, address);
    if (targetNode == nodeId) {
      int targetLoop = resolveLoop(address);
      return (targetLoop == loopIndex ? localBatch : getBatch(nodeId, targetLoop, false))
          .beginMessage(header);
    }
    uncountedMessages++;
    if (type.triggersProbe()) {
      node.getPeerHealth().recordTraffic(targetNode);
    }
    MessageBatch batch = getBatch(targetNode, -1, isBulk);
    if (batch.size() == 0) {
      writeStamp(batch);
    }
    return batch.beginMessage(header);
  }

  void writeStamp(MessageBatch batch) {
    if (senderCheck != null) {
      WireWriter stamp = batch.beginMessage(STAMP_HEADER).writeLong(senderCheck.getGeneration());
      if (loop.getTopology().getPlanId() != 0) {
        stamp.writeLong(loop.getTopology().getPlanId());
      }
    }
  }

  private int resolveLoop(int address) {
    if (address == ~ANY_LOOP) {
      return loopIndex;
    }
    // A reply may name a loop of an earlier start of this node that had more loops.
    return address >= 0
        ? node.getShardLoopIndex(address)
        : Math.min(~address, node.getLoops().size() - 1);
  }

  private MessageBatch getBatch(int batchNode, int batchLoop, boolean isBulk) {
    int key = (batchNode << 10) | ((batchLoop + 1) << 1) | (isBulk ? 1 : 0);
    MessageBatch batch = batches.get(key);
    if (batch == null) {
      batch = new MessageBatch(batchNode, batchLoop, isBulk);
      batches.put(key, batch);
    }
    if (batch.size() == 0) {
      (batchLoop < 0 ? pendingNodeBatches : pendingLoopBatches).add(batch);
    } else if (batch.size() >= MessageBatch.TARGET_BYTES) {
      transmit(batch);
    }
    return batch;
  }

  /** Handles the messages of {@code batch} that are for this loop, and forwards the others. */
  void dispatch(int senderNode, byte[] batch, int offset, int length) {
    WireReader messages = new WireReader(batch, offset, length);
    boolean isSenderAccepted = true;
    boolean hasSamePlan = true;
    while (messages.hasRemaining()) {
      int bodyLength = messages.readInt();
      int header = messages.readInt();
      int bodyOffset = messages.skip(bodyLength);
      if (senderCheck != null) {
        if (header == STAMP_HEADER) {
          long generation = body.wrap(batch, bodyOffset, bodyLength).readLong();
          long planId = body.hasRemaining() ? body.readLong() : 0;
          hasSamePlan = planId == loop.getTopology().getPlanId();
          if (!hasSamePlan) {
            otherPlanListener.accept(senderNode, planId);
          }
          isSenderAccepted = hasSamePlan && senderCheck.acceptSender(loop, senderNode, generation);
          continue;
        }
        int typeId = MessageBatch.getTypeId(header);
        if (!isSenderAccepted
            && !(hasSamePlan
                ? senderCheck.isAlwaysAccepted(typeId)
                : typeId == MessageType.PLAN_NOTICE.id())) {
          continue;
        }
      }
      int address = MessageBatch.getAddress(header);
      int targetLoop = resolveLoop(address);
      if (targetLoop != loopIndex) {
        getBatch(senderNode, targetLoop, false)
            .beginMessage(header)
            .writeRaw(batch, bodyOffset, bodyLength);
        continue;
      }
      // A type without a handler comes from a later release during a rolling upgrade.
      MessageHandler handler = handlers[MessageBatch.getTypeId(header)];
      if (handler != null) {
        handler.onMessage(
            senderNode,
            MessageBatch.getSenderLoop(header),
            address,
            body.wrap(batch, bodyOffset, bodyLength));
      }
    }
  }

  boolean hasLocalMessages() {
    return localBatch.size() > 0;
  }

  boolean hasUnsentMessages() {
    return hasLocalMessages() || !pendingNodeBatches.isEmpty();
  }

  void dispatchLocalMessages() {
    if (hasLocalMessages()) {
      byte[] bytes = localBatch.takeBytes();
      dispatch(nodeId, bytes, 0, bytes.length);
    }
  }

  /** Hands over the batches for this node's other loops, which needs no system call. */
  void flushToLoops() {
    for (int index = 0; index < pendingLoopBatches.size(); index++) {
      transmit(pendingLoopBatches.get(index));
    }
    pendingLoopBatches.clear();
  }

  void flush() {
    flushToLoops();
    while (!pendingNodeBatches.isEmpty()) {
      transmit(pendingNodeBatches.remove());
    }
    if (uncountedMessages > 0) {
      messageCounter.increment(uncountedMessages);
      uncountedMessages = 0;
    }
  }

  private void transmit(MessageBatch batch) {
    if (batch.loopIndex >= 0) {
      node.getLoops().get(batch.loopIndex).getMessenger().enqueue(batch.nodeId, batch.takeBytes());
    } else {
      WireWriter bytes = batch.completeBatch();
      byteCounter.increment(bytes.size());
      node.getRoutes().send(loopIndex, batch.nodeId, batch.isBulk, bytes.array(), bytes.size());
      batch.clear();
    }
  }

  /** Passes {@code batch} to this loop, unless its queue is full. Thread-safe. */
  private void enqueue(int senderNode, byte[] batch) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      dropCounter.increment();
      return;
    }
    QueuedBatch queued = new QueuedBatch(senderNode, batch);
    queuedBytes.addAndGet(queued.getHeapBytes());
    loop.execute(queued);
  }

  private final class QueuedBatch implements Runnable {
    private final int senderNode;
    private final byte[] batch;

    QueuedBatch(int senderNode, byte[] batch) {
      this.senderNode = senderNode;
      this.batch = batch;
    }

    long getHeapBytes() {
      return (long) batch.length + QUEUED_BATCH_OVERHEAD_BYTES;
    }

    @Override
    public void run() {
      queuedBytes.addAndGet(-getHeapBytes());
      dispatch(senderNode, batch, 0, batch.length);
    }
  }
}
