package io.raftgraph.engine.metadata;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.RecoveryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Creates the services of this package on a node. */
public final class ControlPlane {
  private final List<MetadataStore> storesByLoop = new ArrayList<>();
  private final List<StatusService> statusServicesByLoop = new ArrayList<>();
  private final MetadataSync sync;
  private final VersionAnnouncer announcer;

  public ControlPlane(
      Node node,
      NodeReplicas replicas,
      ClusterClock clock,
      MetadataImage image,
      Predicate<Replica> needsBackfill) {
    for (EngineLoop loop : node.getLoops()) {
      storesByLoop.add(new MetadataStore(loop, image));
      new ClusterSecret(loop, storesByLoop.getLast()).register();
      statusServicesByLoop.add(new StatusService(loop, clock, replicas, needsBackfill));
    }
    EngineLoop controlLoop = node.getControlLoop();
    sync = new MetadataSync(controlLoop, image, replicas.get(controlLoop), storesByLoop);
    sync.monitorStores(() -> node.broadcast(loop -> logBarriers(replicas.get(loop).getAll())));
    announcer = new VersionAnnouncer(controlLoop, sync);
    replicas.get(controlLoop).addListener(announcer);

    node.addProblemSource(
        () ->
            announcer.getLeaderReplica() == null
                ? List.of()
                : Stream.concat(
                        SuspendedTtls.listProblems(getStore(controlLoop)).stream(),
                        SuspendedRetention.listProblems(getStore(controlLoop)).stream())
                    .toList());
  }

  public MetadataStore getStore(EngineLoop loop) {
    return storesByLoop.get(loop.getIndex());
  }

  public StatusService getStatusService(EngineLoop loop) {
    return statusServicesByLoop.get(loop.getIndex());
  }

  /**
   * Updates the cache from {@code nodeId} if it is older than {@code version}. Called on the
   * control loop.
   */
  public void pollCache(int nodeId, long version) {
    sync.onVersionAnnounced(nodeId, version);
  }

  /**
   * Returns the version that {@link #pollCache} gets from this node. Called on the control loop.
   */
  public long getOfferedVersion() {
    return sync.getOfferedVersion();
  }

  /**
   * Stores {@code plans} in the node's map, and then runs the last. Called on the control loop, and
   * again if the map does not change.
   */
  public void adoptPlans(List<RecoveryPlan> plans) {
    sync.adoptPlans(plans);
  }

  /** Returns the announcer, which the control loop owns. */
  public VersionAnnouncer getAnnouncer() {
    return announcer;
  }

  /**
   * A leader that cannot store the map executes no move. It transfers its leadership if its disk
   * lags behind a committed entry, which an idle shard lacks.
   */
  private static void logBarriers(List<Replica> replicas) {
    replicas.stream()
        .filter(Replica::isWritable)
        .forEach(leader -> leader.getEvaluator().openEntry());
  }
}
