package io.raftgraph.engine.query.index;

import com.google.protobuf.Message;
import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.query.execution.QueryResources;
import io.raftgraph.engine.query.index.operator.FallbackReason;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.Consistency;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Starts each read of one loop on a traversal index if that covers it, and otherwise on the shards.
 * The covered leader reads of one cycle, such as those of a {@code MultiRead}, wait for one quorum
 * round and run back to back.
 */
public final class ReadDispatcher {
  private final EngineLoop loop;
  private final IndexReads indexReads;
  private final IndexNodes indexNodes;
  private final IndexReadRunner runner;
  private final ReadForwarder forwarder;
  private final Supplier<CompiledSchema> schema;
  private final Runnable roundTask = this::beginRound;

  /** The covered leader reads that have arrived in this cycle. */
  private List<PlannedRead> leaderReads = new ArrayList<>();

  public ReadDispatcher(
      QueryResources resources, IndexReads indexReads, Supplier<CompiledSchema> schema) {
    this.loop = resources.loop;
    this.indexReads = indexReads;
    this.indexNodes = loop.getNode().getIndexNodes();
    this.runner = new IndexReadRunner(resources, indexReads, schema);
    this.forwarder = new ReadForwarder(loop, runner::queueForShards);
    this.schema = schema;
  }

  /**
   * Registers {@code handler} for the requests that other nodes forward.
   *
   * @return the number of the type, for {@link #startRead}
   */
  public int addRequestType(Message prototype, Endpoints.EncodedHandler handler) {
    return forwarder.addReceiver(prototype, handler);
  }

  /**
   * Starts {@code read}, or throws a {@code RaftGraphException} without completing it. {@code
   * request} is its encoding, which is used only during this call.
   */
  public void startRead(PlannedRead read, int typeNumber, Slice request) {
    read.context().setStartIds(read.startIds());
    TraversalIndex index = indexReads.getIndex();
    if (index == null) {
      if (indexNodes.getOwnStatus() != null && indexNodes.getDeclaration() != null) {
        runner.countFallback(FallbackReason.NOT_READY);
      }
      if (!isCheaperOnIndex(read)) {
        runner.runOnShards(read);
      } else if (!forwarder.tryForward(read, typeNumber, request)) {
        runner.queueForShards(read);
      }
    } else if (runner.isHubRead(read)) {
      runner.fallBack(read, FallbackReason.WINDOW_AGGREGATE);
    } else if (read.query().findIndexPlan(index.getLayout()) != null
        || read.query().findIndexPrefix(index.getLayout()) != null) {
      startCoveredRead(read);
    } else {
      runner.fallBack(read, FallbackReason.UNCOVERED);
    }
  }

  /** One call to a shard costs no more than one to an index node. */
  private boolean isCheaperOnIndex(PlannedRead read) {
    return indexNodes.getDeclaration() != null
        && !read.query().getShardPlan().readsOneVertex()
        && read.query().findIndexPlan(schema.get().getIndexLayout()) != null;
  }

  private void startCoveredRead(PlannedRead read) {
    read.context().beginStage(RequestStage.QUORUM_ROUND);
    ReadOptions options = read.options();
    Bookmark bookmark = options.decodeBookmark(loop.getTopology());
    if (options.consistency() == Consistency.FOLLOWER) {
      runner.startReads(indexReads.beginFollowerRead(options.maxLagMs(), bookmark), List.of(read));
      return;
    }
    SharedRound shared = read.context().getSharedRound();
    if (shared != null && shared.getRound() != 0) {
      runner.startReads(indexReads.continueLeaderRead(shared.getRound()), List.of(read));
      return;
    }
    if (leaderReads.isEmpty()) {
      loop.runAtCycleEnd(roundTask);
    }
    leaderReads.add(read);
  }

  private void beginRound() {
    List<PlannedRead> reads = leaderReads;
    leaderReads = new ArrayList<>(reads.size());
    IndexRead coverage = indexReads.beginLeaderRead();
    for (PlannedRead read : reads) {
      SharedRound shared = read.context().getSharedRound();
      if (shared != null && coverage != null) {
        shared.setRound(coverage.getRequiredRound());
      }
    }
    runner.startReads(coverage, reads);
  }
}
