package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.LeaderView;
import io.raftgraph.engine.shard.LeaderViews;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ListHeadReader;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayDeque;

/**
 * Answers the calls of {@link NodeScatter} on the loop that received them, from the {@link
 * LeaderView} of each item's shard. Calls run in batches, so that their cache misses overlap.
 *
 * <p>A call has the requests of one or more parts. A request is the reply's size limit, the
 * operator's parameters, and each item after its hash. A reply has a status per item, and may end
 * early. Nothing is sliced: an item that is too large, or that fails, is declined.
 */
final class NodeReadHandler {
  static final MessageType READ = new MessageType(84);

  /** Followed by the applied index, the claim, the number of examined edges, and the record. */
  static final int ANSWERED = 0;

  /** Followed by the last known leader. */
  static final int NOT_LEADER = 1;

  static final int DECLINED = 2;

  /** The item exceeds two slices or the size limit. */
  static final int TOO_LARGE = 3;

  /** The work of one call is at most this many slices. */
  private static final int MAX_SLICE_COUNT = 3;

  private static final int BATCH_ITEM_COUNT = 48;

  private final EngineLoop loop;
  private final LeaderViews views;
  private final int sliceCost;
  private final int shardCount;
  private final LocalRead read = new LocalRead();
  private final ListHeadReader heads;
  private final NodeReadPrefetcher prefetcher;
  private final Runnable batchTask = this::runBatch;

  /** A {@link Caller} or a local {@link NodeScatter.Part} for each of {@link #calls}. */
  private final ArrayDeque<Object> callers = new ArrayDeque<>();

  /** The queued calls from {@link #nextCallOffset} on, each after its 32-bit length. */
  private final WireWriter calls = new WireWriter();

  private int nextCallOffset;
  private WireWriter localReply = new WireWriter();
  private final WireReader call = new WireReader();
  private final WireReader request = new WireReader();
  private final Slice item = new Slice();
  private long itemHash;
  private boolean isBatchScheduled;

  NodeReadHandler(EngineLoop loop, int sliceCost) {
    this.loop = loop;
    this.views = loop.getNode().getServices().get(LeaderViews.class);
    this.sliceCost = sliceCost;
    this.shardCount = loop.getTopology().getShardCount();
    this.heads = new ListHeadReader(read, views.getListCache(), loop.getIndex());
    this.prefetcher = new NodeReadPrefetcher(views, shardCount, loop.getNode().getFailures());
    loop.getCalls()
        .register(
            READ,
            (caller, body) -> {
              addCaller(caller);
              calls
                  .writeInt(body.remaining())
                  .writeRaw(body.array(), body.position(), body.remaining());
            });
  }

  /** Answers {@code part} later in this cycle or in the next. */
  void addLocalCall(NodeScatter.Part part) {
    addCaller(part);
    int lengthOffset = calls.reserve(Integer.BYTES);
    part.writeRequest(calls);
    calls.setInt(lengthOffset, calls.size() - lengthOffset - Integer.BYTES);
  }

  private void addCaller(Object caller) {
    if (!isBatchScheduled) {
      isBatchScheduled = true;
      loop.runAfterOutput(batchTask);
    }
    callers.add(caller);
  }

  private void runBatch() {
    for (int count = prefetchBatch(); count > 0; count--) {
      nextCallOffset = openCall(nextCallOffset);
      Object caller = callers.remove();
      if (caller instanceof NodeScatter.Part part) {
        answerLocalCall(part);
      } else {
        answerRemoteCall(((Caller) caller).reply());
      }
    }
    int remainingBytes = calls.size() - nextCallOffset;
    if (remainingBytes <= nextCallOffset / 4) {
      System.arraycopy(calls.array(), nextCallOffset, calls.array(), 0, remainingBytes);
      calls.truncate(remainingBytes);
      nextCallOffset = 0;
    }
    isBatchScheduled = !callers.isEmpty();
    if (isBatchScheduled) {
      loop.continueAfterOutput(batchTask);
    }
  }

  /** Loads the lists of the next calls into the cache, and returns the number of those calls. */
  private int prefetchBatch() {
    int callCount = 0;
    int itemCount = 0;
    for (int offset = nextCallOffset;
        offset < calls.size() && itemCount < BATCH_ITEM_COUNT;
        callCount++) {
      offset = openCall(offset);
      while (call.hasRemaining()) {
        openNextRequest();
        itemCount += prefetcher.addRequest(request);
      }
    }
    prefetcher.loadBatch(calls.array());
    return callCount;
  }

  /** Points {@link #call} at the call at {@code offset}, and returns the offset of the next. */
  private int openCall(int offset) {
    int length = ShortRanges.getInt(calls.array(), offset);
    return call.wrap(calls.array(), offset + Integer.BYTES, length).position() + length;
  }

  /** Points {@link #request} at the next request of {@link #call}, and returns its size limit. */
  private int openNextRequest() {
    int length = call.readInt();
    return request.wrap(call.array(), call.skip(length), length).readInt();
  }

  private void answerLocalCall(NodeScatter.Part part) {
    writeReply(localReply.clear());
    if (!part.onLocalReply(localReply)) {
      localReply = new WireWriter();
    }
  }

  private void answerRemoteCall(WireWriter reply) {
    while (call.hasRemaining()) {
      int lengthOffset = reply.reserve(Integer.BYTES);
      writeReply(reply);
      reply.setInt(lengthOffset, reply.size() - lengthOffset - Integer.BYTES);
    }
  }

  private void writeReply(WireWriter reply) {
    int maxReplySize = reply.size() + openNextRequest();
    try {
      read.configureOperator(request);
    } catch (RuntimeException _) {
      // The call to the shard meets the same failure, and reports it.
      return;
    }
    int remainingCost = MAX_SLICE_COUNT * sliceCost;
    while (request.hasRemaining() && remainingCost > 0) {
      itemHash = request.readLong();
      int shard = ShardRouting.getShard(itemHash, shardCount);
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
    boolean isBusy = cost < 0 && !prefetcher.tryBeginRead(shard, view);
    if (cost < 0 && !isBusy) {
      reply.truncate(statusOffset);
      cost = readStore(view, argument, maxReplySize, reply);
    }
    if (cost >= 0 && reply.size() <= maxReplySize) {
      return cost;
    }
    reply.truncate(statusOffset);
    reply.writeByte(isBusy ? DECLINED : TOO_LARGE);
    return sliceCost;
  }

  /** Answers without the lock. Returns the cost, or -1. */
  private int readCache(LeaderView view, long argument, WireWriter reply) {
    long appliedIndex = writeAnswerHeader(view, reply);
    int cost = heads.readCachedItem(view.getListHeads(), item, itemHash, argument, reply);
    return view.getAppliedIndex() == appliedIndex ? cost : -1;
  }

  /** Answers, and ends the read of {@code view}. Returns the cost, or -1. */
  private int readStore(LeaderView view, long argument, int maxReplySize, WireWriter reply) {
    try {
      writeAnswerHeader(view, reply);
      return read.readsListHeads()
          ? heads.loadItem(view.getListHeads(), item, itemHash, argument, reply)
          : read.readItem(view.getGraph(), item, argument, 2 * sliceCost, maxReplySize, reply);
    } catch (RaftGraphException | CorruptFileException _) {
      // The call to the shard meets the same failure, and handles it on the owning loop.
      return -1;
    } catch (RuntimeException e) {
      loop.getNode().getFailures().recordFailure("a read", e);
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
