package io.raftgraph.testing.simulation;

import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.file.SmallFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the invariants of one rise of the feature level; see docs/internals/upgrades.md. */
final class FeatureLevelChecker {
  private static final long POLL_INTERVAL_NS = 5 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final int nextLevel;

  /** By group, the index of the entry that has logged {@link #nextLevel}. */
  private final Map<Integer, Long> levelIndexes = new HashMap<>();

  /** The nodes of the first committed map with {@link #nextLevel}; empty before that. */
  private List<Integer> promisedNodes = List.of();

  private boolean isRequested;
  private boolean isAcknowledged;

  FeatureLevelChecker(SimulatedCluster cluster, int nextLevel) {
    this.cluster = cluster;
    this.nextLevel = nextLevel;
  }

  void start() {
    CommitObserver.CommitListener otherChecks = cluster.observer.commitListener;
    cluster.observer.commitListener =
        (replica, entry, previousFloorSequence) -> {
          otherChecks.onCommitted(replica, entry, previousFloorSequence);
          checkCommit(replica, entry);
        };
    pollProcesses();
  }

  void recordRequest() {
    isRequested = true;
  }

  void checkAcknowledgement() {
    require(!promisedNodes.isEmpty(), "the finalization was acknowledged before its commit");
    isAcknowledged = true;
  }

  void checkRefusal(Machine machine, RaftGraphException error) {
    require(
        isRequested && !machine.featureRange.contains(nextLevel),
        machine + " refused to run: " + error.getMessage());
    cluster.coverage.increment(
        error.getDetail().getMessage().contains("the data directory")
            ? "upgrade.rollback_refused"
            : "upgrade.outdated_node_stopped");
  }

  List<String> findUnmetConditions() {
    List<String> unmetConditions = new ArrayList<>();
    if (!isAcknowledged) {
      unmetConditions.add("the upgrade is not finalized");
    }
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.forEachReplica(
          replica -> {
            long levelIndex = levelIndexes.getOrDefault(replica.getShard(), Long.MAX_VALUE);
            if (replica.getAppliedState().getSnapshotId().index() < levelIndex
                || replica.getState().getFeatureLevel() != nextLevel) {
              unmetConditions.add(
                  Convergence.describeReplica(replica) + " has no snapshot of the new level");
            }
          });
    }
    return unmetConditions;
  }

  /** Compares the snapshots of one index, unless a fault may have damaged them. */
  void checkSnapshots() {
    Map<String, byte[]> contentsByPath = new HashMap<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      if (process.machine.hasFlippedBit) {
        continue;
      }
      process.forEachReplica(
          replica -> {
            String path =
                replica
                    .getShardLog()
                    .getSnapshots()
                    .getPath(replica.getAppliedState().getSnapshotId());
            // Null if a newer checkpoint is about to be installed.
            byte[] content = SmallFiles.read(process.machine.disk, path);
            byte[] other = content == null ? null : contentsByPath.put(path, content);
            if (other != null) {
              require(Arrays.equals(content, other), "the replicas differ in " + path);
              cluster.coverage.increment("upgrade.snapshots_compared");
            }
          });
    }
  }

  private void checkCommit(Replica replica, Entry entry) {
    ShardState state = replica.getState();
    if (replica.isMetadataGroup()) {
      checkMap(
          MetadataImage.decodeMap(
              state.getSystemValue(SystemKeys.CLUSTER_MAP), ClusterMap.getDefaultInstance()));
    }
    if (levelIndexes.containsKey(replica.getShard())) {
      require(
          state.getFeatureLevel() == nextLevel,
          "the level of group " + replica.getShard() + " fell");
    } else if (state.getFeatureLevel() == nextLevel) {
      levelIndexes.put(replica.getShard(), entry.index());
      require(!promisedNodes.isEmpty(), "a group logged the level before the cluster had it");
      require(
          replica.getAppliedState().findPendingCheckpoint(entry.index()) != null,
          "group " + replica.getShard() + " logged the level without a checkpoint");
    }
  }

  private void checkMap(ClusterMap map) {
    if (!promisedNodes.isEmpty()) {
      require(map.getFeatureLevel() == nextLevel, "the level of the cluster fell");
    } else if (map.getFeatureLevel() == nextLevel) {
      require(isRequested, "the level rose without a request");
      promisedNodes = map.getNodesList().stream().map(NodeInfo::getId).toList();
      for (int nodeId : promisedNodes) {
        Machine machine = cluster.getMachine(nodeId);
        require(
            machine.hasLostData || machine.disk.getFilePaths().contains("feature-level"),
            "the level rose without the promise of " + machine);
      }
    }
  }

  private void pollProcesses() {
    for (SimulatedProcess process : cluster.getProcesses()) {
      checkPromise(process);
      int maxLevel = getMaxLevel(process);
      process.forEachReplica(
          replica ->
              require(
                  replica.getState().getFeatureLevel() <= maxLevel,
                  process.machine + " runs a replica of a level that it does not support"));
    }
    cluster.scheduler.schedule(POLL_INTERVAL_NS, this::pollProcesses);
  }

  /** Only damage to its disk, or its removal, lets a node forget its promise. */
  private void checkPromise(SimulatedProcess process) {
    Machine machine = process.machine;
    require(
        !promisedNodes.contains(machine.nodeId)
            || machine.hasLostData
            || getMaxLevel(process) == nextLevel,
        machine + " runs the previous release after the finalization");
  }

  private static int getMaxLevel(SimulatedProcess process) {
    return process.getEngine().getNode().getConfig().featureRange().max();
  }

  private static void require(boolean isMet, String violation) {
    if (!isMet) {
      throw new AssertionError(violation);
    }
  }
}
