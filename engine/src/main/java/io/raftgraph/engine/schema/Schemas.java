package io.raftgraph.engine.schema;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import java.util.List;

/** Creates the services of this package on a node. */
public final class Schemas {
  private static final Setting<Long> SCAN_RATE =
      Setting.ofSize(
              "schema.scan.rate",
              "64MiB",
              "Per node and second: the stored data that a schema change validates, or from which property indexes are built. A row counts as 64 bytes plus its properties.")
          .requirePositive();
  private static final Setting<Long> PROPERTY_INDEX_MEMORY_SIZE =
      Setting.ofMemorySize(
              "property_index.memory.size",
              8,
              "The most native memory of a node's property indexes. Beyond it, the node drops those of single shards, whose lookups then scan.")
          .requirePositive();
  public static final List<Setting<?>> SETTINGS = List.of(SCAN_RATE, PROPERTY_INDEX_MEMORY_SIZE);

  private final SchemaCache cache;
  private final BackgroundQueue scanQueue;
  private final PropertyIndexMemory indexMemory;
  private final PropertyIndexBuilder indexBuilder;

  /** {@code metadata} is the store of the control loop. */
  public Schemas(Node node, MetadataStore metadata, BackgroundScheduler scheduler) {
    cache = new SchemaCache(metadata);
    scanQueue =
        scheduler.createQueue(
            BackgroundScheduler.Priority.MAINTENANCE, node.getConfig().settings().get(SCAN_RATE));
    indexMemory =
        new PropertyIndexMemory(node, node.getConfig().settings().get(PROPERTY_INDEX_MEMORY_SIZE));
    indexBuilder =
        new PropertyIndexBuilder(scanQueue, indexMemory, node.getPlatform().getMeterRegistry());
  }

  /** Returns the layout of the newest accepted schema that the node knows. Thread-safe. */
  public IndexLayout getIndexLayout() {
    return cache.getState().accepted().getIndexLayout();
  }

  /** Returns the newest accepted schema that the node knows. Thread-safe. */
  public CompiledSchema getSchema() {
    return cache.getState().accepted();
  }

  /** Must follow the installation of the query endpoints on {@code loop}. */
  public void install(EngineLoop loop, Replicas replicas, Mirrors mirrors) {
    cache.install(loop);
    ShardSchemaHandler.install(replicas, cache, mirrors);
    ValidationPage.install(replicas, scanQueue);
    SummaryPage.install(replicas, scanQueue);
    replicas.addListener(indexBuilder);
    indexMemory.install(loop, replicas);
    SchemaController.install(replicas);
    StrictQueryGate.install(loop, cache);
    loop.getEndpoints()
        .register(
            GetSchemaRequest.class,
            (_, context) ->
                SchemaProgress.read(
                    loop, progress -> context.respond(progress.toResponse()), context::fail));
    loop.getEndpoints()
        .register(
            ApplySchemaRequest.class,
            (request, context) -> new ApplyOperation(loop, request, context).start());
  }
}
