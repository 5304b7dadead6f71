package io.raftgraph.engine.query.index;

import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryProfiler;
import io.raftgraph.engine.query.execution.QueryResources;
import io.raftgraph.engine.query.index.operator.BatchStarts;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.FallbackReason;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.LaggingShardException;
import io.raftgraph.engine.query.index.plan.IndexPlan;
import io.raftgraph.engine.query.index.plan.IndexPrefix;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.NodeFailures;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.compact.CompactMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads on the traversal index, each to its end on one pinned state, so that no step sees an
 * older state than an earlier one. A read that the index does not finish leaves no trace: it runs
 * again from its start, here or on the shards. Owned by one loop.
 */
final class IndexReadRunner {
  /** A read on the index may do the work of this many slices, because an edge costs far less. */
  private static final int SLICES_PER_READ = 16;

  /** Keeps a read on the index far below {@code query.max_memory}, which it does not track. */
  private static final int MEMORY_BYTES_PER_COST_UNIT = 128;

  /** Reads that wait for the same coverage, and then run back to back. */
  private final class Batch implements Runnable {
    private final IndexRead coverage;
    private final List<PlannedRead> reads;
    private int completedCount;

    Batch(IndexRead coverage, List<PlannedRead> reads) {
      this.coverage = coverage;
      this.reads = reads;
    }

    @Override
    public void run() {
      IndexReader reader = indexReads.acquireReader(coverage);
      if (reader == null) {
        while (completedCount < reads.size()) {
          fallBackUnready(reads.get(completedCount++));
        }
        return;
      }
      IndexSession current = getSession(reader, coverage.getIndex());
      current.beginBatch(coverage, schema.get());
      long cost = 0;
      int firstRead = completedCount;
      while (completedCount < reads.size() && cost < maxCost) {
        if ((completedCount - firstRead) % BatchStarts.MAX_READ_COUNT == 0) {
          findStarts(current.getBatchStarts());
        }
        runRead(current, coverage, reads.get(completedCount++));
        cost += maxCost - current.getBudget().getRemainingCost();
      }
      indexReads.releaseReader(reader);
      if (completedCount < reads.size()) {
        loop.continueAfterOutput(this);
      }
    }

    private void findStarts(BatchStarts starts) {
      starts.clear();
      int end = Math.min(reads.size(), completedCount + BatchStarts.MAX_READ_COUNT);
      for (int index = completedCount; index < end; index++) {
        starts.addRead(reads.get(index).startIds());
      }
      starts.findVertices();
    }
  }

  /** A read that needs a vertex whose shard is not covered yet. */
  private final class LaggingRead implements Waiter, FallbackQueue.IndexWait {
    private final IndexRead coverage;
    private final PlannedRead read;
    private final int shard;
    private final long vertexHash;

    LaggingRead(IndexRead coverage, PlannedRead read, int shard, long vertexHash) {
      this.coverage = coverage;
      this.read = read;
      this.shard = shard;
      this.vertexHash = vertexHash;
    }

    @Override
    public void onReady() {
      new Batch(coverage, List.of(read)).run();
    }

    @Override
    public void onAborted() {
      if (read.context() instanceof ForwardedRead) {
        fallBack(read, FallbackReason.LAGGING);
      } else {
        fallbacks.addRead(read, this);
      }
    }

    @Override
    public boolean tryResume() {
      boolean hasCaughtUp = coverage.isCoveredByNewestState(shard, vertexHash);
      if (hasCaughtUp) {
        loop.runAfterOutput(this::onReady);
      }
      return hasCaughtUp;
    }

    @Override
    public void onFallback() {
      countFallback(FallbackReason.LAGGING);
    }
  }

  private final QueryResources resources;
  private final EngineLoop loop;
  private final IndexReads indexReads;
  private final IndexReadCounters counters;
  private final Supplier<CompiledSchema> schema;
  private final HubHints hubHints = new HubHints();
  private final FallbackQueue fallbacks;
  private final long maxCost;

  private @Nullable IndexSession session;

  IndexReadRunner(
      QueryResources resources, IndexReads indexReads, Supplier<CompiledSchema> schema) {
    this.schema = schema;
    this.resources = resources;
    this.loop = resources.loop;
    this.indexReads = indexReads;
    this.counters = new IndexReadCounters(loop.getMeterRegistry());
    this.fallbacks = new FallbackQueue(resources, this::runOnShards);
    this.maxCost =
        Math.min(
            (long) SLICES_PER_READ * resources.sliceEdgeCount,
            resources.maxQueryBytes / MEMORY_BYTES_PER_COST_UNIT);
  }

  /**
   * Runs {@code reads}, which this takes over. A null {@code coverage} leaves them to the shards.
   */
  void startReads(@Nullable IndexRead coverage, List<PlannedRead> reads) {
    if (coverage == null) {
      reads.forEach(this::fallBackUnready);
    } else if (coverage.isRoundComplete()) {
      loop.runAfterOutput(new Batch(coverage, reads));
    } else {
      coverage.awaitRound(new Batch(coverage, reads));
    }
  }

