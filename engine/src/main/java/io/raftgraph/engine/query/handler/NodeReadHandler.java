package io.raftgraph.engine.query.handler;

import static io.raftgraph.engine.query.message.NodeReadReply.ANSWERED;
import static io.raftgraph.engine.query.message.NodeReadReply.DECLINED;
import static io.raftgraph.engine.query.message.NodeReadReply.LAGGING;
import static io.raftgraph.engine.query.message.NodeReadReply.TOO_LARGE;

import io.raftgraph.engine.query.barrier.PendingRead;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.buffer.ScratchBuffers;
import io.raftgraph.engine.query.message.NodeReadReply;
import io.raftgraph.engine.query.message.NodeReadRequest;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.PageLoader;
import io.raftgraph.engine.shard.ReplicaView;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.CacheReader;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Answers the calls of {@code NodeScatter} on the loop that received them, from the {@link
 * ReplicaView} of each item's shard, once they have passed the {@link ReadBarrier}. Calls run in
 * batches, so that their cache misses overlap.
 *
 * <p>Nothing is sliced.
 */
public final class NodeReadHandler {
  /** A call starts no further item after this many slices of work. */
  private static final int MAX_SLICE_COUNT = 4;

  private static final int BATCH_ITEM_COUNT = 48;

  /** No request keeps a larger buffer, whose unused part its budget would not include. */
  public static final int MAX_RETAINED_REPLY_BYTES = 64 << 10;

  /** The coordinator's end of a call, on this loop or on another node. */
  public interface Client {
    /** Returns false if the reply is no longer needed. */
    boolean isWaiting();

    /** Appends the operation of a {@link NodeReadRequest}. */
    void writeOperation(WireWriter output);

    /** Delivers {@code reply}, and returns whether the caller may reuse its array. */
    boolean deliverReply(WireWriter reply);
  }

  private final class NodeRead extends PendingRead {
    final Client client;

    /** Present once the read has met a partially cached snapshot. */
    @Nullable MissingPages missingPages;

    int attemptCount;

    NodeRead(Client client, long[] vertexHashes, long round, boolean acceptsClaims) {
      super(vertexHashes, round);
      this.claimedTerms = acceptsClaims ? new long[vertexHashes.length] : null;
      this.client = client;
    }

