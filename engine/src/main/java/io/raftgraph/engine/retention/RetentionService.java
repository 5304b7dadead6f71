package io.raftgraph.engine.retention;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.metadata.ControlPlane;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.RetainedFiles;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CleanupRequest;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.raft.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** Applies the retention policy to the replicas of one loop. */
public final class RetentionService implements EntryListener {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A full disk ends no snapshot while its replica may still be suspended instead. */
  private static final long SUSPENSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private record ReplicaRetention(
      Replica replica,
      FloorAdvancer advancer,
      SegmentCleaner cleaner,
      BackfillPause backfillPause,
      Map<Integer, AutoSizeLimit> limitsByNode) {}

  private final EngineLoop loop;
  private final DiskSpace diskSpace;
  private final ToLongFunction<Replica> transferPins;
  private final RetentionPolicies policies;
  private final Map<Integer, ReplicaRetention> retentionByShard = new LinkedHashMap<>();
  private final Map<Integer, Long> shortageStartNsByShard = new HashMap<>();
  private final ClusterCapacity capacity;
  private final ClusterClock clock;

  private RetentionService(
      EngineLoop loop,
      DiskSpace diskSpace,
      ToLongFunction<Replica> transferPins,
      ClusterClock clock,
      ClusterCapacity capacity,
      RetentionPolicies policies) {
    this.clock = clock;
    this.transferPins = transferPins;
    this.loop = loop;
    this.diskSpace = diskSpace;
    this.capacity = capacity;
    this.policies = policies;
  }

  /**
   * Installs retention on all loops of {@code node}.
   *
   * @param transferPins returns the first index that a transfer from a replica needs
   * @return the services by loop index
   */
  public static List<RetentionService> install(
      Node node,
      NodeReplicas replicas,
      ControlPlane controlPlane,
      ClusterClock clock,
      DiskSpace diskSpace,
      MemoryUsage memory,
      ToLongFunction<Replica> transferPins) {
    Suspensions suspensions =
        new Suspensions(node.getPlatform().getMeterRegistry(), diskSpace, memory);
    List<ClusterCapacity> capacitiesByLoop = new ArrayList<>();
    List<RetentionService> servicesByLoop = new ArrayList<>();
    for (EngineLoop loop : node.getLoops()) {
      ClusterCapacity capacity =
          new ClusterCapacity(loop, diskSpace, memory, suspensions, capacitiesByLoop);
      capacitiesByLoop.add(capacity);
      ReplicaSuspender.install(loop, replicas.get(loop), capacity, suspensions);
      RetentionPolicies policies =
          new RetentionPolicies(loop, replicas.get(loop), controlPlane.getStore(loop));
      RetentionService service =
          new RetentionService(loop, diskSpace, transferPins, clock, capacity, policies);
      servicesByLoop.add(service);
      PropertyNameCleaner.install(loop, replicas.get(loop));
      replicas.get(loop).addListener(service);
      // Followers of release 0.4.0 ask to expire entries early that an archive may need.
      service.registerLeaderRequest(MessageType.FLOOR_REQUEST, (_, _) -> {});
      service.registerLeaderRequest(
          MessageType.CHECKPOINT_REQUEST,
          (leader, request) -> leader.cleaner().logCheckpoint(request.getIndex()));
      loop.scheduleRepeating(INTERVAL_NS, service::applyPolicy);
    }
    return servicesByLoop;
  }

  public ClusterCapacity getCapacity() {
    return capacity;
  }

  public RetentionPolicies getPolicies() {
    return policies;
  }

  @Override
  public void onOpened(Replica replica) {
    retentionByShard.put(
        replica.getShard(),
        new ReplicaRetention(
            replica,
            new FloorAdvancer(replica, policies, clock),
            new SegmentCleaner(replica),
            new BackfillPause(),
            new HashMap<>()));
  }

  @Override
  public void onClosed(Replica replica) {
    retentionByShard.remove(replica.getShard());
    shortageStartNsByShard.remove(replica.getShard());
  }

  @Override
  public void onRoleChanged(Replica replica) {
    ReplicaRetention retention = retentionByShard.get(replica.getShard());
    if (retention != null) {
      retention.cleaner().onRoleChanged();
      retention.advancer().takeWrittenBytes();
    }
  }

