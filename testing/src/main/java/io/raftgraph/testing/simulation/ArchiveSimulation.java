package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.engine.archive.RestoreFounding;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRecovery;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.history.PromiseViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * An ordinary run that an archiver and a standby follow, while both crash too. A random state of
 * the archive is then restored, or the standby is promoted, and that cluster runs under faults.
 */
final class ArchiveSimulation {
  private static final long ROUND_INTERVAL_NS = 150 * Scheduler.MILLISECOND_NS;
  private static final long CATCH_UP_TIMEOUT_NS = 60 * Scheduler.SECOND_NS;
  private static final long RESTORED_FAULT_PHASE_NS = 4 * Scheduler.SECOND_NS;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Duration retention;
  private final ArchiveOperator operator;
  private final ArchiveChecker checker;
  private final RestoreOperator restore;
  private final Profile targetProfile;
  private final boolean hasStandby;

  private ArchiveSimulation(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster;
    scheduler = cluster.scheduler;
    retention = Duration.ofSeconds(scheduler.drawElement(List.of(3, 3600)));
    operator =
        new ArchiveOperator(
            cluster,
            new Archiver.Options(
                retention,
                Duration.ofSeconds(scheduler.drawElement(List.of(2, 3600))),
                scheduler.drawElement(List.of(2 << 10, 1 << 30))));
    checker = new ArchiveChecker(cluster);
    Profile source = cluster.profile;
    targetProfile =
        new Profile(
            source.replicaCount() + scheduler.getRandom().nextInt(3),
            source.shardCount(),
            source.replicaCount(),
            source.vertexCount(),
            source.clientCount(),
            source.networkDelayNs(),
            source.diskDelayNs(),
            source.faultIntervalNs(),
            source.faults(),
            source.settings());
    restore =
        new RestoreOperator(
            cluster, operator.store, targetProfile.nodeCount(), source.replicaCount());
    hasStandby = scheduler.drawChance(0.5);
  }

