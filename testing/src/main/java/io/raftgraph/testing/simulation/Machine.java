package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import org.jspecify.annotations.Nullable;

/** The disks and clocks of one node, which outlive its processes. */
final class Machine {
  final int nodeId;
  final SimulatedFileSystem disk = new SimulatedFileSystem();
  final SimulatedFileSystem witnessDisk = new SimulatedFileSystem();

  @Nullable SimulatedProcess process;

  /** Replaces the cluster's settings from the node's next start on. */
  @Nullable Settings settings;

  /** The levels of the release that the node runs from its next start on. */
  FeatureRange featureRange = FeatureRange.SUPPORTED;

  long wallClockOffsetMs;
  long diskDelayNs;

  /** The CPU time between two reads of the monotonic clock. */
  long cpuStepNs;

  /** Added to {@link #cpuStepNs} by a fault. */
  long extraCpuStepNs;

  /** Added by a fault to the delay of each batch that the node sends or receives. */
  long extraNetworkDelayNs;

  boolean isWarmingUp;

  /** Whether the operator has removed the node, which then never starts again. */
  boolean isRemoved;

  boolean stallsWalSyncs;
  boolean stallsBackgroundTasks;
  boolean stallsBulkTasks;
  boolean stallsPreloads;

  /** Whether the next process starts with a page cache that lacks its snapshots. */
  boolean hasPartialCache;

  /** The time before which the node is not restarted. */
  long downUntilNs;

  /** Whether an injected disk fault explains a halt with an I/O error. */
  boolean expectsIoFailure;

  /** Whether a file may hold damage that the node has not found yet. */
  boolean hasFlippedBit;

  /** Whether {@link DiskDamage} has ever damaged or replaced the disk. */
  boolean hasLostData;

  Machine(int nodeId, long diskDelayNs) {
    this.nodeId = nodeId;
    this.diskDelayNs = diskDelayNs;
  }

  @Override
  public String toString() {
    return "node " + nodeId;
  }
}
