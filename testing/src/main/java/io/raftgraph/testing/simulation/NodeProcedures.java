package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Removes and replaces nodes as the manual describes, relying only on the cluster's answers. */
final class NodeProcedures {
  private static final long POLL_INTERVAL_NS = 100 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final DiskDamage damage;
  private final BooleanSupplier isHealed;
  private boolean isReplacingDisks;

  NodeProcedures(SimulatedCluster cluster, DiskDamage damage, BooleanSupplier isHealed) {
    this.cluster = cluster;
    this.damage = damage;
    this.isHealed = isHealed;
    scheduler = cluster.scheduler;
  }

  /** Runs {@code remove-node}, after which the machine is stopped and its disk is deleted. */
  void removeNode(Machine machine) {
    MembershipChange.Builder removal = MembershipChange.newBuilder().setRemoveNode(machine.nodeId);
    Runnable stopMachine =
        () -> {
          cluster.logEvent("removed " + machine);
          cluster.coverage.increment("membership.node_removed");
          machine.isRemoved = true;
          cluster.crashNode(machine, 0);
          machine.disk.wipe();
        };
    submitChange(
        MembershipChange.newBuilder().setDrainNode(machine.nodeId),
        () -> submitChange(removal, stopMachine, () -> retryLater(() -> removeNode(machine))),
        () -> {});
  }

  /** Runs {@code replace-node} with a new id. Returns false if no machine can be added. */
  boolean replaceNode() {
    if (cluster.getMachines().size()
        >= cluster.profile.nodeCount() + FaultInjector.MAX_ADDED_NODES) {
      return false;
    }
    NodeInfo replacement = cluster.addMachine();
    Machine machineInSameRack =
        cluster.getMachine(replacement.getId() - cluster.profile.replicaCount());
    submitChange(
        MembershipChange.newBuilder().setAddNode(replacement),
        () -> removeNode(machineInSameRack),
        () -> {});
    return true;
  }

  /**
   * Replaces each node by an empty one with the same id, as soon as {@code safe-to-stop} allows it.
   * Returns false if that is already in progress.
   */
  boolean replaceDisks() {
    if (isReplacingDisks) {
      return false;
    }
    List<Machine> machines = new ArrayList<>(cluster.getMachines());
    Collections.shuffle(machines, scheduler.getRandom());
    replaceFirstDisk(machines);
    return true;
  }

  private void replaceFirstDisk(List<Machine> machines) {
    machines.removeIf(machine -> machine.isRemoved);
    isReplacingDisks = !machines.isEmpty();
    if (!isReplacingDisks) {
      return;
    }
    Machine machine = machines.getFirst();
    int damageCount = damage.getDamageCount();
    ClientConnection.sendToRandomNode(
        cluster,
        SafeToStopRequest.newBuilder().addNodes(machine.nodeId).build(),
        result -> {
          if (result instanceof SafeToStopResponse response
              && response.getSafe()
              && !isHealed.getAsBoolean()
              && damage.getDamageCount() == damageCount
              && damage.replaceStoppableDisk(machine)) {
            cluster.coverage.increment("membership.disk_replaced");
            machines.removeFirst();
            submitChange(
                MembershipChange.newBuilder().setUpdateNode(cluster.describeNode(machine.nodeId)),
                () -> {},
                () -> {});
          }
          retryLater(() -> replaceFirstDisk(machines));
        });
  }

  private void submitChange(
      MembershipChange.Builder change, Runnable onSuccess, Runnable onRefused) {
    ClientConnection.sendToRandomNode(
        cluster,
        change.build(),
        result -> {
          if (!(result instanceof ErrorDetail error)) {
            onSuccess.run();
          } else if (error.getCode() == ErrorCode.INVALID_ARGUMENT) {
            onRefused.run();
          } else {
            retryLater(() -> submitChange(change, onSuccess, onRefused));
          }
        });
  }

  private void retryLater(Runnable action) {
    if (!isHealed.getAsBoolean()) {
      scheduler.scheduleRandomly(POLL_INTERVAL_NS, action);
    }
  }
}
