package io.raftgraph.engine.query.handler;

import io.raftgraph.engine.query.barrier.LeaderClaims;
import io.raftgraph.engine.query.barrier.PendingRead;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.buffer.ScratchBuffers;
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
 * <p>A reply has a status per item, and may end early. Nothing is sliced.
 */
public final class NodeReadHandler {
  /** Followed by the number of examined edges and the record. */
  public static final int ANSWERED = 0;

  /** The node has no current replica of the item's shard, or that replica is behind. */
  public static final int LAGGING = 1;

  /** No majority reported in time, or the replica was applying a large entry. */
  static final int DECLINED = 2;

  /** The item exceeds two slices or the size limit, keeps missing pages, or its operator failed. */
  public static final int TOO_LARGE = 3;

  /**
   * Like {@link #ANSWERED}, but first followed by an optional claim for {@link LeaderClaims} and by
   * the applied index. They also hold for the later items with {@link #ANSWERED}.
   */
  public static final int ANSWERED_WITH_HEADER = 4;

  /** A call starts no further item after this many slices of work. */
  private static final int MAX_SLICE_COUNT = 4;

  private static final int BATCH_ITEM_COUNT = 48;

  /** No request keeps a larger buffer, whose unused part its budget would not include. */
  public static final int MAX_RETAINED_REPLY_BYTES = 64 << 10;

  /** The coordinator's end of a call, on this loop or on another node. */
  public interface Client {
    /** Returns false if the reply is no longer needed. */
    boolean isWaiting();

    /** Appends the reply's size limit, the operator's parameters, and each item after its hash. */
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

  /** Whether {@link #item} needs {@link #ANSWERED_WITH_HEADER}. */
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

  /**
   * A call is the request's start, whether it accepts claims, the barrier's timeout, the item count
   * and the operation.
   */
  private void onCall(Caller caller, WireReader call) {
    long round = barrier.readRound(call);
    boolean acceptsClaims = call.readBoolean();
    long timeoutNs = call.readVarint();
    long[] vertexHashes = new long[call.readVarint32()];
    byte[] operation = call.readRaw(call.remaining());
    request.wrap(operation, 0, operation.length).readInt();
    request.skip(request.readVarint32());
    for (int index = 0; index < vertexHashes.length; index++) {
      readItem();
      vertexHashes[index] = itemHash;
    }
    barrier.addRead(
        new NodeRead(new RemoteClient(caller, operation), vertexHashes, round, acceptsClaims),
        timeoutNs);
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
        request.wrap(batch.array(), offset, batch.size() - offset).readInt();
        itemCount += prefetcher.addRequest(request);
        batchReads.add(read);
      }
    }
    prefetcher.loadBatch(batch.array());
  }

  /** Reads {@link #item} and its hash from {@link #request}, and returns its argument. */
  private long readItem() {
    itemHash = request.readLong();
    item.readDelimited(request);
    return LocalRead.readArgument(request);
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeReply(NodeRead read) {
    int maxReplySize = request.readInt();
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
    reply.writeByte(needsHeader ? ANSWERED_WITH_HEADER : ANSWERED);
    if (needsHeader) {
      reply.writeBoolean(claimedTerm > 0);
      if (claimedTerm > 0) {
        LeaderClaims.writeClaim(claimedTerm, view.getConfiguration(), reply);
      }
      reply.writeVarint(appliedIndex);
    }
  }
}
