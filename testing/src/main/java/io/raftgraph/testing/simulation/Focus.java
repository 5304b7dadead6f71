package io.raftgraph.testing.simulation;

import java.util.List;

/** Selects the runs of each seed. */
enum Focus {
  /**
   * An ordinary and a founding run, and for every tenth seed a recovery, an idle, a minority, a
   * barrier, a schema, an upgrade, a window, a lookup, a credential, an archive and an index run.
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
  SCHEMAS,
  /** A run in which conditional writes race for one limit, and queries aggregate a long list. */
  WINDOWS,
  /** A run in which scans use property indexes, while the vertices and the declarations change. */
  LOOKUPS,
  /**
   * A run in which {@code admin init} is repeated and interrupted, while nodes lose their disks.
   */
  FOUNDING,
  /** A run in which credentials are created and revoked during long partitions. */
  CREDENTIALS,

  /**
   * An ordinary run with a continuous backup and a standby, and then a run of the restored cluster.
   */
  ARCHIVE,
  /** One of {@link #INDEXED_RUNS}, in which every node holds a traversal index. */
  INDEX;

  private static final List<Focus> INDEXED_RUNS =
      List.of(TRAVERSALS, BARRIERS, MEMBERSHIP, BARRIERS, DISK_DAMAGE, RECOVERY, MINORITY, IDLE);

  private static final int SEEDS_PER_EXTRA_RUN = 10;

  void runSeed(long seed, Coverage coverage) {
    runSeed(seed, coverage, false);
  }

  private void runSeed(long seed, Coverage coverage, boolean hasIndex) {
    switch (this) {
      case MIXED -> {
        Simulation.runSeed(seed, coverage, hasIndex, List.of(), Simulation.EVOLVING_PROBABILITY);
        FoundingSimulation.runSeed(seed, coverage);
        if (seed % SEEDS_PER_EXTRA_RUN == 0) {
          RecoverySimulation.runSeed(seed, coverage, hasIndex);
          Simulation.runIdleSeed(seed, coverage, hasIndex);
          Simulation.runMinoritySeed(seed, coverage, hasIndex);
          Simulation.runBarrierSeed(seed, coverage, hasIndex);
          SchemaSimulation.runSeed(seed, coverage);
          UpgradeSimulation.runSeed(seed, coverage);
          WindowSimulation.runSeed(seed, coverage);
          LookupSimulation.runSeed(seed, coverage);
          CredentialSimulation.runSeed(seed, coverage);
          ArchiveSimulation.runSeed(seed, coverage);
          INDEX.runSeed(seed / SEEDS_PER_EXTRA_RUN, coverage);
        }
      }
      case INDEX ->
          INDEXED_RUNS.get(Math.floorMod(seed, INDEXED_RUNS.size())).runSeed(seed, coverage, true);
      case TRAVERSALS -> Simulation.runSeed(seed, coverage, hasIndex, List.of(), 1);
      case MINORITY -> Simulation.runMinoritySeed(seed, coverage, hasIndex);
      case BARRIERS -> Simulation.runBarrierSeed(seed, coverage, hasIndex);
      case SCHEMAS -> SchemaSimulation.runSeed(seed, coverage);
      case ARCHIVE -> ArchiveSimulation.runSeed(seed, coverage);
      case WINDOWS -> WindowSimulation.runSeed(seed, coverage);
      case FOUNDING -> FoundingSimulation.runSeed(seed, coverage);
      case CREDENTIALS -> CredentialSimulation.runSeed(seed, coverage);
      case LOOKUPS -> LookupSimulation.runSeed(seed, coverage);
      case UPGRADES -> UpgradeSimulation.runSeed(seed, coverage);
      case IDLE -> Simulation.runIdleSeed(seed, coverage, hasIndex);
      case RECOVERY -> RecoverySimulation.runSeed(seed, coverage, hasIndex);
      case DISK_DAMAGE ->
          Simulation.runSeed(
              seed, coverage, hasIndex, DiskDamage.FAULTS, Simulation.EVOLVING_PROBABILITY);
      case MEMBERSHIP ->
          Simulation.runSeed(
              seed,
              coverage,
              hasIndex,
              List.of(
                  Fault.MEMBERSHIP_CHANGE,
                  Fault.NODE_REMOVAL,
                  Fault.NODE_REPLACEMENT,
                  Fault.ROLLING_DISK_REPLACEMENT),
              Simulation.EVOLVING_PROBABILITY);
    }
  }
}
