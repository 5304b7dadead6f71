package io.raftgraph.engine.query;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.graph.traversal.LocalRead;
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
 */
final class Scatter {
  /** As the fixed shard: each item is a vertex id, and goes to that vertex's shard. */
  static final int SHARD_OF_ITEM = -1;

  /** The parallel calls together may return this fraction of the request's memory limit. */
  private static final int PARALLEL_BUDGET_DIVISOR = 64;

  private static final int LIMIT_GROWTH_FACTOR = 4;
  private static final int NO_ITEM = -1;

  /** The unfinished items of one shard: a list that is linked through {@link #nextItems}. */
  final class Partition extends ShardCall {
    private final int shard;
    private int firstItem;
    private int lastItem;
    private long maxEdgeCount;
    private int maxBytes;
    private boolean hasWholeEdgeBudget;

    Partition(int shard, int firstItem) {
      this.shard = shard;
      this.firstItem = firstItem;
      this.lastItem = firstItem;
    }

    void send(MessageType type, int concurrentCallCount) {
      maxEdgeCount = budget.getRemainingEdgeCount() / concurrentCallCount;
      hasWholeEdgeBudget = concurrentCallCount == 1;
      pendingCallCount++;
      execution.countMessage();
      if (claims != null) {
        claims.collector().probeFollowers(shard, claims.round());
      }
      if (execution.getOptions().consistency() == Consistency.LEADER) {
        loop.getCalls().callLeader(shard, type, execution.getDeadlineNs(), this);
      } else {
        loop.getCalls().callAnyReplica(shard, type, execution.getDeadlineNs(), this);
      }
    }

    @Override
    protected void writeRequest(WireWriter output) {
      ShardReadHandler.writeRequestHeader(execution, shard, output);
      LocalRead.writeLimits(maxEdgeCount, maxBytes, output);
      output.writeVarint(parameters.size()).writeRaw(parameters.array(), 0, parameters.size());
      int endOffset = output.size() + maxBytes;
      for (int item = firstItem;
          item != NO_ITEM && output.size() <= endOffset;
          item = nextItems[item]) {
        LocalRead.writeItem(
            items.get(item), hasArguments ? items.getValue(item) : Long.MIN_VALUE, output);
      }
    }

    @Override
    protected void onReply(WireReader reply) {
      pendingCallCount--;
      execution.run(() -> readReply(reply));
      if (pendingCallCount > 0 && execution.isFinished()) {
        cancelCalls();
      }
    }

    @Override
    protected void onFailure(ErrorDetail error) {
      cancelCalls();
      execution.fail(error);
    }

    private void readReply(WireReader reply) {
      execution
          .getShardReads()
          .addRead(shard, reply.readVarint(), reply.readVarint(), reply.readVarint());
      int claimLength = reply.readVarint32();
      if (claimLength > 0) {
        WireWriter encodedClaims = requireNonNull(claims).encoded().writeVarint(claimLength);
        encodedClaims.writeRaw(reply.array(), reply.skip(claimLength), claimLength);
      }
      budget.addExaminedEdges(reply.readVarint());
      boolean exceededEdgeLimit = reply.readBoolean();
      if (exceededEdgeLimit && hasWholeEdgeBudget) {
        throw budget.createEdgeLimitError();
      }
      boolean isRecordTooLarge = !reply.hasRemaining() && !exceededEdgeLimit;
      readRecords(reply);
      int remainingBytes = budget.checkMemory();
      if (isRecordTooLarge && maxBytes >= remainingBytes) {
        throw budget.createMemoryLimitError();
      }
      if (firstItem != NO_ITEM) {
        Partition remainder = new Partition(shard, firstItem);
        long nextBytes = isRecordTooLarge ? (maxBytes + 1L) * LIMIT_GROWTH_FACTOR : maxBytes;
        remainder.maxBytes =
            (int) Math.min(Math.max(nextBytes, getParallelBytes()), remainingBytes);
        partitions.add(remainder);
      }
      if (pendingCallCount == 0) {
        sendNextRemainder(remainingBytes);
      }
    }

