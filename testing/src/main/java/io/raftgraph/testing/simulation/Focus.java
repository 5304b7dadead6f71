package io.raftgraph.testing.simulation;

import java.util.List;

/** Selects the runs of each seed. */
enum Focus {
  /**
   * An ordinary run, and for every tenth seed a recovery, an idle, a minority, a barrier, a schema
   * and an upgrade run.
   */
  MIXED,
  /** A run in which an operator gives up nodes with {@code force-leader}. */
  RECOVERY,
  /** An ordinary run with new labels, long edge lists, TTLs and traversals of several hops. */
  TRAVERSALS,
  /** A run in which only a minority has faults, and every shard must make progress throughout. */
  MINORITY,
  /** A run with so few requests that groups become quiescent and nodes idle. */
  IDLE,
  /** An ordinary run in which about half of the faults damage a disk. */
  DISK_DAMAGE,
  /** A run with many clients, in which most faults are {@link ShardPartitions}. */
  BARRIERS,
  /** An ordinary run in which about half of the faults change the membership. */
  MEMBERSHIP,
  /** An ordinary run in which nodes are upgraded and rolled back, and the upgrade is finalized. */
  UPGRADES,
  /** A run in which the schema changes all the time, while some writes violate it. */
  SCHEMAS;

  private static final int SEEDS_PER_EXTRA_RUN = 10;

  void runSeed(long seed, Coverage coverage) {
    switch (this) {
      case MIXED -> {
        Simulation.runSeed(seed, coverage, List.of(), Simulation.EVOLVING_PROBABILITY);
        if (seed % SEEDS_PER_EXTRA_RUN == 0) {
          RecoverySimulation.runSeed(seed, coverage);
          Simulation.runIdleSeed(seed, coverage);
          Simulation.runMinoritySeed(seed, coverage);
          Simulation.runBarrierSeed(seed, coverage);
          SchemaSimulation.runSeed(seed, coverage);
          UpgradeSimulation.runSeed(seed, coverage);
        }
      }
      case TRAVERSALS -> Simulation.runSeed(seed, coverage, List.of(), 1);
      case MINORITY -> Simulation.runMinoritySeed(seed, coverage);
      case BARRIERS -> Simulation.runBarrierSeed(seed, coverage);
      case SCHEMAS -> SchemaSimulation.runSeed(seed, coverage);
      case UPGRADES -> UpgradeSimulation.runSeed(seed, coverage);
      case IDLE -> Simulation.runIdleSeed(seed, coverage);
      case RECOVERY -> RecoverySimulation.runSeed(seed, coverage);
      case DISK_DAMAGE ->
          Simulation.runSeed(seed, coverage, DiskDamage.FAULTS, Simulation.EVOLVING_PROBABILITY);
      case MEMBERSHIP ->
          Simulation.runSeed(
              seed,
              coverage,
              List.of(
                  Fault.MEMBERSHIP_CHANGE,
                  Fault.NODE_REMOVAL,
                  Fault.NODE_REPLACEMENT,
                  Fault.ROLLING_DISK_REPLACEMENT),
              Simulation.EVOLVING_PROBABILITY);
    }
  }
}
