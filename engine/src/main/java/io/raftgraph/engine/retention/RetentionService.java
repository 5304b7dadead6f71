package io.raftgraph.engine.retention;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.RetentionPolicy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Applies the retention policy to the replicas of one loop. */
public final class RetentionService implements ReplicaListener {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private record ReplicaRetention(
      Replica replica, FloorAdvancer advancer, SegmentCleaner cleaner, AutoSizeLimit autoSize) {}

  private final EngineLoop loop;
  private final DiskSpace diskSpace;
  private final ToLongFunction<Replica> transferPins;
  private final RetentionPolicies policies;
  private final Map<Integer, ReplicaRetention> retentionByShard = new LinkedHashMap<>();
  private final ClusterCapacity capacity;

  private RetentionService(
      EngineLoop loop, DiskSpace diskSpace, ToLongFunction<Replica> transferPins) {
    this.transferPins = transferPins;
    this.loop = loop;
    this.diskSpace = diskSpace;
    this.capacity = new ClusterCapacity(loop, diskSpace);
    this.policies = new RetentionPolicies(loop);
  }

  /**
   * Installs retention on all loops of {@code node}, and its {@link DiskSpace} service.
   *
   * @param transferPins returns the first index that a transfer from a replica needs
   */
  public static void install(Node node, ToLongFunction<Replica> transferPins) {
    DiskSpace diskSpace = new DiskSpace(node);
    node.getServices().add(DiskSpace.class, diskSpace);
    for (EngineLoop loop : node.getLoops()) {
      RetentionService service = new RetentionService(loop, diskSpace, transferPins);
      loop.getServices().add(ClusterCapacity.class, service.capacity);
      loop.getServices().add(HistoryLosses.class, new HistoryLosses(loop));
      loop.getServices().add(RetentionPolicies.class, service.policies);
      loop.getServices().get(Replicas.class).addListener(service);
      loop.scheduleRepeating(INTERVAL_NS, service::applyPolicy);
    }
  }

  @Override
  public void onOpened(Replica replica) {
    retentionByShard.put(
        replica.getShard(),
        new ReplicaRetention(
            replica, new FloorAdvancer(replica), new SegmentCleaner(replica), new AutoSizeLimit()));
  }

  @Override
  public void onClosed(Replica replica) {
    retentionByShard.remove(replica.getShard());
  }

  @Override
  public void onRoleChanged(Replica replica) {
    ReplicaRetention retention = retentionByShard.get(replica.getShard());
    if (retention != null) {
      retention.cleaner().onRoleChanged();
    }
  }

  private void applyPolicy() {
    ClusterClock clock = loop.getServices().get(ClusterClock.class);

    RetentionPolicy policy = policies.getPolicy();
    long timeMs = clock.getExpiryTimeMs();
    long checkpointBytes = 0;
    for (ReplicaRetention retention : retentionByShard.values()) {
      Replica replica = retention.replica();
      long logBytes = replica.getLog().getEnd().offset() - replica.getLog().getStart().offset();
      long spareBytes = capacity.getSpareBytes(replica.getShard());
      long autoSizeBytes =
          retention
              .autoSize()
              .updateLimit(logBytes, spareBytes, retention.advancer().takeWrittenBytes());
      if (replica.isLeader() && policies.isLoaded()) {
        long sizeBytes =
            policy.getSizeBytes() == RetentionSettings.AUTO ? autoSizeBytes : policy.getSizeBytes();
        retention.advancer().advanceFloor(timeMs, clock.getTimeMs(), policy.getTimeMs(), sizeBytes);
      }
      retention
          .cleaner()
          .clean(
              Math.min(
                  retention.advancer().getPinnedIndex(timeMs), transferPins.applyAsLong(replica)),
              logBytes > spareBytes);
      checkpointBytes = Math.max(checkpointBytes, replica.getState().getGraph().getMemoryBytes());
    }
    diskSpace.setCheckpointBytes(loop, checkpointBytes);
  }
}
