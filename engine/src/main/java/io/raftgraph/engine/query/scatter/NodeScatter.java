package io.raftgraph.engine.query.scatter;

import io.raftgraph.engine.query.barrier.LeaderClaims;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryResources;
import io.raftgraph.engine.query.handler.NodeReadHandler;
import io.raftgraph.engine.query.message.CallStamp;
import io.raftgraph.engine.query.message.NodeReadReply;
import io.raftgraph.engine.query.message.NodeReadRequest;
import io.raftgraph.engine.query.routing.HopHedger;
import io.raftgraph.engine.query.routing.ShardGrouper;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.HedgePolicy;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Runs a consistent {@link Scatter} with one call per node that {@code ReplicaSelector} chooses,
 * and no message for this node's replicas. {@link NodeReadHandler} answers the calls.
 *
 * <p>It reports no failure. An item that is too large, or that each replica has declined, is left
 * without a record, for a call to its shard.
 */
public final class NodeScatter implements Runnable, HopHedger.HedgedHop {
  /** Encoding the calls does not yield the loop. */
  public static final int MAX_ITEM_COUNT = ShardGrouper.MAX_ITEM_COUNT;

  /** The receiving loop does not yield within a call. */
  private static final int MAX_ITEMS_PER_CALL = 64;

  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int NO_ITEM = -1;

  /** In {@link #itemNodes}: no replica can answer the item without slicing. */
  private static final int TOO_LARGE = -1;

  /** One call: the items of one attempt for one node. */
  private final class Part extends ShardCall implements NodeReadHandler.Client {
    private final int node;

    /** Links the items of all parts of one attempt. */
    private final short[] nextItems;

    private final @Nullable Part next;
    private int firstItem = NO_ITEM;
    private int itemCount;
    private boolean isPending = true;
    private byte @Nullable [] reply;
    private int replyLength;

    Part(int node, short[] nextItems, @Nullable Part next) {
      this.node = node;
      this.nextItems = nextItems;
      this.next = next;
    }

    @Override
    public boolean isWaiting() {
      return NodeScatter.this.isWaiting();
    }

    @Override
    public void writeOperation(WireWriter output) {
      int maxReplyBytes =
          (int) ((long) scatter.getParallelBytes() * itemCount / vertexHashes.length);
      NodeReadRequest.beginOperation(maxReplyBytes, scatter.getParameters(), output);
      for (int item = firstItem; item != NO_ITEM; item = nextItems[item]) {
        NodeReadRequest.beginItem(vertexHashes[item], output);
        scatter.writeItem(item, output);
      }
    }

    /** Continues the request at once, without copying {@code buffer}, if it is the only reply. */
    @Override
    public boolean deliverReply(WireWriter buffer) {
      if (pendingCallCount > 1
          || attemptCount > 1
          || buffer.array().length > NodeReadHandler.MAX_RETAINED_REPLY_BYTES) {
        endCall(buffer.toByteArray());
        return true;
      }
      reply = buffer.array();
      replyLength = buffer.size();
      isPending = false;
      pendingCallCount = 0;
      run();
      return execution.isFinished() || scatter.getRecords().isReleased();
    }

    @Override
    protected void writeRequest(WireWriter output) {
      CallStamp stamp = resources.barrier.createCallStamp(execution.getStart());
      new NodeReadRequest(stamp, execution.acceptsClaims(), getTimeoutNs(), itemCount)
          .writeTo(output);
      writeOperation(output);
    }

    @Override
    protected void onReply(WireReader input) {
      // A node behind a slow link keeps replying, but only late.
      if (!hedger.isLongOverdue(NodeScatter.this)) {
        resources.replicaSelector.recordReply(node);
      }
      endCall(isComplete ? null : input.readRaw(input.remaining()));
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      endCall(null);
    }

    private void send() {
      pendingCallCount++;
      callCount++;
      execution.countMessage();
      if (node != loop.getNodeId()) {
        loop.getCalls()
            .callAnyLoop(node, MessageType.NODE_READ, loop.getNowNs() + 2 * getTimeoutNs(), this);
        return;
      }
      long[] hashes = vertexHashes;
      if (vertexHashes.length > 1) {
        hashes = new long[itemCount];
        for (int item = firstItem, index = 0; item != NO_ITEM; item = nextItems[item]) {
          hashes[index++] = vertexHashes[item];
        }
      }
      resources.nodeReads.addLocalRead(
          this, hashes, execution.getStart().round(), execution.acceptsClaims(), getTimeoutNs());
    }

