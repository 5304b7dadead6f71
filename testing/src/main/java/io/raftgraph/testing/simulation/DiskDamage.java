package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Destroys durable data, on one machine at a time: damage on a majority could destroy every copy of
 * a saved write, which no protocol survives.
 */
final class DiskDamage {
  static final List<Fault> FAULTS =
      List.of(Fault.BIT_ROT, Fault.WIPED_DISK, Fault.ROLLED_BACK_DISK);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<Integer, SimulatedFileSystem.Image> backups = new HashMap<>();

  /** By node, what restores the disk and the witness of the machine that it has moved from. */
  private final Map<Integer, Runnable> formerMachines = new HashMap<>();

  private final Set<Machine> damagedMachines = new LinkedHashSet<>();

  /** A flipped bit may stay unnoticed, so its machine counts as damaged for the rest of the run. */
  private @Nullable Machine exclusiveMachine;

  private int damageCount;

  DiskDamage(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
  }

  /** Excludes every other machine from damage. */
  void restrictToMachine(Machine machine) {
    exclusiveMachine = machine;
  }

  int getDamageCount() {
    return damageCount;
  }

  /** Wipes a disk that {@code safe-to-stop} has released, so no entry may be lost with it. */
  boolean replaceStoppableDisk(Machine machine) {
    // A move could make the machine the only holder of a shard after the check.
    if (cluster.profile.replicaCount() == 1 || isExcluded(machine)) {
      return false;
    }
    cluster.logEvent("replacing the disk of " + machine);
    damagedMachines.add(machine);
    machine.hasLostData = true;
    cluster.cutPower(machine, scheduler.drawDelayNs(100 * Scheduler.MILLISECOND_NS));
    machine.disk.wipe();
    return true;
  }

  boolean flipBit(Machine machine) {
    List<String> paths = machine.disk.getFilePaths();
    if (paths.isEmpty() || !reserveDamage(machine)) {
      return false;
    }
    exclusiveMachine = machine;
    machine.hasFlippedBit = true;
    for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
      String path = scheduler.drawElement(paths);
      cluster.logEvent("damaging " + path + " on " + machine);
      if (scheduler.drawChance(0.7)) {
        machine.disk.flipRandomBit(path, scheduler.getRandom());
      } else {
        machine.disk.markUnreadable(path, scheduler.getRandom().nextInt(2048));
      }
    }
    return true;
  }

  boolean wipeDisk(Machine machine, long downtimeNs) {
    return replaceDisk(machine, downtimeNs, machine.disk::wipe);
  }

  void takeBackup(Machine machine) {
    backups.put(machine.nodeId, machine.disk.captureImage());
  }

  boolean restoreBackup(Machine machine, long downtimeNs) {
    Runnable formerMachine = formerMachines.remove(machine.nodeId);
    if (formerMachine != null) {
      return replaceDisk(machine, downtimeNs, formerMachine);
    }
    if (scheduler.drawChance(0.5)) {
      moveToOtherMachine(machine, downtimeNs);
    }
    SimulatedFileSystem.Image backup = backups.get(machine.nodeId);
    return backup != null
        && replaceDisk(
            machine,
            downtimeNs,
            () -> {
              machine.disk.restoreImage(backup);
              cluster.confirmations.recordRollback(machine);
            });
  }

  private void moveToOtherMachine(Machine machine, long downtimeNs) {
    cluster.crashNode(machine, downtimeNs);
    SimulatedFileSystem.Image disk = machine.disk.captureImage();
    SimulatedFileSystem.Image witness = machine.witnessDisk.captureImage();
    cluster.confirmations.recordMove(machine);
    machine.witnessDisk.wipe();
    formerMachines.put(
        machine.nodeId,
        () -> {
          machine.disk.restoreImage(disk);
          machine.witnessDisk.restoreImage(witness);
          cluster.confirmations.recordRollback(machine);
          cluster.coverage.increment("witness.stale");
        });
  }

  private boolean replaceDisk(Machine machine, long downtimeNs, Runnable replacement) {
    if (!reserveDamage(machine)) {
      return false;
    }
    if (scheduler.drawChance(0.5)) {
      cluster.crashNode(machine, downtimeNs);
    } else {
      cluster.cutPower(machine, downtimeNs);
    }
    replacement.run();
    return true;
  }

  private boolean reserveDamage(Machine machine) {
    if (cluster.profile.replicaCount() == 1
        || isExcluded(machine)
        || !damagedMachines.stream()
            .allMatch(other -> other.equals(machine) || hasRecovered(other))) {
      return false;
    }
    damagedMachines.clear();
    damagedMachines.add(machine);
    machine.hasLostData = true;
    damageCount++;
    cluster.logCopies.recordDamage(machine);
    return true;
  }

  private boolean isExcluded(Machine machine) {
    return exclusiveMachine != null && !exclusiveMachine.equals(machine);
  }

  /** Uses only what the node reports to an operator, so a wrong report leads to a lost write. */
  private boolean hasRecovered(Machine machine) {
    SimulatedProcess process = machine.process;
    if (process == null
        || cluster.getMachines().stream()
            .anyMatch(other -> other.process == null && !other.isRemoved)) {
      return machine.isRemoved;
    }
    Topology topology = cluster.findNewestTopology().orElseThrow();
    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {

      if (topology.getReplicaNodes(shard).contains(machine.nodeId)
          && !process.hasReplicaMatching(shard, Replica::isCurrent)) {
        return false;
      }
    }
    return true;
  }
}
