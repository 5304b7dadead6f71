package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /**
   * By shard: the number of committed entries when the damaged node returned to a former machine.
   */
  private final Map<Integer, Integer> entryCountsAtReturn = new HashMap<>();

  private @Nullable Machine damagedMachine;

  /** A flipped bit may stay unnoticed, so its machine counts as damaged for the rest of the run. */
  private boolean hasLatentDamage;

  DiskDamage(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
  }

  boolean hasDamagedDisk() {
    return damagedMachine != null;
  }

  /** Excludes every other machine from damage. */
  void restrictToMachine(Machine machine) {
    damagedMachine = machine;
    hasLatentDamage = true;
  }

  boolean flipBit(Machine machine) {
    List<String> paths = machine.disk.getFilePaths();
    if (paths.isEmpty() || !reserveDamage(machine)) {
      return false;
    }
    hasLatentDamage = true;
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
        && replaceDisk(machine, downtimeNs, () -> machine.disk.restoreImage(backup));
  }

  private void moveToOtherMachine(Machine machine, long downtimeNs) {
    cluster.crashNode(machine, downtimeNs);
    SimulatedFileSystem.Image disk = machine.disk.captureImage();
    SimulatedFileSystem.Image witness = machine.witnessDisk.captureImage();
    machine.witnessDisk.wipe();
    formerMachines.put(
        machine.nodeId,
        () -> {
          machine.disk.restoreImage(disk);
          machine.witnessDisk.restoreImage(witness);
          cluster.coverage.increment("witness.stale");
          for (int shard = 0; shard <= cluster.profile.shardCount(); shard++) {
            entryCountsAtReturn.put(shard, cluster.observer.getEntries(shard).size());
          }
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
    boolean allowed =
        cluster.profile.replicaCount() > 1
            && (damagedMachine == null
                || damagedMachine.equals(machine)
                || (!hasLatentDamage && hasRecovered(damagedMachine)));
    if (allowed) {
      if (!machine.equals(damagedMachine)) {
        entryCountsAtReturn.clear();
      }
      damagedMachine = machine;
    }
    return allowed;
  }

  private boolean hasRecovered(Machine machine) {
    SimulatedProcess process = machine.process;
    if (process == null || cluster.getProcesses().size() < cluster.getMachines().size()) {
      return false;
    }
    // A stale witness makes rolled-back replicas look current until a peer refuses it.
    long generation = process.getEngine().getWal().getWitnessGeneration();
    if (cluster.getProcesses().stream()
        .map(peer -> peer.getEngine().getStorage())
        .anyMatch(
            storage -> storage.getPeerGenerations().getGeneration(machine.nodeId) > generation)) {
      return false;
    }
    Topology topology = cluster.findNewestTopology().orElseThrow();
    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {

      // Peers that all lost power before they saved a generation refuse no witness.
      int entryCount = entryCountsAtReturn.getOrDefault(shard, 0);
      if (topology.getReplicaNodes(shard).contains(machine.nodeId)
          && !process.hasReplicaMatching(
              shard, replica -> replica.isCurrent() && replica.getAppliedIndex() >= entryCount)) {
        return false;
      }
    }
    return true;
  }
}
