package io.raftgraph.engine.query.execution;

import io.raftgraph.engine.query.barrier.LeaderClaims;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.handler.NodeReadHandler;
import io.raftgraph.engine.query.limit.LargeReadAdmission;
import io.raftgraph.engine.query.limit.ReadTimeouts;
import io.raftgraph.engine.query.limit.SliceScheduler;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.query.routing.ReplicaSelector;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One read request on its coordinating loop: its deadline, its slicing and its response.
 *
 * <p>All of a request's code runs inside {@link #run}, so it reports a failure by throwing {@link
 * RaftGraphException}.
 */
public final class QueryExecution {
  public interface SlicedWork {
    /** Processes up to {@code maxCount} edges or vertices, and returns whether more may remain. */
    boolean runSlice(int maxCount);
  }

  /** A request is large once it has used this fraction of the node's edge budget. */
  private static final int LARGE_REQUEST_DIVISOR = 50;

  private final QueryResources resources;

  private final RequestContext context;
  private final ReadOptions options;
  private final @Nullable Bookmark bookmark;
  private final long deadlineNs;
  private final QueryBudget budget;

  private final ShardReadReport shardReads = new ShardReadReport();
  private final ObservedIndexes observedIndexes = new ObservedIndexes();
  private final @Nullable QueryProfiler profiler;

  private final ReadBarrier.RequestStart start;
  private long preferredFollowerIndex;
  private final Consumer<QueryExecution> plan;

  /** The claims that were not confirmed when they arrived. */
  private final List<LeaderClaims.Claim> openClaims = new ArrayList<>();

  private boolean acceptsClaims;
  private boolean hasSelectedNode;
  private long messageCount;
  private long lastRunNs;
  private long longestWaitNs;
  private boolean isTruncated;

  private boolean isFinished;

  private QueryExecution(
      QueryResources resources,
      ReadOptions options,
      RequestContext context,
      long deadlineNs,
      ReadBarrier.RequestStart start,
      Consumer<QueryExecution> plan,
      boolean acceptsClaims) {
    this.plan = plan;
    this.acceptsClaims = acceptsClaims;
    this.resources = resources;
    this.context = context;
    this.options = options;

    this.bookmark = options.decodeBookmark(resources.loop.getTopology());
    this.deadlineNs = deadlineNs;
    this.lastRunNs = deadlineNs - resources.getTimeoutNs(options);
    this.budget = new QueryBudget(resources, context, resources.getMaxEdgeCount(options));
    this.start = start;
    this.profiler = options.profile() ? new QueryProfiler(resources.loop) : null;
  }

  /** Runs {@code plan}, which ends by calling {@link #respond}. It may run a second time. */
  public static void start(
      QueryResources resources,
      ReadOptions options,
      RequestContext context,
      long arrivalNs,
      Consumer<QueryExecution> plan) {
    context.beginStage(RequestStage.SHARDS);
    SharedRound.endSharing(context);
    long timeoutNs = resources.getTimeoutNs(options);
    new QueryExecution(
            resources,
            options,
            context,
            arrivalNs + timeoutNs,
            resources.barrier.getRequestStart(),
            plan,
            !context.isRackLocal())
        .runPlan();
  }

  public ReadBarrier.RequestStart getStart() {
    return start;
  }

  public boolean acceptsClaims() {
    return acceptsClaims;
  }

  public void addOpenClaim(LeaderClaims.Claim claim) {
    openClaims.add(claim);
  }

  /**
   * Returns the node that should answer for {@code shard}, or {@link Topology#NO_NODE}. Healthy
   * leaders save a round trip. But a request that was sent to a follower of its first shard is
   * probably avoiding that leader.
   */
  public int selectNode(int shard, int excludedNode) {
    ReplicaSelector selector = resources.replicaSelector;
    boolean prefersLeader = acceptsClaims && (hasSelectedNode || !selector.isFollower(shard));
    hasSelectedNode = true;
    int leaderId = prefersLeader ? selector.findHealthyLeader(shard) : Topology.NO_NODE;
    if (leaderId == Topology.NO_NODE || leaderId == excludedNode) {
      return selector.selectNode(shard, excludedNode);
    }
    resources.barrier.getClaims().prepareClaim(shard, start.round());
    return leaderId;
  }

  public QueryResources getResources() {
    return resources;
  }

  public ReadOptions getOptions() {
    return options;
  }

  /** Returns the index that a replica of {@code shard} must have applied for a follower read. */
  public long getBookmarkIndex(int shard) {
    return bookmark == null ? 0 : bookmark.getIndex(shard);
  }

  /** Makes the later follower reads wait briefly for a replica that is below {@code index}. */
  public void setPreferredFollowerIndex(long index) {
    preferredFollowerIndex = index;
  }

