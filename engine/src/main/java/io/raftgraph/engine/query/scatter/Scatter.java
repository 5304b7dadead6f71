package io.raftgraph.engine.query.scatter;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.message.ShardReadReply;
import io.raftgraph.engine.query.message.ShardReadRequest;
import io.raftgraph.engine.query.message.ShardReadRequest.FollowerRead;
import io.raftgraph.engine.query.message.ShardReadRequest.LeaderRead;
import io.raftgraph.engine.query.message.ShardReadRequest.Requirement;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one operator for each item of a table, with one call per shard, and gathers the records.
 *
 * <p>The first calls run in parallel and share a small part of the request's budget. What they
 * leave unfinished continues one call at a time, with growing limits, on the bulk connection. So a
 * runaway request exceeds its budget once and not once per shard, and does not delay live peer
 * traffic.
 *
 * <p>A request's state leaves the processor's cache while it waits. Replies are therefore only
 * stored until the last one arrives, which loads that state once per hop and not once per reply.
 */
public final class Scatter {
  /** As the fixed shard: each item is a vertex id, and goes to that vertex's shard. */
  public static final int SHARD_OF_ITEM = -1;

  /** As the fixed shard: each item is from {@link #createShardItem}, and goes to that shard. */
  public static final int SHARD_IN_ITEM = -2;

  /** The parallel calls together may return this fraction of the request's memory limit. */
  private static final int PARALLEL_BUDGET_DIVISOR = 64;

  /** Stored replies up to this total size do not update the reservation of memory. */
  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  /**
   * The calls in flight carry at most about this many items, which bounds the time to encode them.
   */
  private static final int MAX_ITEMS_IN_FLIGHT = 2048;

  /** Assigning this many items to their shards costs about as much as reading one edge. */
  private static final int ITEMS_PER_COST_UNIT = 8;

  /**
   * The reply size of a continuation, unless one record is larger. Copying a reply does not yield
   * the loop.
   */
  private static final int CONTINUATION_BYTES = 128 << 10;

  private static final int LIMIT_GROWTH_FACTOR = 4;
  private static final int NO_ITEM = -1;
  private static final int[] NO_ITEMS = {};

  /** The unfinished items of one shard: a list that is linked through {@link #nextItems}. */
  final class Partition extends ShardCall {
    private final int shard;
    private int firstItem;
    private int lastItem;
    private int maxBytes;

    /**
     * Whether the previous call stopped only at its item limit, so this one may run in parallel.
     */
    private boolean isParallel;

    private byte @Nullable [] reply;

    Partition(int shard, int firstItem) {
      this.shard = shard;
      this.firstItem = firstItem;
      this.lastItem = firstItem;
    }

    @Override
    protected void writeRequest(WireWriter output) {
      writeRequestHeader(shard, output);
      LocalRead.writeLimits(maxEdgesPerCall, maxBytes, output);
      output.writeBytes(parameters);
      int endOffset = output.size() + maxBytes;
      for (int item = firstItem, count = 0;
          item != NO_ITEM && count < maxItemsPerCall && output.size() <= endOffset;
          item = nextItems[item], count++) {
        writeItem(item, output);
      }
    }

    @Override
    protected void onReply(WireReader input) {
      reply = input.readRaw(input.remaining());
      if (--pendingCallCount == 0) {
        execution.run(Scatter.this::readReplies);
        return;
      }
      chargeStoredReply(reply.length);
      if (execution.isFinished()) {
        cancelCalls();
      }
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      cancelCalls();
      execution.fail(error);
    }
  }

  private final QueryExecution execution;
  private final SliceTable items;
  private final boolean hasArguments;
  private final byte[] parameters;
  private final Consumer<Records> onComplete;
  private int[] nextItems = NO_ITEMS;

  /**
   * In the order of their calls. Those from {@link #readCount} to {@link #sentCount} are in flight.
   */
  private List<Partition> partitions = List.of();

  private @Nullable Records records;
  private int readCount;
  private int sentCount;
  private int pendingCallCount;
  private long maxEdgesPerCall;
  private int maxItemsPerCall;
  private int partitionedCount;
  private int storedReplyBytes;
  private boolean usesBarrier = true;
  private boolean hasShardItems;

  /**
   * Prepares a scatter.
   *
   * @param hasArguments whether the values of {@code items} are the operator's arguments
   * @param writeOperator writes the operator's parameters
   */
  public Scatter(
      QueryExecution execution,
      SliceTable items,
      boolean hasArguments,
      Consumer<WireWriter> writeOperator,
      Consumer<Records> onComplete) {
    this(execution, items, hasArguments, encodeOperator(execution, writeOperator), onComplete);
  }

