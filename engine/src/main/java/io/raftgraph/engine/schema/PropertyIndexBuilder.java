package io.raftgraph.engine.schema;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.store.PropertyIndexes;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Builds the property indexes of a node's replicas, each on its loop, in slices that a background
 * queue paces. A build starts when a replica gets a new state or a new schema. Writes go on between
 * the slices.
 */
final class PropertyIndexBuilder implements ReplicaListener {
  private static final int SLICE_BYTES = 16 << 10;

  /** For a replica that is catching up, lacks memory, or whose slice has failed. */
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final BackgroundQueue queue;
  private final PropertyIndexMemory memory;

  /** The replicas with a queued or delayed slice, of all loops of the node. */
  private final Set<Replica> buildingReplicas = ConcurrentHashMap.newKeySet();

  PropertyIndexBuilder(BackgroundQueue queue, PropertyIndexMemory memory, MeterRegistry registry) {
    this.memory = memory;
    this.queue = queue;
    Gauge.builder("raftgraph.property.index.building.replicas", buildingReplicas::size)
        .register(registry);
    Gauge.builder("raftgraph.property.index.memory.bytes", PropertyIndexes::getProcessMemoryBytes)
        .register(registry);
  }

  @Override
  public void onOpened(Replica replica) {
    onStateReplaced(replica);
  }

  @Override
  public void onClosed(Replica replica) {
    memory.removeReplica(replica);
  }

  @Override
  public void onStateReplaced(Replica replica) {
    replica
        .getState()
        .addSystemValueListener(
            (_, key, _) -> {
              if (key.equals(ShardSchema.KEY)) {
                memory.onSchemaChanged(replica);
                startBuild(replica);
              }
            });
    startBuild(replica);
  }

  private void startBuild(Replica replica) {
    if (!getIndexes(replica).isComplete() && buildingReplicas.add(replica)) {
      submitSlice(replica);
    }
  }

  private void submitSlice(Replica replica) {
    queue.submitTask(replica.getLoop(), 0, () -> runSlice(replica));
  }

  private void runSlice(Replica replica) {
    if (replica.isClosed() || getIndexes(replica).isComplete()) {
      buildingReplicas.remove(replica);
    } else if (replica.isCurrent()
        && memory.permitsBuild(replica)
        && new TaskGuard(replica, "the build of a property index")
            .runStep(() -> queue.chargeBytes(getIndexes(replica).extendIndexes(SLICE_BYTES)))) {
      submitSlice(replica);
    } else {
      replica.getLoop().schedule(RETRY_DELAY_NS, () -> submitSlice(replica));
    }
  }

  private static PropertyIndexes getIndexes(Replica replica) {
    return replica.getState().getGraph().getPropertyIndexes();
  }
}
