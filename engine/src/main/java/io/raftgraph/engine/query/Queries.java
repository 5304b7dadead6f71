package io.raftgraph.engine.query;

import io.raftgraph.engine.index.IndexService;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryResources;
import io.raftgraph.engine.query.execution.ShardReadCounters;
import io.raftgraph.engine.query.get.GetPlan;
import io.raftgraph.engine.query.handler.ShardReadHandler;
import io.raftgraph.engine.query.index.ReadDispatcher;
import io.raftgraph.engine.query.index.ReadForwarder;
import io.raftgraph.engine.query.limit.QueryLimits;
import io.raftgraph.engine.query.page.VertexScan;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.query.search.PathPlan;
import io.raftgraph.engine.query.search.SubgraphPlan;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.List;
import java.util.function.Supplier;

/** Installs the read endpoints and their shard-side handlers. */
public final class Queries {

  public static final List<Setting<?>> SETTINGS =
      List.of(
          QueryLimits.TIMEOUT,
          QueryLimits.MAX_EDGES_EXAMINED,
          QueryLimits.MAX_MEMORY,
          QueryLimits.LOOP_MEMORY,
          QueryLimits.SLICE_EDGES,
          ReadForwarder.IS_ENABLED,
          ReplicaViews.LIST_CACHE_SIZE);

  private Queries() {}

  public static void install(
      Node node,
      NodeReplicas replicas,
      IndexService indexService,
      Supplier<CompiledSchema> schema) {
    ReplicaViews views = replicas.getViews();
    ShardReadCounters shardReadCounters =
        new ShardReadCounters(
            node.getPlatform().getMeterRegistry(),
            node.getLoops().size(),
            node.getControlLoop().getTopology().getShardCount());
    for (EngineLoop loop : node.getLoops()) {
      QueryResources resources =
          new QueryResources(loop, views, replicas.get(loop).getPageLoader(), shardReadCounters);
      new ShardReadHandler(
              loop, resources.barrier, resources.memory, resources.scheduler, replicas.get(loop))
          .register();
      ReadDispatcher dispatcher =
          new ReadDispatcher(resources, indexService.getReads(loop), schema);
      PlanCache.register(loop, dispatcher, GetRequest.class, GetPlan::new);
      PlanCache.register(loop, dispatcher, TraverseRequest.class, TraversalPlan::new);
      PlanCache.register(loop, dispatcher, FindPathsRequest.class, PathPlan::new);
      PlanCache.register(loop, dispatcher, SubgraphRequest.class, SubgraphPlan::new);
      registerScan(resources, schema);
    }
  }

  private static void registerScan(QueryResources resources, Supplier<CompiledSchema> schema) {
    GuardedEndpoints.register(
        resources.loop,
        ScanVerticesRequest.class,
        (bytes, offset, length, decoder, context) -> {
          var request = (ScanVerticesRequest) decoder.decodeRequest(bytes, offset, length);
          QueryExecution.start(
              resources,
              ReadOptions.from(request),
              context,
              resources.loop.getNowNs(),
              execution -> VertexScan.start(execution, request, schema.get()));
        });
  }
}