  public long getPreferredFollowerIndex() {
    return preferredFollowerIndex;
  }

  public long getDeadlineNs() {
    return deadlineNs;
  }

  public ObservedIndexes getObservedIndexes() {
    return observedIndexes;
  }

  public QueryBudget getBudget() {
    return budget;
  }

  /** Returns the writer of the encoded response's fields. */
  public WireWriter getResponse() {
    return budget.getResponse();
  }

  /** Returns whether the current slice must end, so that the request fails at its memory limit. */
  public boolean isResponseTooLarge() {
    return budget.getResponseSize() > resources.maxQueryBytes;
  }

  /** Returns whether the request was answered or restarted. */
  public boolean isFinished() {
    return isFinished;
  }

  public boolean isTruncated() {
    return isTruncated;
  }

  public void markTruncated() {
    isTruncated = true;
  }

  public void countMessage() {
    messageCount++;
  }

  /** With {@code usesBarrier}, a consistent read first tries the nearest replica. */
  public void callShard(int shard, MessageType type, boolean usesBarrier, ShardCall call) {
    countMessage();

    if (options.consistency() == Consistency.LEADER) {
      int firstNode =
          usesBarrier
              ? resources.replicaSelector.selectNode(shard, Topology.NO_NODE)
              : Topology.NO_NODE;
      resources.loop.getCalls().callNodeThenLeader(firstNode, shard, type, deadlineNs, call);
    } else {
      resources.loop.getCalls().callAnyReplica(shard, type, deadlineNs, call);
    }
  }

  public void addShardRead(int shard, long appliedIndex, long lagEntries, long lagMs) {
    shardReads.addRead(shard, appliedIndex, lagEntries, lagMs);
  }

  /**
   * Takes over the steps that ran on the index. This execution must have started after them: the
   * index has only saved writes, so a leader read then sees no older state than they did.
   */
  public void continueRead(PartialRead steps) {
    steps.responseFields().writeTo(getResponse());
    isTruncated = steps.isTruncated();
    budget.addExaminedEdges(steps.examinedEdgeCount());
    for (ShardRead read : steps.shardReads()) {
      addShardRead(read.getShard(), read.getAppliedIndex(), read.getLagEntries(), read.getLagMs());
    }
    if (profiler != null && steps.profiler() != null) {
      profiler.addSamples(steps.profiler());
    }
  }

  /** Returns the lowest index at which the request has read {@code shard}. */
  public long getMinReadIndex(int shard) {
    return shardReads.getAppliedIndex(shard);
  }

  public void beginStep(int vertexCount) {
    if (profiler != null) {
      profiler.addSample(vertexCount, budget.getExaminedEdgeCount(), messageCount);
    }
  }

  /** Runs the next part of the request, or fails the request if it is cancelled or timed out. */
  public void run(Runnable part) {
    run(Runnable::run, part);
  }

  /** Like {@link #run(Runnable)}, without a lambda that captures {@code argument}. */
  public <T> void run(Consumer<T> part, T argument) {
    if (isFinished) {
      return;
    }
    longestWaitNs = Math.max(longestWaitNs, resources.loop.getNowNs() - lastRunNs);
    lastRunNs = resources.loop.getNowNs();
    try {
      if (context.isCancelled()) {
        throw new RaftGraphException(ErrorCode.UNAVAILABLE, "the client cancelled the request");
      }
      ReadTimeouts.checkDeadline(resources.loop.getNowNs(), deadlineNs);
      part.accept(argument);
    } catch (RaftGraphException e) {
      fail(e.getDetail());
    } catch (RuntimeException e) {
      fail(resources.loop.getNode().getFailures().recordFailure("a read", e));
    }
  }

  /**
   * Runs {@code part} once the request has a permit of {@link LargeReadAdmission}, or fails the
   * request.
   */
  public void runAsLargeRead(Runnable part) {
    if (budget.hasPermit()) {
      part.run();
      return;
    }
    resources.admission.requestPermit(
        deadlineNs,
        budget.getReservedBytes(),
        permit -> {
          if (permit == null) {
            run(() -> fail(LargeReadAdmission.REFUSAL));
          } else {
            budget.setPermit(permit);
            run(part);
          }
        });
  }

  /** Runs {@code work} to its end, and then {@code next}. Yields the loop between slices. */
  public void runSlices(SlicedWork work, Runnable next) {
    runSlices(work, resources.sliceEdgeCount, next);
  }

  private void runSlices(SlicedWork work, int maxCost, Runnable next) {
    boolean hasMore = work.runSlice(maxCost);
    budget.checkMemory();
    if (hasMore && budget.needsPermit(0)) {
      runAsLargeRead(() -> runSlices(work, 0, next));
    } else if (hasMore) {
      resources.scheduler.scheduleSlice(
          () ->
              run(
                  () ->
                      runSlices(
                          work,
                          SliceScheduler.getContinuationCost(resources.sliceEdgeCount),
                          next)));
    } else {
      next.run();
    }
  }

