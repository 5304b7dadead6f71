package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.LeaderView;
import io.raftgraph.engine.shard.LeaderViews;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ListHeadReader;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayDeque;

/**
 * Answers the calls of {@link NodeScatter} on the loop that received them, from the {@link
 * LeaderView} of each item's shard. Calls run in batches, so that their cache misses overlap.
 *
 * <p>A request is the reply's size limit, the operator's parameters, and each item after its shard.
 * A reply has a status per item, and may end early. Nothing is sliced: an item that is too large,
 * or that fails, is declined.
 */
final class NodeReadHandler {
  static final MessageType READ = new MessageType(84);

  /** Followed by the applied index, the claim, the number of examined edges, and the record. */
  static final int ANSWERED = 0;

  /** Followed by the last known leader. */
  static final int NOT_LEADER = 1;

  static final int DECLINED = 2;

  /** The work of one call is at most this many slices. */
  private static final int MAX_SLICE_COUNT = 3;

  private static final int BATCH_ITEM_COUNT = 48;

  private final EngineLoop loop;
  private final LeaderViews views;
  private final int sliceCost;
  private final LocalRead read = new LocalRead();
  private final ListHeadReader heads;
  private final NodeReadPrefetcher prefetcher;
  private final Runnable batchTask = this::runBatch;

  /** A {@link Caller} or a local {@link NodeScatter.Part} for each of {@link #requests}. */
  private final ArrayDeque<Object> callers = new ArrayDeque<>();

  /** The queued requests from {@link #nextRequestOffset} on, each after its 32-bit length. */
  private final WireWriter requests = new WireWriter();

  private int nextRequestOffset;
  private final WireWriter localReply = new WireWriter();
  private final WireReader request = new WireReader();
  private final Slice item = new Slice();

  NodeReadHandler(EngineLoop loop, int sliceCost) {
    this.loop = loop;
    this.views = loop.getNode().getServices().get(LeaderViews.class);
    this.sliceCost = sliceCost;
    this.heads = new ListHeadReader(read, views.getListCache(), loop.getIndex());
    this.prefetcher = new NodeReadPrefetcher(views);
    loop.getCalls()
        .register(
            READ,
            (caller, body) -> {
              addCaller(caller);
              requests
                  .writeInt(body.remaining())
                  .writeRaw(body.array(), body.position(), body.remaining());
            });
  }

  /** Answers {@code part} later in this cycle or in the next. */
  void addLocalCall(NodeScatter.Part part) {
    addCaller(part);
    int lengthOffset = requests.reserve(Integer.BYTES);
    part.writeRequest(requests);
    requests.setInt(lengthOffset, requests.size() - lengthOffset - Integer.BYTES);
  }

  private void addCaller(Object caller) {
    if (callers.isEmpty()) {
      loop.runAfterOutput(batchTask);
    }
    callers.add(caller);
  }

  private void runBatch() {
    for (int count = prefetchBatch(); count > 0; count--) {
      nextRequestOffset = openRequest(nextRequestOffset);
      Object caller = callers.remove();
      if (caller instanceof NodeScatter.Part part) {
        writeReply(localReply.clear());
        part.onReply(request.wrap(localReply.array(), 0, localReply.size()));
      } else {
        writeReply(((Caller) caller).reply());
      }
    }
    int remainingBytes = requests.size() - nextRequestOffset;
    if (remainingBytes <= nextRequestOffset / 4) {
      System.arraycopy(requests.array(), nextRequestOffset, requests.array(), 0, remainingBytes);
      requests.truncate(remainingBytes);
      nextRequestOffset = 0;
    }
    if (!callers.isEmpty()) {
      loop.continueAfterOutput(batchTask);
    }
  }

  /**
   * Loads the lists of the next requests into the cache, and returns the number of those requests.
   */
  private int prefetchBatch() {
    int requestCount = 0;
    int itemCount = 0;
    for (int offset = nextRequestOffset;
        offset < requests.size() && itemCount < BATCH_ITEM_COUNT;
        requestCount++) {
      offset = openRequest(offset);
      request.readVarint32();
      itemCount += prefetcher.addRequest(request);
    }
    prefetcher.loadBatch(requests.array());
    return requestCount;
  }

  /**
   * Points {@link #request} at the request at {@code offset}, and returns the offset of the next.
   */
  private int openRequest(int offset) {
    int length = request.wrap(requests.array(), offset, Integer.BYTES).readInt();
    return request.wrap(requests.array(), request.position(), length).position() + length;
  }

  private void writeReply(WireWriter reply) {
    int maxReplySize = reply.size() + request.readVarint32();
    try {
      read.configureOperator(request);
    } catch (RaftGraphException _) {
      return;
    }
    int remainingCost = MAX_SLICE_COUNT * sliceCost;
    while (request.hasRemaining() && remainingCost > 0) {
      int shard = request.readVarint32();
      item.readDelimited(request);
      long argument = LocalRead.readArgument(request);
      LeaderView view = views.get(shard);
      if (view == null) {
        loop.getTopology().writeLeader(shard, reply.writeByte(NOT_LEADER));
      } else {
        remainingCost -= answerItem(shard, view, argument, maxReplySize, reply);
      }
    }
  }

  /** Writes the status of {@link #item} and what follows it, and returns the cost. */
  private int answerItem(
      int shard, LeaderView view, long argument, int maxReplySize, WireWriter reply) {
    int statusOffset = reply.size();
    int cost = read.readsListHeads() ? readCache(view, argument, reply) : -1;
    if (cost < 0 && prefetcher.tryBeginRead(shard, view)) {
      reply.truncate(statusOffset);
      cost = readStore(view, argument, maxReplySize, reply);
    }
    if (cost >= 0 && reply.size() <= maxReplySize) {
      return cost;
    }
    reply.truncate(statusOffset);
    reply.writeByte(DECLINED);
    return sliceCost;
  }

  /** Answers without the lock. Returns the cost, or -1. */
  private int readCache(LeaderView view, long argument, WireWriter reply) {
    long appliedIndex = writeAnswerHeader(view, reply);
    int cost = heads.readCachedItem(view.getListHeads(), item, argument, reply);
    return view.getAppliedIndex() == appliedIndex ? cost : -1;
  }

  /** Answers, and ends the read of {@code view}. Returns the cost, or -1. */
  private int readStore(LeaderView view, long argument, int maxReplySize, WireWriter reply) {
    try {
      writeAnswerHeader(view, reply);
      return read.readsListHeads()
          ? heads.loadItem(view.getListHeads(), item, argument, reply)
          : read.readItem(view.getGraph(), item, argument, sliceCost, maxReplySize, reply);
    } catch (RaftGraphException | CorruptFileException _) {
      // The call to the shard meets the same failure, and handles it on the owning loop.
      return -1;
    } finally {
      view.endRead();
    }
  }

  /** Returns the applied index that it wrote. */
  private static long writeAnswerHeader(LeaderView view, WireWriter reply) {
    long appliedIndex = view.getAppliedIndex();
    reply.writeByte(ANSWERED).writeLong(appliedIndex).writeBytes(view.getClaim());
    return appliedIndex;
  }
}
