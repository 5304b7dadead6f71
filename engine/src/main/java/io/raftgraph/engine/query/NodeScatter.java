package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The first attempt of a small {@link Scatter}: one call per leading node instead of one per shard,
 * and no message for the shards that this node leads. {@link NodeReadHandler} answers the calls.
 *
 * <p>It reports no failure. An item that a node declines, or whose shard has no leader for long, is
 * left without a record.
 */
final class NodeScatter implements Runnable {
  static final int MAX_ITEM_COUNT = 128;

  /** Replies up to this total size are not charged to the budget while others are pending. */
  private static final int MAX_REPLY_BYTES = 64 << 10;

  /** About half a second. */
  private static final long CALL_TIMEOUT_NS = 1L << 29;

  /**
   * Longer than the failover after a crash, which therefore does not run the cold code of the calls
   * per shard.
   */
  private static final long LEADER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final int NO_ITEM = -1;

  /** The items of one node: a list that is linked through {@link #nextItems}. */
  final class Part {
    final int node;
    int itemCount;
    private final @Nullable Part next;
    private int firstItem = NO_ITEM;
    private byte @Nullable [] reply;
    private int replyOffset;
    private int replyLength;

    Part(int node, @Nullable Part next) {
      this.node = node;
      this.next = next;
    }

    /** Appends the request after its 32-bit length. */
    void writeRequest(WireWriter output) {
      int lengthOffset = output.reserve(Integer.BYTES);
      int maxBytes = Math.min(MAX_REPLY_BYTES, scatter.getParallelBytes());
      output.writeInt(maxBytes * itemCount / items.size()).writeBytes(scatter.getParameters());
      for (int item = firstItem; item != NO_ITEM; item = nextItems[item]) {
        scatter.writeItem(item, output.writeLong(vertexHashes[item]));
      }
      output.setInt(lengthOffset, output.size() - lengthOffset - Integer.BYTES);
    }

    /** Stores the reply, whose bytes must stay unchanged. */
    void onReply(byte[] array, int offset, int length) {
      setReply(array, offset, length);
      onCallEnded();
    }

    /**
     * Continues the request at once, without copying {@code buffer}, if no other part is pending.
     * Returns whether the caller may reuse {@code buffer}.
     */
    boolean onLocalReply(WireWriter buffer) {
      if (pendingCallCount > 1) {
        onReply(buffer.toByteArray(), 0, buffer.size());
        return true;
      }
      setReply(buffer.array(), 0, buffer.size());
      run();
      return execution.hasResponse() || scatter.getRecords().isReleased();
    }

    void onFailure() {
      lacksLeader = true;
      onCallEnded();
    }

    private void setReply(byte[] array, int offset, int length) {
      reply = array;
      replyOffset = offset;
      replyLength = length;
    }
  }

  private final Scatter scatter;
  private final QueryExecution execution;
  private final QueryResources resources;
  private final SliceTable items;
  private final byte[] nextItems;
  private final long[] vertexHashes;
  private final long startNs;
  private @Nullable Part parts;
  private int pendingCallCount;
  private boolean lacksLeader;
  private boolean isRetryDue;
  private boolean hasLargeItem;

  NodeScatter(Scatter scatter, QueryExecution execution, SliceTable items) {
    this.scatter = scatter;
    this.execution = execution;
    this.resources = execution.getResources();
    this.items = items;
    this.nextItems = new byte[items.size()];
    this.vertexHashes = new long[items.size()];
    for (int item = 0; item < vertexHashes.length; item++) {
      vertexHashes[item] = items.get(item).hash64();
    }
    this.startNs = resources.loop.getNowNs();
  }

  /** Calls the leaders of the items that have no record yet. */
  void sendCalls() {
    EngineLoop loop = resources.loop;
    partitionItems(loop.getTopology(), loop.getNodeId());
    long timeoutNs = Math.clamp((execution.getDeadlineNs() - startNs) / 2, 1, CALL_TIMEOUT_NS);
    pendingCallCount = 1;
    for (Part part = parts; part != null; part = part.next) {
      pendingCallCount++;
      execution.countMessage();
      if (part.node == loop.getNodeId()) {
        resources.nodeReads.addLocalCall(part);
      } else {
        resources.nodeReadBatcher.addPart(part, timeoutNs);
      }
    }
    onCallEnded();
  }

  /** Continues the request after the last reply, or after the delay of a retry. */
  @Override
  public void run() {
    execution.run(NodeScatter::resume, this);
  }

  private void resume() {
    if (isRetryDue) {
      isRetryDue = false;
      sendCalls();
    } else {
      readReplies();
    }
  }

  private void partitionItems(Topology topology, int localNode) {
    parts = null;
    lacksLeader = false;
    for (int item = items.size() - 1; item >= 0; item--) {
      if (scatter.hasRecord(item)) {
        continue;
      }
      int shard = getShard(item);
      int leader = topology.getLeader(shard);
      if (leader == Topology.NO_NODE) {
        lacksLeader = true;
      } else if (leader == localNode || topology.getPreferredLeader(shard) != localNode) {
        // Otherwise the local replica is about to lead, and warms up on the call to its shard.
        execution.probeFollowers(shard);
        Part part = getPart(leader);
        nextItems[item] = (byte) part.firstItem;
        part.firstItem = item;
        part.itemCount++;
      }
    }
  }

  private Part getPart(int node) {
    for (Part part = parts; part != null; part = part.next) {
      if (part.node == node) {
        return part;
      }
    }
    parts = new Part(node, parts);
    return parts;
  }

  private void onCallEnded() {
    if (--pendingCallCount == 0) {
      resources.loop.runAfterOutput(this);
    }
  }

  private void readReplies() {
    for (Part part = parts; part != null; part = part.next) {
      if (part.reply != null) {
        readReply(part, resources.replyReader.wrap(part.reply, part.replyOffset, part.replyLength));
      }
    }
    execution.getBudget().checkMemory();
    long timeoutNs = Math.min(LEADER_TIMEOUT_NS, (execution.getDeadlineNs() - startNs) / 4);
    if (lacksLeader && resources.loop.getNowNs() - startNs < timeoutNs) {
      isRetryDue = true;
      resources.loop.schedule(RETRY_DELAY_NS, this);
    } else if (hasLargeItem) {
      execution.runAsLargeRead(() -> scatter.callShards(Scatter.SHARD_OF_ITEM));
    } else {
      scatter.callShards(Scatter.SHARD_OF_ITEM);
    }
  }

  private void readReply(Part part, WireReader reply) {
    QueryBudget budget = execution.getBudget();
    Records records = scatter.getRecords();
    for (int item = part.firstItem; reply.hasRemaining(); item = nextItems[item]) {
      int status = reply.readByte();
      if (status == NodeReadHandler.ANSWERED) {
        execution.addShardRead(getShard(item), reply.readLong(), 0, 0);
        execution.readClaim(getShard(item), reply);
        budget.addExaminedEdges(reply.readInt());
        int length = reply.readInt();
        records.set(item, reply.array(), reply.skip(length), length, budget);
      } else if (status == NodeReadHandler.TOO_LARGE) {
        hasLargeItem = true;
      } else if (status == NodeReadHandler.NOT_LEADER) {
        lacksLeader = true;
        resources.loop.getTopology().readLeader(getShard(item), reply);
      }
    }
  }

  private int getShard(int item) {
    return ShardRouting.getShard(vertexHashes[item], resources.partitionsByShard.length);
  }
}