  public Scatter(
      QueryExecution execution,
      SliceTable items,
      boolean hasArguments,
      byte[] parameters,
      Consumer<Records> onComplete) {
    this.execution = execution;
    this.items = items;
    this.hasArguments = hasArguments;
    this.onComplete = onComplete;

    this.parameters = parameters;
  }

  private static byte[] encodeOperator(
      QueryExecution execution, Consumer<WireWriter> writeOperator) {
    WireWriter buffer = execution.getResources().parameterBuffer.clear();
    writeOperator.accept(buffer);
    return buffer.toByteArray();
  }

  /** Returns an item for {@link #SHARD_IN_ITEM}, of which the operator receives {@code content}. */
  public static Slice createShardItem(int shard, Slice content) {
    WireWriter item = new WireWriter(Integer.BYTES + content.length()).writeInt(shard);
    content.writeTo(item);
    return new Slice().wrap(item);
  }

  /** Sends all items to {@code fixedShard}, which may be one of the constants. */
  public void start(int fixedShard) {
    execution.getObservedIndexes().beginHop();
    hasShardItems = fixedShard == SHARD_IN_ITEM;
    if (fixedShard == SHARD_OF_ITEM
        && execution.getOptions().consistency() == Consistency.LEADER
        && items.size() <= NodeScatter.MAX_ITEM_COUNT) {
      new NodeScatter(this, execution, items).start();
    } else {
      callShards(fixedShard);
    }
  }

  byte[] getParameters() {
    return parameters;
  }

  void writeItem(int item, WireWriter output) {
    Slice content = items.get(item);
    if (hasShardItems) {
      content =
          new Slice()
              .wrap(
                  content.array(),
                  content.offset() + Integer.BYTES,
                  content.length() - Integer.BYTES);
    }
    LocalRead.writeItem(content, hasArguments ? items.getValue(item) : Long.MIN_VALUE, output);
  }

  Records getRecords() {
    if (records == null) {
      records = new Records(items.size());
    }
    return records;
  }

  boolean hasRecord(int item) {
    return records != null && records.contains(item);
  }

  /** Like {@link #callShards}, by ReadIndex: the replicas have already declined these items. */
  void callLeaders() {
    usesBarrier = false;
    callShards(SHARD_OF_ITEM);
  }

  /** Calls the shards of the items that have no record yet. */
  void callShards(int fixedShard) {
    if (getRecords().isComplete()) {
      onComplete.accept(getRecords());
      return;
    }
    nextItems = new int[items.size()];
    partitions = new ArrayList<>();
    execution.runSlices(
        maxCost -> partitionItems(fixedShard, maxCost),
        () -> sendInParallel(MessageType.SHARD_READ, partitions.size()));
  }

  private void writeRequestHeader(int shard, WireWriter output) {
    long remainingNs = execution.getDeadlineNs() - execution.getResources().loop.getNowNs();
    Requirement requirement =
        execution.getOptions().consistency() == Consistency.LEADER
            ? new LeaderRead(
                usesBarrier,
                execution.getResources().barrier.createCallStamp(execution.getStart()),
                execution.getObservedIndexes().getMinIndex(shard))
            : new FollowerRead(
                execution.getBookmarkIndex(shard),
                execution.getPreferredFollowerIndex(),
                execution.getOptions().maxLagMs());
    new ShardReadRequest(Math.max(0, remainingNs), requirement).writeTo(output);
  }

  private void sendInParallel(MessageType type, int count) {
    for (int index = sentCount; index < sentCount + count; index++) {
      partitions.get(index).maxBytes = getParallelBytes() / count;
    }
    sendPartitions(type, count);
  }

  /** Assigns the next items to partitions, and returns whether more remain. */
  private boolean partitionItems(int fixedShard, int maxCost) {
    // One more than the index in partitions.
    int[] partitionNumbersByShard = execution.getResources().partitionNumbersByShard;
    for (int index = 0; index < partitions.size(); index++) {
      partitionNumbersByShard[partitions.get(index).shard] = index + 1;
    }
    int endItem =
        (int) Math.min(items.size(), partitionedCount + (long) maxCost * ITEMS_PER_COST_UNIT);
    for (int item = partitionedCount; item < endItem; item++) {
      if (hasRecord(item)) {
        continue;
      }
      int shard =
          fixedShard == SHARD_OF_ITEM
              ? ShardRouting.getShard(items.get(item).hash64(), partitionNumbersByShard.length)
              : hasShardItems ? readShard(items.get(item)) : fixedShard;
      nextItems[item] = NO_ITEM;
      if (partitionNumbersByShard[shard] == 0) {
        partitions.add(new Partition(shard, item));
        partitionNumbersByShard[shard] = partitions.size();
      } else {
        Partition partition = partitions.get(partitionNumbersByShard[shard] - 1);
        nextItems[partition.lastItem] = item;
        partition.lastItem = item;
      }
    }
    for (int index = 0; index < partitions.size(); index++) {
      partitionNumbersByShard[partitions.get(index).shard] = 0;
    }
    partitionedCount = endItem;
    return endItem < items.size();
  }

