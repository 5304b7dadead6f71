package io.raftgraph.engine.query;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What the reads of one event loop share. Owned by that loop. */
final class QueryResources {
  /** Buffers are indexed by int. */
  private static final long MAX_QUERY_BYTES = 512 << 20;

  private static final long SMALL_READ_SLICE_COUNT = 4;

  final EngineLoop loop;
  final long defaultTimeoutNs;
  final int maxEdgeCount;
  final int maxQueryBytes;
  final int sliceEdgeCount;

  /** More work than this needs a permit of {@link LargeReadAdmission}. */
  final long smallReadEdgeCount;

  final QueryMemory memory;
  final SliceScheduler scheduler;

  /** Admits the reads that this loop coordinates. */
  final LargeReadAdmission admission;

  final ScratchBuffers scratch = new ScratchBuffers();
  final PassRates passRates = new PassRates();

  /** Scratch space of {@link Scatter}. */
  final WireWriter parameterBuffer = new WireWriter();

  /** Scratch space of {@link NodeScatter}. */
  final WireReader replyReader = new WireReader();

  final ShardGrouper shardGrouper;
  final ReadBarrier barrier;
  final NodeReadHandler nodeReads;
  final ReplicaSelector replicaSelector;

  // A hop that calls no other node is faster, so it has its own delay.
  final HopHedger localHopHedger;
  final HopHedger remoteHopHedger;

  final Counter declinedItemCounter;

  /** Scratch space of {@link Scatter}, by shard; all null between its uses. */
  final Scatter.@Nullable Partition[] partitionsByShard;

  final ShardReadCounters shardReadCounters;

  QueryResources(EngineLoop loop, ReplicaViews views, ShardReadCounters shardReadCounters) {
    Settings settings = loop.getSettings();
    this.loop = loop;
    this.shardReadCounters = shardReadCounters;
    this.defaultTimeoutNs = settings.get(Queries.TIMEOUT).toNanos();
    this.maxEdgeCount = settings.get(Queries.MAX_EDGES_EXAMINED);
    this.sliceEdgeCount = settings.get(Queries.SLICE_EDGES);
    this.smallReadEdgeCount = SMALL_READ_SLICE_COUNT * sliceEdgeCount;
    long loopBytes = settings.get(Queries.LOOP_MEMORY);
    // A read that runs alone must reach its own limit first, so that its error is not retried.
    this.maxQueryBytes =
        (int) Math.min(settings.get(Queries.MAX_MEMORY), Math.min(loopBytes / 2, MAX_QUERY_BYTES));
    this.memory = new QueryMemory(loopBytes);
    this.admission = new LargeReadAdmission(loop, loopBytes);
    this.shardGrouper = new ShardGrouper(loop.getTopology().getShardCount());
    this.barrier = new ReadBarrier(loop, views);
    this.nodeReads = new NodeReadHandler(loop, views, barrier, sliceEdgeCount);
    this.replicaSelector = new ReplicaSelector(loop);
    this.localHopHedger = new HopHedger(loop);
    this.remoteHopHedger = new HopHedger(loop);
    this.scheduler = new SliceScheduler(loop);
    this.declinedItemCounter = loop.getMeterRegistry().counter("raftgraph.query.declined.vertices");
    this.partitionsByShard = new Scatter.Partition[loop.getTopology().getShardCount()];
  }
}