  static void runSeed(long seed, Coverage coverage) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(seed));
    try (Simulation simulation = new Simulation(scheduler, Profile.draw(scheduler), coverage)) {
      new ArchiveSimulation(simulation).runAndCheck();
    }
  }

  private void runAndCheck() {
    checker.observeCommits();
    simulation.diversifyLoad(Simulation.EVOLVING_PROBABILITY);
    simulation.faults.startRandomFaults();
    while (scheduler.getNowNs() < Simulation.FAULT_PHASE_NS) {
      injectFaults();
      changeSchema();
      runRound();
    }
    // Half of the restores have only what was archived under load and faults.
    RestorePoint point = scheduler.drawChance(0.5) ? drawPoint().orElse(null) : null;
    simulation.healAndCheck();
    if (point == null) {
      long endTimeMs = scheduler.getTrueTimeMs();
      long deadlineNs = scheduler.getNowNs() + CATCH_UP_TIMEOUT_NS;
      while (!operator.hasReached(cluster.hasReadWrongClock ? 1 : endTimeMs)) {
        if (scheduler.getNowNs() > deadlineNs) {
          throw new PromiseViolation(
              "progress", "the archive does not catch up", operator.gapCauses);
        }
        runRound();
      }
      point = drawPoint().orElseThrow();
    }
    operator.stopArchiver(false);
    cluster.coverage.add("archive.gaps", operator.gapCauses.size());
    cluster.getMachines().forEach(machine -> machine.isRemoved = true);
    cluster.close();
    runRestoredCluster(point);
  }

  private void injectFaults() {
    if (scheduler.drawChance(0.1)) {
      operator.disk.scheduleCrash(scheduler.getRandom().nextInt(30));
    }
    if (scheduler.drawChance(0.02)) {
      operator.stopArchiver(true);
      scheduler.runFor(scheduler.drawDelayNs(Scheduler.SECOND_NS));
    }
    if (hasStandby && scheduler.drawChance(0.1)) {
      restore.scheduleCrash();
    }
    if (scheduler.drawChance(0.05)) {
      restore.restartStandby();
    }
  }

  /** Each type needs a validation, which succeeds because no client writes this label. */
  private void changeSchema() {
    // IndexOperator replaces the whole schema.
    if (!cluster.profile.hasIndex() && scheduler.drawChance(0.3)) {
      String type = scheduler.drawElement(List.of("integer", "string", "double"));
      Schema.Builder schema =
          Schema.newBuilder()
              .putVertices("unused", VertexSchema.newBuilder().putProperties("p", type).build());
      ClientConnection.sendToRandomNode(
          cluster, ApplySchemaRequest.newBuilder().setSchema(schema).setWaitMs(0).build(), _ -> {});
    }
  }

  private void runRound() {
    scheduler.runFor(scheduler.drawDelayNs(ROUND_INTERVAL_NS));
    operator.runSteps();
    // No crash may leave an archive that counts as incomplete.
    if (Archive.isArchive(operator.store)) {
      checker.checkIncrements(Archive.openComplete(operator.store));
    }
    if (scheduler.drawChance(0.2)) {
      pruneArchive();
    }
    if (hasStandby && !listRanges().isEmpty()) {
      restore.followArchive();
    }
  }

  /** Every time within the retention stays restorable, and every listed object exists. */
  private void pruneArchive() {
    List<RestorePoint.TimeRange> before = listRanges();
    operator.pruneArchive();
    List<RestorePoint.TimeRange> after = listRanges();
    long horizonMs = scheduler.getTrueTimeMs() - retention.toMillis();
    for (RestorePoint.TimeRange range : before) {
      long timeMs = Math.max(range.earliestMs(), horizonMs);
      if (!cluster.hasReadWrongClock
          && timeMs <= range.getLatestMs()
          && after.stream()
              .noneMatch(kept -> kept.earliestMs() <= timeMs && timeMs <= kept.getLatestMs())) {
        throw new PromiseViolation("archive", "pruning has deleted the time", timeMs, "of", range);
      }
    }
    after.forEach(range -> range.chain().verifyObjects(ArchiveOperator.TASKS));
    if (!after.isEmpty() && after.getFirst().earliestMs() > before.getFirst().earliestMs()) {
      cluster.coverage.increment("archive.prunings");
    }
    var _ = drawPoint();
  }

  private List<RestorePoint.TimeRange> listRanges() {
    return Archive.find(operator.store).stream()
        .flatMap(archive -> archive.listChains().stream())
        .flatMap(chain -> RestorePoint.findRange(chain).stream())
        .toList();
  }

  /** Returns a random state of the archive, after checking it. */
  private Optional<RestorePoint> drawPoint() {
    List<RestorePoint.TimeRange> ranges = listRanges();
    if (ranges.isEmpty()) {
      return Optional.empty();
    }
    Archive archive = Archive.open(operator.store);
    RestorePoint.TimeRange range = scheduler.drawElement(ranges);
    boolean isExact = range.earliestMs() < range.getLatestMs() && scheduler.drawChance(0.7);
    long timeMs =
        isExact ? scheduler.getRandom().nextLong(range.earliestMs(), range.getLatestMs()) : 0;
    if (cluster.hasReadWrongClock) {
      isExact &=
          ranges.stream()
              .allMatch(
                  other -> RepeatedTimes.readAllPeriods(other.last()).findPeriod(timeMs).isEmpty());
    }
    RestorePoint point =
        isExact ? RestorePoint.findAt(archive, timeMs) : RestorePoint.findLatest(archive);
    checker.checkPoint(point, isExact);
    cluster.coverage.increment(isExact ? "archive.points_in_time" : "archive.latest_points");
    return Optional.of(point);
  }

  private void runRestoredCluster(RestorePoint point) {
    Restorer.Mode mode =
        restore.getCompleteTimeMs() > 0 ? Restorer.Mode.PROMOTION : Restorer.Mode.RESTORE;
    cluster.coverage.increment("archive." + mode.name().toLowerCase(Locale.ROOT) + "s");
    if (scheduler.drawChance(0.5)) {
      restore.scheduleCrash();
    }
    try (SimulatedCluster target =
        new SimulatedCluster(
            scheduler,
            targetProfile,
            cluster.coverage,
            (created, _) -> restoreFiles(point, mode, created))) {
      target.logEvent("restored " + point.ends());
      Clients clients = new Clients(target);
      FaultInjector faults = new FaultInjector(target);
      clients.workload.continueRequestIds(simulation.clients.workload);
      clients.startLoad();
      faults.startRandomFaults();
      scheduler.runFor(RESTORED_FAULT_PHASE_NS);
      faults.healCluster();
      clients.stopLoad();
      faults.awaitLongPauses();
      clients.workload.createWritesOfAllVertices().forEach(clients::sendUntilSuccessful);
      Supplier<List<String>> findUnmirrored =
          () ->
              target.observer.getUnmirroredChangeCount() == 0
                  ? List.of()
                  : List.of("mirrors remain");
      Convergence.awaitConvergence(target, clients, findUnmirrored);
      Convergence.awaitScrub(target);
      Convergence.awaitConvergence(target, clients, findUnmirrored);
      Convergence.checkInternalErrors(target);
      Convergence.checkDigests(target);
      Convergence.checkSegments(target);
      ArchiveChecker.checkGraphs(target);
    }
  }

  /**
   * The observer expects the committed prefix, and the two entries that the first replica appends.
   */
  private ClusterMap restoreFiles(RestorePoint point, Restorer.Mode mode, SimulatedCluster target) {
    ClusterMap map = restore.restoreCluster(point, mode, target);
    for (int shard = 0; shard <= map.getShardsCount(); shard++) {
      ShardPlacement placement =
          shard == map.getShardsCount() ? map.getMetadataGroup() : map.getShards(shard);
      SimulatedFileSystem disk = new SimulatedFileSystem();
      disk.restoreImage(target.getMachine(placement.getNodes(0)).disk.captureImage());
      var _ = RestoreFounding.prepareReplicas(disk, target.settings, map).orElseThrow();
      String directory = ShardLog.getDirectory(shard);
      SnapshotId snapshot = requireNonNull(new SnapshotFiles(disk, directory).getLatest());
      List<Entry> entries = new ArrayList<>(checker.listEntries(shard, point.ends().get(shard)));
      try (SegmentLog log =
          new SegmentRecovery(disk, directory, snapshot.index(), snapshot.term())
              .open(new SegmentLog.Environment(disk, 1 << 20, Runnable::run, _ -> {}), false)) {
        while (entries.size() < log.getLastIndex()) {
          log.readEntries(entries.size() + 1L, 1)
              .forEach(
                  entry ->
                      entries.add(
                          new Entry(entry.index(), entry.term(), entry.type(), entry.payload())));
        }
      }
      target.observer.restoreEntries(map, shard, entries);
    }
    return map;
  }
}