    private void readRecords(WireReader reply) {
      WireWriter buffer = records.getBuffer();
      int offsetShift = buffer.size() - reply.position();
      buffer.writeRaw(reply.array(), reply.position(), reply.remaining());
      for (; reply.hasRemaining(); firstItem = nextItems[firstItem]) {
        int length = reply.readInt();
        records.setRange(firstItem, reply.skip(length) + offsetShift, length);
      }
    }
  }

  private final QueryExecution execution;
  private final EngineLoop loop;
  private final QueryBudget budget;
  private final QueryExecution.@Nullable LeaderClaims claims;
  private final SliceTable items;
  private final boolean hasArguments;
  private final WireWriter parameters;
  private final Records records;
  private final Consumer<Records> onComplete;
  private final int[] nextItems;
  private final List<Partition> partitions = new ArrayList<>();
  private int sentPartitionCount;
  private int pendingCallCount;

  /**
   * Prepares a scatter. The caller writes the operator to {@link #getParameters}, and then calls
   * {@link #start}.
   *
   * @param hasArguments whether the values of {@code items} are the operator's arguments
   */
  Scatter(
      QueryExecution execution,
      SliceTable items,
      boolean hasArguments,
      Consumer<Records> onComplete) {
    this.execution = execution;
    this.loop = execution.getResources().loop;
    this.budget = execution.getBudget();
    this.claims = execution.getClaims();
    this.items = items;
    this.hasArguments = hasArguments;
    this.parameters = budget.acquireWriter();
    this.records = new Records(budget, items.size());
    this.onComplete = onComplete;
    this.nextItems = new int[items.size()];
  }

  WireWriter getParameters() {
    return parameters;
  }

  /** Sends all items to {@code fixedShard}, which may be {@link #SHARD_OF_ITEM}. */
  void start(int fixedShard) {
    partitionItems(fixedShard);
    sentPartitionCount = partitions.size();
    for (int index = 0; index < sentPartitionCount; index++) {
      Partition partition = partitions.get(index);
      partition.maxBytes = getParallelBytes() / sentPartitionCount;
      partition.send(ShardReadHandler.READ, sentPartitionCount);
    }
    if (partitions.isEmpty()) {
      complete();
    }
  }

  private void partitionItems(int fixedShard) {
    @Nullable Partition[] partitionsByShard = execution.getResources().partitionsByShard;
    for (int item = 0; item < items.size(); item++) {
      int shard =
          fixedShard == SHARD_OF_ITEM ? items.getShard(item, partitionsByShard.length) : fixedShard;
      nextItems[item] = NO_ITEM;
      Partition partition = partitionsByShard[shard];
      if (partition == null) {
        partition = new Partition(shard, item);
        partitionsByShard[shard] = partition;
        partitions.add(partition);
      } else {
        nextItems[partition.lastItem] = item;
        partition.lastItem = item;
      }
    }
    for (int index = 0; index < partitions.size(); index++) {
      partitionsByShard[partitions.get(index).shard] = null;
    }
  }

  private int getParallelBytes() {
    return execution.getResources().maxQueryBytes / PARALLEL_BUDGET_DIVISOR;
  }

  private void sendNextRemainder(int remainingBytes) {
    if (sentPartitionCount == partitions.size()) {
      complete();
      return;
    }
    Partition remainder = partitions.get(sentPartitionCount++);
    remainder.maxBytes = Math.min(remainder.maxBytes, remainingBytes);
    remainder.send(ShardReadHandler.BULK_READ, 1);
  }

  private void complete() {
    budget.releaseWriter(parameters);
    onComplete.accept(records);
  }

  private void cancelCalls() {
    partitions.subList(0, sentPartitionCount).forEach(loop.getCalls()::cancel);
  }
}