  /** Returns whether a recent read like {@code read} needed a shard's window summaries. */
  boolean isHubRead(PlannedRead read) {
    return hubHints.tryUseHint(read);
  }

  void countFallback(FallbackReason reason) {
    counters.countFallback(reason);
  }

  void fallBack(PlannedRead read, FallbackReason reason) {
    countFallback(reason);
    runOnShards(read);
  }

  /** Runs a covered read on the shards, under the bound of all such reads. */
  void queueForShards(PlannedRead read) {
    if (read.context() instanceof ForwardedRead forwarded) {
      forwarded.decline();
    } else {
      read.context().beginStage(RequestStage.QUEUE);
      fallbacks.addRead(read, null);
    }
  }

  private void fallBackUnready(PlannedRead read) {
    countFallback(FallbackReason.NOT_READY);
    queueForShards(read);
  }

  void runOnShards(PlannedRead read) {
    runOnShards(read, read);
  }

  private void runOnShards(PlannedRead read, Consumer<QueryExecution> plan) {
    if (read.context() instanceof ForwardedRead forwarded) {
      forwarded.decline();
      return;
    }
    try {
      QueryExecution.start(resources, read.options(), read.context(), read.arrivalNs(), plan);
    } catch (RaftGraphException e) {
      // A recovery can invalidate the bookmark while a read waits for the index.
      read.context().fail(e.getDetail());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private IndexSession getSession(IndexReader reader, TraversalIndex index) {
    if (session == null || session.getReader() != reader) {
      session = new IndexSession(reader, index.getLayout(), index.getShardCount());
    }
    return session;
  }

  /** Answers {@code read}, makes it wait, or leaves it to the shards. */
  private void runRead(IndexSession current, IndexRead coverage, PlannedRead read) {
    ReadOptions options = read.options();
    read.context().beginStage(RequestStage.INDEX);
    current.beginRead(
        maxCost,
        resources.getMaxEdgeCount(options),
        options.profile() ? new QueryProfiler(loop) : null);
    Consumer<QueryExecution> remainder;
    CompactMessage compactResponse;
    try {
      remainder = runPlan(current, coverage.getIndex().getLayout(), read);
      compactResponse = remainder == null ? current.finishResponse() : null;
    } catch (RuntimeException e) {
      handleException(e, coverage, read);
      return;
    }
    if (remainder == null) {
      counters.countAnswer();
      read.context().countExaminedEdges(current.getBudget().getExaminedEdgeCount());
      NodeFailures failures = loop.getNode().getFailures();
      if (compactResponse != null) {
        read.respondCompact(compactResponse, failures);
      } else {
        read.respond(current.getResponse().array(), 0, current.getResponse().size(), failures);
      }
    } else {
      counters.countPartialAnswer();
      runOnShards(read, remainder);
    }
  }

  /** Returns the rest of the request, or null if the session has the whole result. */
  private @Nullable Consumer<QueryExecution> runPlan(
      IndexSession current, IndexLayout layout, PlannedRead read) {
    if (read.context().isCancelled()
        || loop.getNowNs() - read.arrivalNs() > resources.getTimeoutNs(read.options())) {
      throw new FallbackException(FallbackReason.ERROR);
    }
    IndexPlan plan = read.query().findIndexPlan(layout);
    if (plan != null) {
      plan.run(current, read.startIds(), read.windows());
      return null;
    }
    IndexPrefix prefix = read.query().findIndexPrefix(layout);
    if (prefix == null) {
      throw new FallbackException(FallbackReason.UNCOVERED);
    }
    return prefix.run(current, read.startIds(), read.windows());
  }

  private void handleException(RuntimeException exception, IndexRead coverage, PlannedRead read) {
    switch (exception) {
      case LaggingShardException lagging -> {
        counters.countRetry();
        read.context().beginStage(RequestStage.LAGGING_SHARD);
        // As for a replica's barrier, half of the timeout remains for another attempt. A long round
        // trip is no reason to leave, because each hop on the shards would need one.
        long timeoutNs = resources.getTimeoutNs(read.options());
        long waitEndNs =
            read.arrivalNs()
                + Math.min(
                    timeoutNs / 2, ReadBarrier.getTimeoutNs(timeoutNs) + coverage.getRoundTripNs());
        coverage.awaitCoverage(
            lagging.getShard(),
            lagging.getVertexHash(),
            0,
            waitEndNs,
            new LaggingRead(coverage, read, lagging.getShard(), lagging.getVertexHash()));
      }
      case FallbackException fallback -> {
        if (fallback.getReason() == FallbackReason.WINDOW_AGGREGATE) {
          hubHints.addHint(read);
        }
        fallBack(read, fallback.getReason());
      }
      case RaftGraphException _ -> fallBack(read, FallbackReason.ERROR);
      default -> {
        loop.getNode().getFailures().recordFailure("a read on the traversal index", exception);
        fallBack(read, FallbackReason.ERROR);
      }
    }
  }
}
