package io.raftgraph.engine.schema;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.store.PropertyIndexes;
import io.raftgraph.protocol.v1.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the property indexes of a node's replicas within one memory limit, by dropping single
 * indexes of single replicas. Unfinished ones go first, so that a new declaration displaces no
 * index that is in use. Thread-safe; a replica is passed on its loop.
 */
final class PropertyIndexMemory {
  private static final Logger LOG = LoggerFactory.getLogger(PropertyIndexMemory.class);
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A schema reaches the shards one by one, and may free the memory that is missing. */
  private static final long SCHEMA_CHANGE_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  /** Of the indexes of one replica. */
  private record Usage(
      long memoryBytes, boolean isCurrent, boolean isComplete, List<String> droppedIndexes) {}

  private final int nodeId;
  private final long limitBytes;
  private final Map<Replica, Usage> usageByReplica = new ConcurrentHashMap<>();

  /** No index is dropped before this time. */
  private volatile long dropTimeNs;

  PropertyIndexMemory(Node node, long limitBytes) {
    this.limitBytes = limitBytes;
    nodeId = node.getConfig().nodeId();
    node.addProblemSource(this::listProblems);
    Gauge.builder("raftgraph.property.index.dropped.replicas", this::countAffectedReplicas)
        .register(node.getPlatform().getMeterRegistry());
  }

  /** Samples the replicas of {@code loop} periodically, because writes enlarge their indexes. */
  void install(EngineLoop loop, Replicas replicas) {
    loop.scheduleRepeating(
        SAMPLE_INTERVAL_NS,
        () -> {
          replicas.getAll().forEach(this::updateUsage);
          enforceLimit(loop);
        });
  }

  /** Returns whether the build of {@code replica} may continue. Otherwise memory is freed soon. */
  boolean permitsBuild(Replica replica) {
    updateUsage(replica);
    enforceLimit(replica.getLoop());
    return !exceedsLimit();
  }

  void onSchemaChanged(Replica replica) {
    dropTimeNs = replica.getLoop().getNowNs() + SCHEMA_CHANGE_DELAY_NS;
  }

  void removeReplica(Replica replica) {
    usageByReplica.remove(replica);
  }

  /** Drops indexes, each on its loop, until the limit holds. */
  private void enforceLimit(EngineLoop loop) {
    if (loop.getNowNs() >= dropTimeNs) {
      findReplicaToReduce()
          .ifPresent(replica -> replica.getLoop().execute(() -> reduceReplica(replica)));
    }
  }

  private void reduceReplica(Replica replica) {
    if (!replica.isClosed()) {
      updateUsage(replica);
      if (findReplicaToReduce().equals(Optional.of(replica))) {
        dropIndex(replica);
        enforceLimit(replica.getLoop());
      }
    }
  }

  /** Returns the replica with the largest indexes, of those with a build if there are any. */
  private Optional<Replica> findReplicaToReduce() {
    if (!exceedsLimit()) {
      return Optional.empty();
    }
    return usageByReplica.entrySet().stream()
        .filter(entry -> entry.getValue().isCurrent() && entry.getValue().memoryBytes() > 0)
        .max(
            Comparator.comparing(
                    (Map.Entry<Replica, Usage> entry) -> !entry.getValue().isComplete())
                .thenComparingLong(entry -> entry.getValue().memoryBytes())
                .thenComparingInt(entry -> entry.getKey().getShard()))
        .map(Map.Entry::getKey);
  }

  private void dropIndex(Replica replica) {
    getIndexes(replica).dropIndex();
    updateUsage(replica);
    LOG.warn(
        "Shard {} is without the property indexes {}, because property_index.memory.size is {}",
        replica.getShard(),
        getIndexes(replica).listDroppedIndexes(),
        Setting.formatSize(limitBytes));
  }

  private void updateUsage(Replica replica) {
    PropertyIndexes indexes = getIndexes(replica);
    usageByReplica.put(
        replica,
        new Usage(
            indexes.getMemoryBytes(),
            replica.isCurrent(),
            indexes.isComplete(),
            indexes.listDroppedIndexes()));
  }

  private boolean exceedsLimit() {
    return usageByReplica.values().stream().mapToLong(Usage::memoryBytes).sum() > limitBytes;
  }

  private long countAffectedReplicas() {
    return usageByReplica.values().stream()
        .filter(usage -> !usage.droppedIndexes().isEmpty())
        .count();
  }

  private List<Problem> listProblems() {
    List<String> droppedIndexes =
        usageByReplica.values().stream()
            .flatMap(usage -> usage.droppedIndexes().stream())
            .distinct()
            .sorted()
            .toList();
    if (droppedIndexes.isEmpty()) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.WARNING)
            .setDescription(
                "The property indexes of node %d need more than %s, so lookups by %s scan up to %d of its shards."
                    .formatted(
                        nodeId,
                        Setting.formatSize(limitBytes),
                        String.join(", ", droppedIndexes),
                        countAffectedReplicas()))
            .setRemedy(
                "Raise property_index.memory.size and restart the node, or remove an index from the schema.")
            .build());
  }

  private static PropertyIndexes getIndexes(Replica replica) {
    return replica.getState().getGraph().getPropertyIndexes();
  }
}