  /** Calls {@code iteration} until it returns false, in slices, and then runs {@code next}. */
  public void repeat(BooleanSupplier iteration, Runnable next) {
    runSlices(
        maxCount -> {
          boolean hasMore = true;
          for (int count = maxCount; hasMore && count > 0 && !isResponseTooLarge(); count--) {
            hasMore = iteration.getAsBoolean();
          }
          return hasMore;
        },
        next);
  }

  /**
   * Calls {@code action} for each index below {@code count}, in slices, and then runs {@code next}.
   */
  public void forEachIndex(int count, IntConsumer action, Runnable next) {
    repeat(
        new BooleanSupplier() {
          private int index;

          @Override
          public boolean getAsBoolean() {
            if (index < count) {
              action.accept(index++);
            }
            return index < count;
          }
        },
        next);
  }

  /** Adds the fields that all read responses share, and answers the request. */
  public void respond() {

    WireWriter response = getResponse();
    shardReads.writeFields(response);
    shardReads.countReads(resources.shardReadCounters, resources.loop.getIndex());
    beginStep(0);
    writeSummary(isTruncated, budget.getExaminedEdgeCount(), profiler, response);
    isFinished = true;
    if (openClaims.isEmpty()) {
      sendResponse(response.array(), response.size());
    } else if (response.size() > NodeReadHandler.MAX_RETAINED_REPLY_BYTES) {
      awaitClaims(() -> sendResponse(response.array(), response.size()));
    } else {
      // The next request reuses the buffers while they are in the processor's cache.
      byte[] copy = response.toByteArray();
      budget.releaseAllExcept(copy.length);
      awaitClaims(() -> sendResponse(copy, copy.length));
    }
  }

  /** Appends {@code truncated}, {@code edges_examined} and the profile. */
  public static void writeSummary(
      boolean isTruncated,
      long examinedEdgeCount,
      @Nullable QueryProfiler profiler,
      WireWriter response) {
    if (isTruncated) {
      response.writeVarintField(TraverseResponse.TRUNCATED_FIELD_NUMBER, 1);
    }
    if (examinedEdgeCount > 0) {
      response.writeVarintField(TraverseResponse.EDGES_EXAMINED_FIELD_NUMBER, examinedEdgeCount);
    }
    if (profiler != null) {
      response
          .writeDelimitedTag(TraverseResponse.PROFILE_FIELD_NUMBER)
          .writeMessage(profiler.createProfile());
    }
  }

  private void sendResponse(byte[] response, int length) {
    context.respond(response, 0, length);
    budget.releaseAll();
  }

  /** Runs {@code onConfirmed}, or repeats the request behind barriers if a claim may be stale. */
  private void awaitClaims(Runnable onConfirmed) {
    long timeoutNs = ReadBarrier.getTimeoutNs(deadlineNs - resources.loop.getNowNs());
    resources
        .barrier
        .getClaims()
        .awaitConfirmation(
            openClaims,
            start.round(),
            timeoutNs,
            onConfirmed,
            () -> {
              acceptsClaims = false;
              restartWithPlan(plan);
            });
  }

  /** Discards what the request has read, and answers it with {@code nextPlan}. */
  public void restartWithPlan(Consumer<QueryExecution> nextPlan) {
    isFinished = true;
    budget.releaseAll();
    new QueryExecution(resources, options, context, deadlineNs, start, nextPlan, acceptsClaims)
        .runPlan();
  }

  public void fail(ErrorDetail error) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    budget.releaseAll();
    if (error.getCode() == ErrorCode.INVALID_ARGUMENT && !openClaims.isEmpty()) {
      // The value that an aggregate refused may come from a deposed leader.
      awaitClaims(() -> context.fail(error));
    } else {
      context.fail(
          error.equals(ReadTimeouts.TIMEOUT) && hasTimedOutWorking()
              ? createTimeLimitError()
              : error);
    }
  }

  /**
   * Returns whether the request's own size explains its timeout, so that a retry is pointless. One
   * long wait points to a silent shard instead.
   */
  private boolean hasTimedOutWorking() {
    return longestWaitNs < resources.getTimeoutNs(options) / 2
        && budget.getExaminedEdgeCount() > resources.maxEdgeCount / LARGE_REQUEST_DIVISOR;
  }

  private ErrorDetail createTimeLimitError() {
    return Errors.createDetail(
        ErrorCode.LIMIT_EXCEEDED,
        "the request examined "
            + budget.getExaminedEdgeCount()
            + " edges and did not finish within timeout_ms; raise it, or narrow the request");
  }

  private void runPlan() {
    run(plan, this);
  }
}
