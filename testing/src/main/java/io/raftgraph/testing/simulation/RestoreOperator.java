package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.restore.AreaCaller;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.bulk.archive.restore.Standby;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Stages an archive on the disks of a cluster that does not run yet, while those crash. */
final class RestoreOperator {
  private final Scheduler scheduler;
  private final Settings settings;
  private final Coverage coverage;
  private final ObjectStore store;
  private final Map<String, SimulatedFileSystem> disksByAddress = new TreeMap<>();
  private final Map<String, RestoreArea> areasByAddress = new TreeMap<>();
  private final ClusterMap map;
  private Standby standby;

  /** The new cluster has the shards of {@code source}. */
  RestoreOperator(SimulatedCluster source, ObjectStore store, int nodeCount, int replicaCount) {
    this.store = store;
    scheduler = source.scheduler;
    settings = source.settings;
    coverage = source.coverage;
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, nodeCount).mapToObj(source::describeNode).toList();
    map =
        Restorer.createMap(nodes, source.profile.shardCount(), replicaCount, scheduler.getRandom());
    nodes.forEach(node -> disksByAddress.put(node.getGrpcAddress(), new SimulatedFileSystem()));
    standby = new Standby(store, createRestorer());
  }

  Restorer createRestorer() {
    return new Restorer(
        new AreaCaller(this::getArea),
        map,
        NodeInfo::getGrpcAddress,
        ArchiveOperator.TASKS,
        scheduler.getRandom());
  }

  private RestoreArea getArea(String address) {
    return areasByAddress.computeIfAbsent(
        address,
        _ -> new RestoreArea(requireNonNull(disksByAddress.get(address)), settings, Runnable::run));
  }

  /** Brings the standby to the end of the archive, unless a node crashes first. */
  void followArchive() {
    runUnlessCrashed(
        () -> {
          standby.copySnapshots();
          while (standby.copyLogs()) {
            coverage.increment("archive.standby_steps");
          }
        });
  }

  long getCompleteTimeMs() {
    return standby.getCompleteTimeMs();
  }

  void restartStandby() {
    standby = new Standby(store, createRestorer());
  }

  /** Crashes a node within its next file operations. */
  void scheduleCrash() {
    scheduler
        .drawElement(List.copyOf(disksByAddress.values()))
        .scheduleCrash(scheduler.getRandom().nextInt(40));
  }

  /** Repeats the restore until it succeeds, and copies the files to the disks of {@code target}. */
  ClusterMap restoreCluster(RestorePoint point, Restorer.Mode mode, SimulatedCluster target) {
    List<ClusterMap> results = new ArrayList<>();
    while (results.isEmpty()) {
      runUnlessCrashed(
          () -> results.add(createRestorer().restoreFiles(Archive.open(store), point, mode)));
    }
    for (NodeInfo node : map.getNodesList()) {
      SimulatedFileSystem disk = requireNonNull(disksByAddress.get(node.getGrpcAddress()));
      disk.losePower(scheduler.getRandom());
      target.getMachine(node.getId()).disk.restoreImage(disk.captureImage());
    }
    // The restore command founds the cluster at the level of its nodes.
    return results.getFirst().toBuilder().setFeatureLevel(FeatureRange.SUPPORTED.max()).build();
  }

  private void runUnlessCrashed(Runnable step) {
    try {
      step.run();
    } catch (RaftGraphException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
    } catch (SimulatedCrashError e) {
      coverage.increment("archive.target_crashes");
      areasByAddress.clear();
      for (SimulatedFileSystem disk : disksByAddress.values()) {
        if (scheduler.drawChance(0.5)) {
          disk.losePower(scheduler.getRandom());
        }
        disk.crashProcess();
      }
    }
  }
}