    /**
     * A request's state leaves the processor's cache while it waits, so replies are only stored
     * until the last arrives. After a hedge, any of them may complete the hop.
     */
    private void endCall(byte @Nullable [] bytes) {
      reply = bytes;
      replyLength = bytes == null ? 0 : bytes.length;
      isPending = false;
      if (!isComplete) {
        scatter.chargeStoredReply(replyLength);
      }
      if ((--pendingCallCount == 0 || isHedged) && !isComplete) {
        loop.runAfterOutput(NodeScatter.this);
      }
    }
  }

  private final Scatter scatter;
  private final QueryExecution execution;
  private final QueryResources resources;
  private final EngineLoop loop;
  private final long[] vertexHashes;

  /** All items, with those of one shard adjacent, so that they share its routing and its claim. */
  private final short[] groupedItems;

  /** By item: the node of its last attempt, {@link Topology#NO_NODE} or {@link #TOO_LARGE}. */
  private final int[] itemNodes;

  private final long startNs;
  private HopHedger hedger;
  private @Nullable Part parts;
  private int attemptCount;
  private int callCount;
  private int pendingCallCount;
  private boolean isHedged;
  private boolean hasLargeItem;
  private boolean isComplete;

  NodeScatter(Scatter scatter, QueryExecution execution, SliceTable items) {
    this.scatter = scatter;
    this.execution = execution;
    this.resources = execution.getResources();
    this.loop = resources.loop;
    this.vertexHashes = new long[items.size()];
    for (int item = 0; item < vertexHashes.length; item++) {
      vertexHashes[item] = items.get(item).hash64();
    }
    this.groupedItems = resources.shardGrouper.groupItems(vertexHashes);
    this.itemNodes = new int[items.size()];
    this.startNs = loop.getNowNs();
    this.hedger = resources.localHopHedger;
  }

  void start() {
    sendAttempt(false);
    if (parts == null) {
      complete();
      return;
    }
    if (parts.next != null || parts.node != loop.getNodeId()) {
      hedger = resources.remoteHopHedger;
    }
    hedger.addHop(this);
  }

  @Override
  public long getStartNs() {
    return startNs;
  }

  @Override
  public boolean isWaiting() {
    return !isComplete && !execution.isFinished();
  }

  @Override
  public boolean tryHedge(HedgePolicy policy) {
    if (pendingCallCount == 0 || !isWaiting()) {
      return false;
    }
    for (Part part = parts; part != null; part = part.next) {
      if (part.isPending && attemptCount == 1) {
        resources.replicaSelector.recordOverdueCall(part.node, policy.getDelayNs() / 2);
      }
    }
    if (policy.tryAcquireHedges(pendingCallCount)) {
      execution.run(NodeScatter::sendHedge, this);
    }
    return isHedged;
  }

  /** Continues the request after a reply. */
  @Override
  public void run() {
    if (!isComplete) {
      execution.run(NodeScatter::resume, this);
    }
  }

  private void sendHedge() {
    readReplies();
    isHedged = sendAttempt(true);
  }

  private void resume() {
    readReplies();
    if (scatter.getRecords().isComplete() || (pendingCallCount == 0 && !tryOtherReplicas())) {
      complete();
    }
  }

  private boolean tryOtherReplicas() {
    return !hasLargeItem
        && attemptCount < MAX_ATTEMPT_COUNT
        && loop.getNowNs() - startNs < getTimeoutNs()
        && sendAttempt(false);
  }

  private void complete() {
    isComplete = true;
    if (callCount > 0) {
      hedger.recordCompletion(this, callCount);
    }
    if (hasLargeItem) {
      execution.runAsLargeRead(() -> scatter.callShards(Scatter.SHARD_OF_ITEM));
    } else {
      scatter.callLeaders();
    }
  }

  private long getTimeoutNs() {
    return ReadBarrier.getTimeoutNs(execution.getDeadlineNs() - startNs);
  }

