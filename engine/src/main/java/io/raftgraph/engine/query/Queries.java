package io.raftgraph.engine.query;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Installs the read endpoints and their shard-side handlers. */
public final class Queries {
  static final Setting<Duration> TIMEOUT =
      Setting.ofDuration("query.timeout", "5s", "The timeout of a read without timeout_ms.");
  static final Setting<Integer> MAX_EDGES_EXAMINED =
      Setting.ofCount(
          "query.max_edges_examined", 10_000_000, "The edges that one read may examine.");
  static final Setting<Long> MAX_MEMORY =
      Setting.ofSize(
          "query.max_memory", "32MiB", "The size of one read's intermediate results and response.");
  static final Setting<Long> LOOP_MEMORY =
      Setting.ofSize(
          "query.loop_memory", "64MiB", "Per event loop: the memory of all reads in progress.");
  static final Setting<Integer> SLICE_EDGES =
      Setting.ofCount(
          "query.slice_edges",
          1024,
          "The edges that a read processes before it yields the event loop.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          TIMEOUT,
          MAX_EDGES_EXAMINED,
          MAX_MEMORY,
          LOOP_MEMORY,
          SLICE_EDGES,
          ReplicaViews.LIST_CACHE_SIZE);

  private Queries() {}

  public static void install(Node node, NodeReplicas replicas) {
    ReplicaViews views = replicas.getViews();
    ShardReadCounters shardReadCounters =
        new ShardReadCounters(
            node.getPlatform().getMeterRegistry(),
            node.getLoops().size(),
            node.getControlLoop().getTopology().getShardCount());
    for (EngineLoop loop : node.getLoops()) {
      QueryResources resources = new QueryResources(loop, views, shardReadCounters);
      new ShardReadHandler(resources, replicas.get(loop)).register();
      registerEndpoint(resources, GetRequest.class, ReadOptions::from, PointRead::start);
      PlanCache.register(resources, TraverseRequest.class, TraversalPlan::new);
      PlanCache.register(resources, FindPathsRequest.class, PathPlan::new);
      registerEndpoint(resources, SubgraphRequest.class, ReadOptions::from, SubgraphSearch::start);
      registerEndpoint(resources, ScanVerticesRequest.class, ReadOptions::from, VertexScan::start);
    }
  }

  private static <T extends MessageLite> void registerEndpoint(
      QueryResources resources,
      Class<T> requestType,
      Function<T, ReadOptions> getOptions,
      BiConsumer<QueryExecution, T> plan) {
    registerGuardedEndpoint(
        resources.loop,
        requestType,
        (bytes, offset, length, decoder, context) -> {
          T request = requestType.cast(decoder.decodeRequest(bytes, offset, length));
          QueryExecution.start(
              resources,
              getOptions.apply(request),
              context,
              execution -> plan.accept(execution, request));
        });
  }

  /**
   * Registers {@code handler}, so that an exception before its execution starts fails only that
   * request.
   */
  static void registerGuardedEndpoint(
      EngineLoop loop, Class<? extends MessageLite> requestType, Endpoints.EncodedHandler handler) {
    loop.getEndpoints()
        .registerEncoded(
            requestType,
            (bytes, offset, length, decoder, context) -> {
              try {
                handler.handleRequest(bytes, offset, length, decoder, context);
              } catch (RaftGraphException e) {
                context.fail(e.getDetail());
              } catch (RuntimeException e) {
                context.fail(
                    loop.getNode().getFailures().recordFailure("the planning of a read", e));
              }
            });
  }
}