    @Override
    protected void onWaitEnded() {
      attemptCount++;
      if (!isBatchScheduled) {
        isBatchScheduled = true;
        loop.runAfterOutput(batchTask);
      }
      readyReads.add(this);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record RemoteClient(Caller caller, byte[] operation) implements Client {
    @Override
    public boolean isWaiting() {
      return true;
    }

    @Override
    public void writeOperation(WireWriter output) {
      output.writeRaw(operation);
    }

    @Override
    public boolean deliverReply(WireWriter reply) {
      caller.reply().writeRaw(reply.array(), 0, reply.size());
      return true;
    }
  }

  private final EngineLoop loop;
  private final int sliceCost;
  private final int shardCount;
  private final ReadBarrier barrier;
  private final PageLoader pageLoader;
  private final LocalRead operator = new LocalRead();
  private final CacheReader cacheReader;
  private final NodeReadPrefetcher prefetcher;
  private final Runnable batchTask = this::runBatch;

  /** The reads that have passed the barrier. */
  private final ArrayDeque<NodeRead> readyReads = new ArrayDeque<>();

  private final ArrayDeque<NodeRead> batchReads = new ArrayDeque<>();

  /** The operations of {@link #batchReads}, each after its 32-bit length. */
  private WireWriter batch = new WireWriter();

  private WireWriter reply = new WireWriter();
  private final WireReader batchReader = new WireReader();
  private final WireReader request = new WireReader();
  private final Slice item = new Slice();
  private long itemHash;

  /** Whether {@link #item} needs {@link NodeReadReply#ANSWERED_WITH_HEADER}. */
  private boolean needsHeader;

  /** The term that the leader of {@link #item} claims, or 0. */
  private long claimedTerm;

  /** The applied index of the last answer. */
  private long answeredIndex;

  private boolean isBatchScheduled;

  public NodeReadHandler(
      EngineLoop loop,
      ReplicaViews views,
      ReadBarrier barrier,
      PageLoader pageLoader,
      int sliceCost) {
    this.pageLoader = pageLoader;
    this.loop = loop;
    this.sliceCost = sliceCost;
    this.shardCount = loop.getTopology().getShardCount();

    this.cacheReader = new CacheReader(operator, views.getListCache(), loop.getIndex());
    this.prefetcher = new NodeReadPrefetcher(views, shardCount, loop.getNode().getFailures());
    this.barrier = barrier;
    loop.getCalls().register(MessageType.NODE_READ, this::onCall);
  }

  /** Answers {@code client} after this call has returned. */
  public void addLocalRead(
      Client client, long[] vertexHashes, long round, boolean acceptsClaims, long timeoutNs) {
    barrier.addRead(new NodeRead(client, vertexHashes, round, acceptsClaims), timeoutNs);
  }

  private void onCall(Caller caller, WireReader call) {
    NodeReadRequest header = NodeReadRequest.readFrom(call);
    long round = barrier.recordCall(header.stamp());
    long[] vertexHashes = new long[header.itemCount()];
    byte[] operation = call.readRaw(call.remaining());
    NodeReadRequest.readMaxReplyBytes(request.wrap(operation, 0, operation.length));
    request.skip(request.readVarint32());
    for (int index = 0; index < vertexHashes.length; index++) {
      readItem();
      vertexHashes[index] = itemHash;
    }
    barrier.addRead(
        new NodeRead(
            new RemoteClient(caller, operation), vertexHashes, round, header.acceptsClaims()),
        header.timeoutNs());
  }

  private void runBatch() {
    prefetchBatch();
    batchReader.wrap(batch.array(), 0, batch.size());
    while (!batchReads.isEmpty()) {
      NodeRead read = batchReads.remove();
      int length = batchReader.readInt();
      request.wrap(batch.array(), batchReader.skip(length), length);
      writeReply(read);
      if (tryAwaitPages(read)) {
        reply.clear();
        continue;
      }
      reply =
          read.client.deliverReply(reply) && reply.array().length <= MAX_RETAINED_REPLY_BYTES
              ? reply.clear()
              : new WireWriter();
    }
    batch = batch.size() > ScratchBuffers.MAX_BYTES ? new WireWriter() : batch.clear();
    isBatchScheduled = !readyReads.isEmpty();
    if (isBatchScheduled) {
      loop.continueAfterOutput(batchTask);
    }
  }

  /** Repeats all of {@code read} once its missing pages are loaded, or returns false. */
  private boolean tryAwaitPages(NodeRead read) {
    if (read.missingPages == null
        || read.missingPages.isEmpty()
        || read.attemptCount == PageLoader.MAX_ATTEMPT_COUNT
        || pageLoader.isOverloaded()) {
      return false;
    }
    pageLoader.loadPages(read.missingPages, read::onWaitEnded);
    return true;
  }

  /** Moves the next reads to the batch, and loads their lists into the processor's cache. */
  private void prefetchBatch() {
    for (int itemCount = 0; itemCount < BATCH_ITEM_COUNT && !readyReads.isEmpty(); ) {
      NodeRead read = readyReads.remove();
      if (read.client.isWaiting()) {
        int offset = batch.reserve(Integer.BYTES) + Integer.BYTES;
        read.client.writeOperation(batch);
        batch.setInt(offset - Integer.BYTES, batch.size() - offset);
        NodeReadRequest.readMaxReplyBytes(
            request.wrap(batch.array(), offset, batch.size() - offset));
        itemCount += prefetcher.addRequest(request);
        batchReads.add(read);
      }
    }
    prefetcher.loadBatch(batch.array());
  }

  /** Reads {@link #item} and its hash from {@link #request}, and returns its argument. */
  private long readItem() {
    itemHash = NodeReadRequest.readVertexHash(request);
    item.readDelimited(request);
    return LocalRead.readArgument(request);
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeReply(NodeRead read) {
    int maxReplySize = NodeReadRequest.readMaxReplyBytes(request);
    int completeSize = 0;
    try {
      operator.configureOperator(request);
      int remainingCost = MAX_SLICE_COUNT * sliceCost;
      for (int index = 0; request.hasRemaining() && remainingCost > 0; index++) {
        long argument = readItem();
        ReplicaView view = read.views[index];
        long term = read.claimedTerms == null ? 0 : read.claimedTerms[index];
        needsHeader |= index == 0 || view != read.views[index - 1] || term != claimedTerm;
        claimedTerm = term;
        if (index >= read.decidedCount) {
          reply.writeByte(DECLINED);
        } else if (view == null) {
          reply.writeByte(LAGGING);
        } else {

          remainingCost -= answerItem(read, view, argument, maxReplySize);
        }
        completeSize = reply.size();
      }
    } catch (RuntimeException e) {
      // The call to the shard reports a failure that recurs. A damaged replica closes at its tick.
      if (!(e instanceof RaftGraphException || e instanceof CorruptFileException)) {
        loop.getNode().getFailures().recordFailure("a read", e);
      }
      reply.truncate(completeSize);
      reply.writeByte(TOO_LARGE);
    }
  }

  /** Writes the status of {@link #item} and what follows it, and returns the cost. */
  private int answerItem(NodeRead read, ReplicaView view, long argument, int maxReplySize) {
    int statusOffset = reply.size();
    int cost = operator.readsCache() ? readCache(view, argument) : -1;
    boolean isBusy =
        cost < 0 && !prefetcher.tryBeginRead(ShardRouting.getShard(itemHash, shardCount), view);
    if (cost < 0 && !isBusy) {
      reply.truncate(statusOffset);
      cost = readStore(read, view, argument, maxReplySize);
    }
    if (cost >= 0 && reply.size() <= maxReplySize) {
      needsHeader = false;
      return cost;
    }
    reply.truncate(statusOffset);
    reply.writeByte(isBusy ? DECLINED : TOO_LARGE);
    return isBusy || cost == MissingPages.ABORTED ? 0 : sliceCost;
  }

  /** Answers without the lock. Returns the cost, or -1. */
  private int readCache(ReplicaView view, long argument) {
    long appliedIndex = view.getAppliedIndex();
    writeAnswerStatus(view, appliedIndex);
    int cost = cacheReader.readCachedItem(view.getCache(), item, itemHash, argument, reply);
    return view.getAppliedIndex() == appliedIndex && !view.isRevoked() ? cost : -1;
  }

  /** Answers, and ends the read of {@code view}. Returns the cost, which is negative otherwise. */
  private int readStore(NodeRead read, ReplicaView view, long argument, int maxReplySize) {
    try {
      writeAnswerStatus(view, view.getAppliedIndex());
      if (!view.getGraph().getSnapshot().isPartiallyCached()) {
        return runOperator(view, argument, maxReplySize);
      }
      if (read.missingPages == null) {
        read.missingPages = new MissingPages();
      }
      return read.missingPages.tryRead(() -> runOperator(view, argument, maxReplySize));
    } finally {
      view.endRead();
    }
  }

  private int runOperator(ReplicaView view, long argument, int maxReplySize) {
    return operator.readsCache()
        ? cacheReader.loadItem(view.getCache(), item, itemHash, argument, reply)
        : operator.readItem(view.getGraph(), item, argument, 2 * sliceCost, maxReplySize, reply);
  }

  private void writeAnswerStatus(ReplicaView view, long appliedIndex) {
    needsHeader |= appliedIndex != answeredIndex;
    answeredIndex = appliedIndex;
    if (needsHeader) {
      NodeReadReply.writeHeader(claimedTerm, view.getConfiguration(), appliedIndex, reply);
    } else {
      reply.writeByte(ANSWERED);
    }
  }
}