  /** Sends each item without a record to another node than before. Returns whether any was sent. */
  @SuppressWarnings("ReferenceEquality")
  private boolean sendAttempt(boolean isHedge) {
    Part earlierParts = parts;
    short[] nextItems = new short[vertexHashes.length];
    int shard = -1;
    Part shardPart = null;
    for (int item : groupedItems) {
      if (itemNodes[item] == TOO_LARGE || scatter.hasRecord(item)) {
        continue;
      }
      if (getShard(item) != shard) {
        shard = getShard(item);
        int node = execution.selectNode(shard, itemNodes[item]);
        boolean isUsable =
            node != Topology.NO_NODE
                && (!isHedge || loop.getNode().getPeerHealth().canTakeLoad(node));
        shardPart = isUsable ? getPart(node, nextItems) : null;
      } else if (shardPart != null && shardPart.itemCount == MAX_ITEMS_PER_CALL) {
        shardPart = getPart(shardPart.node, nextItems);
      }
      if (shardPart != null) {
        itemNodes[item] = shardPart.node;
        nextItems[item] = (short) shardPart.firstItem;
        shardPart.firstItem = item;
        shardPart.itemCount++;
      }
    }
    for (Part part = parts; part != null && part != earlierParts; part = part.next) {
      part.send();
    }
    attemptCount += parts == earlierParts ? 0 : 1;
    return parts != earlierParts;
  }

  /** Returns a part for {@code node} of the attempt that owns {@code nextItems}. */
  @SuppressWarnings("ReferenceEquality")
  private Part getPart(int node, short[] nextItems) {
    for (Part part = parts; part != null && part.nextItems == nextItems; part = part.next) {
      if (part.node == node && part.itemCount < MAX_ITEMS_PER_CALL) {
        return part;
      }
    }
    parts = new Part(node, nextItems, parts);
    return parts;
  }

  private void readReplies() {
    scatter.releaseStoredReplies();
    for (Part part = parts; part != null; part = part.next) {
      if (part.reply != null) {
        readReply(part, resources.replyReader.wrap(part.reply, 0, part.replyLength));
        part.reply = null;
      }
    }
    execution.getBudget().checkMemory();
  }

  private void readReply(Part part, WireReader reply) {
    LeaderClaims.Claim claim = null;
    long appliedIndex = 0;
    boolean isHeaderUnused = false;
    boolean isOutdated = false;
    for (int item = part.firstItem; reply.hasRemaining(); item = part.nextItems[item]) {
      int status = reply.readByte();
      if (status == NodeReadReply.ANSWERED_WITH_HEADER) {
        NodeReadReply header = resources.replyHeader;
        header.readHeader(reply);
        claim = header.getClaimedTerm() > 0 ? readClaim(getShard(item), part.node, header) : null;
        appliedIndex = header.getAppliedIndex();
        isHeaderUnused = true;
        isOutdated = appliedIndex < execution.getObservedIndexes().getMinIndex(getShard(item));
        if (isOutdated) {
          resources.replicaSelector.recordLaggingReplica(getShard(item), part.node);
        }
        status = NodeReadReply.ANSWERED;
      }
      if (status == NodeReadReply.ANSWERED) {
        if (readRecord(item, isOutdated, reply) && isHeaderUnused) {
          isHeaderUnused = false;
          execution.addShardRead(getShard(item), appliedIndex, 0, 0);
          execution.getObservedIndexes().addIndex(getShard(item), appliedIndex);
          if (claim != null) {
            execution.addOpenClaim(claim);
          }
        }
      } else if (status == NodeReadReply.TOO_LARGE) {
        hasLargeItem = true;
        itemNodes[item] = TOO_LARGE;
      } else {
        resources.declinedItemCounter.increment();
        if (status == NodeReadReply.LAGGING) {
          resources.replicaSelector.recordLaggingReplica(getShard(item), part.node);
        }
      }
    }
  }

  private LeaderClaims.@Nullable Claim readClaim(int shard, int node, NodeReadReply header) {
    return resources
        .barrier
        .getClaims()
        .readClaim(shard, node, execution.getStart().round(), header);
  }

  /**
   * Returns false if the record is outdated, or another reply has already answered {@code item}.
   */
  private boolean readRecord(int item, boolean isOutdated, WireReader reply) {
    int examinedEdgeCount = reply.readInt();
    int length = reply.readInt();
    int offset = reply.skip(length);
    if (isOutdated || scatter.hasRecord(item)) {
      return false;
    }
    execution.getBudget().addExaminedEdges(examinedEdgeCount);
    scatter.getRecords().set(item, reply.array(), offset, length, execution.getBudget());
    return true;
  }

  private int getShard(int item) {
    return ShardRouting.getShard(vertexHashes[item], resources.partitionNumbersByShard.length);
  }
}
