package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.raft.HardState.RecoveryReason;
import io.raftgraph.storage.wal.WalRecovery.DiskState;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An operator who runs {@code admin confirm-disk}, and the check that a replica which has found a
 * loss is never confirmable before it has recovered.
 *
 * <p>The operator also confirms disks whose loss the node has detected, which it must refuse. Only
 * a loss that no node can detect stops the operator.
 */
final class DiskConfirmations implements ReplicaListener {
  private static final long RETRY_DELAY_NS = 200 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final Set<Integer> movedNodes = new HashSet<>();
  private final Set<Integer> undetectedRollbackNodes = new HashSet<>();

  /** By node, the shards that have not been current since a start found a loss. */
  private final Map<Integer, BitSet> suspectShardsByNode = new HashMap<>();

  DiskConfirmations(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Kills another node for {@code durationNs}, cuts the power of {@code machine}, and confirms its
   * disk repeatedly until the other node returns.
   */
  void rebootBesideDeadNode(Machine machine, long durationNs) {
    List<Machine> others = cluster.getOtherMachines(machine);
    if (!others.isEmpty()) {
      cluster.crashNode(cluster.scheduler.drawElement(others), durationNs);
    }
    cluster.cutPower(machine, durationNs / 10);
    confirmUntil(machine, cluster.scheduler.getNowNs() + durationNs);
  }

  void recordMove(Machine machine) {
    movedNodes.add(machine.nodeId);
  }

  void recordRollback(Machine machine) {
    undetectedRollbackNodes.add(machine.nodeId);
    suspectShardsByNode.remove(machine.nodeId);
  }

  void recordStart(Machine machine, DiskState diskState) {
    boolean isFounding = cluster.scheduler.getNowNs() == cluster.creationTimeNs;
    if (!isFounding && diskState != DiskState.CURRENT && diskState != DiskState.UNCONFIRMED) {
      undetectedRollbackNodes.remove(machine.nodeId);
      getSuspectShards(machine.nodeId).set(0, cluster.profile.shardCount() + 1);
    }
  }

  @Override
  public void onRoleChanged(Replica replica) {
    BitSet suspectShards = getSuspectShards(replica.getLoop().getNodeId());
    RecoveryReason reason = replica.getRaft().getRecoveryReason();
    if (reason == RecoveryReason.NONE) {
      suspectShards.clear(replica.getShard());
    } else if (suspectShards.get(replica.getShard())
        && (reason == RecoveryReason.MISSING_WITNESS || replica.getRaft().isConfirmable())) {
      throw new PromiseViolation(
          "P10", "a replica has forgotten a loss:", Convergence.describeReplica(replica));
    }
  }

  private BitSet getSuspectShards(int nodeId) {
    return suspectShardsByNode.computeIfAbsent(nodeId, _ -> new BitSet());
  }

  private void confirmUntil(Machine machine, long endNs) {
    if (cluster.scheduler.getNowNs() >= endNs) {
      return;
    }
    SimulatedProcess process = machine.process;
    if (process != null
        && !machine.hasFlippedBit
        && !movedNodes.contains(machine.nodeId)
        && !undetectedRollbackNodes.contains(machine.nodeId)) {
      ClientConnection.sendRequest(
          cluster,
          cluster.scheduler.drawElement(cluster.getProcesses()),
          ConfirmDiskRequest.newBuilder()
              .setNode(machine.nodeId)
              .setBootId(process.getEngine().getWal().getWitnessGeneration())
              .build(),
          result -> {
            if (result instanceof ConfirmDiskResponse response) {
              cluster.coverage.add("confirmation.confirmed", response.getConfirmedShardsCount());
              cluster.coverage.add("confirmation.refused", response.getRefusedShardsCount());
            }
          });
    }
    cluster.scheduler.scheduleRandomly(RETRY_DELAY_NS, () -> confirmUntil(machine, endNs));
  }
}