  private static int readShard(Slice item) {
    return new WireReader(item.array(), item.offset(), item.length()).readInt();
  }

  private void sendPartitions(MessageType type, int count) {
    maxItemsPerCall = Math.ceilDiv(MAX_ITEMS_IN_FLIGHT, count);
    maxEdgesPerCall = execution.getBudget().getRemainingEdgeCount() / count;
    if (!execution.getBudget().hasPermit()) {
      maxEdgesPerCall = Math.min(maxEdgesPerCall, execution.getResources().sliceEdgeCount - 1);
    }
    for (pendingCallCount = count; sentCount < readCount + count; sentCount++) {
      Partition partition = partitions.get(sentCount);
      execution.callShard(partition.shard, type, usesBarrier, partition);
    }
  }

  /** Charges a reply until {@link #releaseStoredReplies}. May fail the request. */
  void chargeStoredReply(int byteCount) {
    execution.getBudget().addMemory(byteCount);
    storedReplyBytes += byteCount;
    if (storedReplyBytes > MAX_UNRESERVED_BYTES) {
      execution.run(QueryBudget::checkMemory, execution.getBudget());
    }
  }

  void releaseStoredReplies() {
    execution.getBudget().addMemory(-storedReplyBytes);
    storedReplyBytes = 0;
  }

  private void readReplies() {
    QueryBudget budget = execution.getBudget();
    releaseStoredReplies();
    boolean hadWholeEdgeBudget = sentCount - readCount == 1 && budget.hasPermit();
    while (readCount < sentCount) {
      readReply(partitions.get(readCount++), getRecords(), hadWholeEdgeBudget);
    }
    int remainingBytes = budget.checkMemory();
    if (sentCount == partitions.size()) {
      onComplete.accept(getRecords());
    } else if (!budget.hasPermit()) {
      execution.runAsLargeRead(
          () -> sendInParallel(MessageType.SHARD_READ, partitions.size() - sentCount));
    } else if (partitions.get(sentCount).isParallel) {
      sendInParallel(
          MessageType.BULK_SHARD_READ,
          (int)
              partitions.subList(sentCount, partitions.size()).stream()
                  .takeWhile(partition -> partition.isParallel)
                  .count());
    } else {
      Partition remainder = partitions.get(sentCount);
      remainder.maxBytes = Math.min(remainder.maxBytes, remainingBytes);
      sendPartitions(MessageType.BULK_SHARD_READ, 1);
    }
  }

  private void readReply(Partition partition, Records target, boolean hadWholeEdgeBudget) {
    QueryBudget budget = execution.getBudget();
    WireReader reply = new WireReader(requireNonNull(partition.reply));
    ShardReadReply header = ShardReadReply.readFrom(reply);
    execution.addShardRead(
        partition.shard, header.firstIndex(), header.lagEntries(), header.lagMs());
    execution.getObservedIndexes().addIndex(partition.shard, header.lastIndex());
    budget.addExaminedEdges(header.examinedEdgeCount());
    boolean exceededEdgeLimit = header.exceededEdgeLimit();
    if (exceededEdgeLimit && hadWholeEdgeBudget) {
      throw budget.createEdgeLimitError();
    }
    boolean isRecordTooLarge = !reply.hasRemaining() && !exceededEdgeLimit;
    if (isRecordTooLarge && partition.maxBytes >= budget.checkMemory()) {
      throw budget.createMemoryLimitError();
    }
    int item = partition.firstItem;
    int recordCount = 0;
    for (; reply.hasRemaining(); item = nextItems[item], recordCount++) {
      int length = reply.readInt();
      target.set(item, reply.array(), reply.skip(length), length, budget);
    }
    if (item != NO_ITEM) {
      Partition remainder = new Partition(partition.shard, item);
      long maxBytes = (partition.maxBytes + 1L) * (isRecordTooLarge ? LIMIT_GROWTH_FACTOR : 1);
      remainder.maxBytes =
          Math.clamp(maxBytes, Math.min(getParallelBytes(), CONTINUATION_BYTES), Integer.MAX_VALUE);
      remainder.isParallel = recordCount == maxItemsPerCall;
      partitions.add(remainder.isParallel ? sentCount : partitions.size(), remainder);
    }
  }

  int getParallelBytes() {
    int maxBytes = execution.getResources().maxQueryBytes / PARALLEL_BUDGET_DIVISOR;
    return execution.getBudget().hasPermit() ? maxBytes : Math.min(maxBytes, CONTINUATION_BYTES);
  }

  private void cancelCalls() {
    partitions
        .subList(readCount, sentCount)
        .forEach(execution.getResources().loop.getCalls()::cancel);
  }
}