  /** The periodic check alone would miss the entries of a leader that stops before it. */
  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    ReplicaRetention retention =
        clock.mayBeBehind() ? retentionByShard.get(replica.getShard()) : null;
    if (retention != null && replica.getRaft().isLeader()) {
      loop.runNextCycle(retention.advancer()::logUnreliableTimes);
    }
  }

  /** Drops a request unless the writable leader of the sender's term receives it. */
  private void registerLeaderRequest(
      MessageType type, BiConsumer<ReplicaRetention, CleanupRequest> handler) {
    loop.getMessenger()
        .register(
            type,
            (_, _, shard, body) -> {
              CleanupRequest request = body.readMessage(CleanupRequest.parser());
              ReplicaRetention retention = retentionByShard.get(shard);
              if (retention != null
                  && retention.replica().isWritable()
                  && retention.replica().getTerm() == request.getTerm()) {
                handler.accept(retention, request);
              }
            });
  }

  /**
   * Returns the lowest limit of the shard's disks. Each disk has its own, because a small disk
   * would otherwise look like a large one that another program has just filled.
   *
   * <p>The log of a follower, or of a leader that still copies its history, also grows by old
   * changes. A leader whose copy has waited throughout a lasting shortage would never finish it.
   */
  private long updateAutoSize(
      ReplicaRetention retention, long logBytes, Map<Integer, Long> spareBytesByNode) {
    Replica replica = retention.replica();
    long nowNs = loop.getNowNs();
    long writtenBytes = retention.advancer().takeWrittenBytes();
    boolean needsBackfill = RetentionFloor.needsBackfill(replica);
    boolean isBackfillPaused = needsBackfill && diskSpace.isBackfillPaused();
    retention.backfillPause().recordSample(nowNs, isBackfillPaused);
    Map<Integer, AutoSizeLimit> limitsByNode = retention.limitsByNode();
    spareBytesByNode
        .keySet()
        .forEach(nodeId -> limitsByNode.computeIfAbsent(nodeId, _ -> new AutoSizeLimit()));
    long limitBytes = Long.MAX_VALUE;
    for (Map.Entry<Integer, AutoSizeLimit> entry : limitsByNode.entrySet()) {
      AutoSizeLimit limit = entry.getValue();
      Long spareBytes = spareBytesByNode.get(entry.getKey());
      // A count that cannot be stored afterwards would be applied twice.
      limit.setDeferredBytes(0);
      if (spareBytes == null) {
        limit.skipSample();
      } else if (replica.isLeader()
          && (!needsBackfill
              || (entry.getKey() == loop.getNodeId()
                  && limit.hasLastingShortage(nowNs)
                  && retention.backfillPause().isLasting()))) {
        // Without spare space the log grows only by deletes, which must not lower the limit.
        long countedBytes = spareBytes > 0 ? writtenBytes : 0;
        long diskLimitBytes =
            replica.isWritable()
                ? DeferredBytes.updateLimit(
                    replica, entry.getKey(), limit, logBytes, spareBytes, countedBytes)
                : limit.updateLimit(nowNs, logBytes, spareBytes, countedBytes);
        if (diskLimitBytes < logBytes) {
          limitBytes = Math.min(limitBytes, diskLimitBytes);
        }
      } else {
        limit.suspendLimit(nowNs, logBytes, spareBytes);
        if (entry.getKey() == loop.getNodeId() && replica.isWritable() && spareBytes > 0) {
          // These puts may bring the disk to its reserve before the pause has lasted.
          DeferredBytes.storeCount(
              replica,
              entry.getKey(),
              isBackfillPaused
                  ? DeferredBytes.readCount(replica, entry.getKey()) + writtenBytes
                  : 0);
        }
      }
    }
    return limitBytes;
  }

  /** Returns whether a disk at its reserve has made {@code shard} refuse puts for a while. */
  private boolean updateShortage(int shard, Map<Integer, Long> spareBytesByNode) {
    if (spareBytesByNode.entrySet().stream()
        .noneMatch(
            spare -> spare.getValue() <= 0 && capacity.storesWrites(spare.getKey(), shard))) {
      shortageStartNsByShard.remove(shard);
      return false;
    }
    long startNs = shortageStartNsByShard.computeIfAbsent(shard, _ -> loop.getNowNs());
    return loop.getNowNs() - startNs >= SUSPENSION_TIMEOUT_NS;
  }

  private void applyPolicy() {
    RetentionPolicy policy = policies.getPolicy();
    long timeMs = clock.getExpiryTimeMs();
    long checkpointBytes = 0;
    for (ReplicaRetention retention : retentionByShard.values()) {
      Replica replica = retention.replica();
      long logBytes = replica.getLog().getEnd().offset() - replica.getLog().getStart().offset();
      Map<Integer, Long> spareBytesByNode = capacity.getSpareBytesByNode(replica.getShard());
      long spareBytes = Collections.min(spareBytesByNode.values());
      long autoSizeBytes = updateAutoSize(retention, logBytes, spareBytesByNode);
      boolean hasLastingShortage = updateShortage(replica.getShard(), spareBytesByNode);
      retention.advancer().recordEntryAges(policy);
      retention.advancer().logUnreliableTimes();
      if (replica.isLeader()) {
        long sizeBytes = policies.selectSizeBytes(policy, autoSizeBytes, logBytes, spareBytes);
        retention.advancer().advanceFloor(timeMs, policy, sizeBytes);
        if (hasLastingShortage) {
          retention.advancer().deleteSnapshotPinsAtFloor(sizeBytes);
        }
      }
      RetainedFiles retained = replica.getRetainedFiles();
      long transferIndex = transferPins.applyAsLong(replica);
      if (retained == null) {
        retention
            .cleaner()
            .clean(
                Math.min(retention.advancer().getPinnedIndex(timeMs), transferIndex),
                logBytes > spareBytes);
      } else {
        retention.cleaner().deleteSegmentsBefore(Math.min(retained.floorIndex(), transferIndex));
      }
      checkpointBytes = Math.max(checkpointBytes, replica.getState().getGraph().getMemoryBytes());
    }
    diskSpace.setCheckpointBytes(loop, checkpointBytes);
  }
}
