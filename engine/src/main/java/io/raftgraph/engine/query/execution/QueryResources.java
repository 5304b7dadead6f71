package io.raftgraph.engine.query.execution;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.buffer.ScratchBuffers;
import io.raftgraph.engine.query.handler.NodeReadHandler;
import io.raftgraph.engine.query.limit.LargeReadAdmission;
import io.raftgraph.engine.query.limit.QueryLimits;
import io.raftgraph.engine.query.limit.QueryMemory;
import io.raftgraph.engine.query.limit.SliceScheduler;
import io.raftgraph.engine.query.message.NodeReadReply;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.query.routing.HopHedger;
import io.raftgraph.engine.query.routing.ReplicaSelector;
import io.raftgraph.engine.query.routing.ShardGrouper;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.PageLoader;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;

/** What the reads of one event loop share. Owned by that loop. */
public final class QueryResources {

  private static final long SMALL_READ_SLICE_COUNT = 4;

  public final EngineLoop loop;
  final long defaultTimeoutNs;
  final int maxEdgeCount;
  public final int maxQueryBytes;
  public final int sliceEdgeCount;

  /** More work than this needs a permit of {@link LargeReadAdmission}. */
  final long smallReadEdgeCount;

  public final QueryMemory memory;
  public final SliceScheduler scheduler;

  /** Admits the reads that this loop coordinates. */
  final LargeReadAdmission admission;

  public final ScratchBuffers scratch = new ScratchBuffers();
  public final PassRates passRates = new PassRates();

  /** Scratch space of {@code Scatter}. */
  public final WireWriter parameterBuffer = new WireWriter();

  /** Scratch space of {@code NodeScatter}. */
  public final WireReader replyReader = new WireReader();

  /** Scratch space of {@code NodeScatter}. */
  public final NodeReadReply replyHeader = new NodeReadReply();

  public final ShardGrouper shardGrouper;
  public final ReadBarrier barrier;
  public final NodeReadHandler nodeReads;
  public final ReplicaSelector replicaSelector;

  // A hop that calls no other node is faster, so it has its own delay.
  public final HopHedger localHopHedger;
  public final HopHedger remoteHopHedger;

  public final Counter declinedItemCounter;

  /** Scratch space of {@code Scatter}, by shard; all 0 between its uses. */
  public final int[] partitionNumbersByShard;

  final ShardReadCounters shardReadCounters;

  public QueryResources(
      EngineLoop loop,
      ReplicaViews views,
      PageLoader pageLoader,
      ShardReadCounters shardReadCounters) {
    Settings settings = loop.getSettings();
    this.loop = loop;
    this.shardReadCounters = shardReadCounters;
    this.defaultTimeoutNs = settings.get(QueryLimits.TIMEOUT).toNanos();
    this.maxEdgeCount = settings.get(QueryLimits.MAX_EDGES_EXAMINED);
    this.sliceEdgeCount = settings.get(QueryLimits.SLICE_EDGES);
    this.smallReadEdgeCount = SMALL_READ_SLICE_COUNT * sliceEdgeCount;
    long loopBytes = settings.get(QueryLimits.LOOP_MEMORY);
    this.maxQueryBytes = QueryLimits.getMaxQueryBytes(settings);
    this.memory = new QueryMemory(loopBytes);
    this.admission = new LargeReadAdmission(loop, loopBytes);
    this.shardGrouper = new ShardGrouper(loop.getTopology().getShardCount());
    this.barrier = new ReadBarrier(loop, views);
    this.nodeReads = new NodeReadHandler(loop, views, barrier, pageLoader, sliceEdgeCount);
    this.replicaSelector = new ReplicaSelector(loop);
    this.localHopHedger = new HopHedger(loop);
    this.remoteHopHedger = new HopHedger(loop);
    this.scheduler = new SliceScheduler(loop);
    this.declinedItemCounter = loop.getMeterRegistry().counter("raftgraph.query.declined.vertices");
    this.partitionNumbersByShard = new int[loop.getTopology().getShardCount()];
  }

  public long getTimeoutNs(ReadOptions options) {
    return options.timeoutMs() == 0
        ? defaultTimeoutNs
        : TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(options.timeoutMs()));
  }

  /** Returns the number of edges that a request with {@code options} may examine. */
  public long getMaxEdgeCount(ReadOptions options) {
    // The request's limit is unsigned, and 0 selects the node's.
    return options.maxEdgesExamined() > 0
        ? Math.min(options.maxEdgesExamined(), maxEdgeCount)
        : maxEdgeCount;
  }
}
