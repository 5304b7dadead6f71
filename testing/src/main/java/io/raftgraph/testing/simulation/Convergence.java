package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.repair.RepairSettings;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.NodeFailures;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.store.GraphDigest;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the replicas of a healed cluster have reached the same state. */
final class Convergence {
  private static final long PROGRESS_TIMEOUT_NS = 60 * Scheduler.SECOND_NS;
  private static final long SCRUB_PASS_NS = 3 * Scheduler.SECOND_NS;

  private Convergence() {}

  /**
   * Runs until no request is pending and no unmet condition remains, or throws after the timeout.
   */
  static void awaitConvergence(
      SimulatedCluster cluster, Clients clients, Supplier<List<String>> otherUnmetConditions) {
    Scheduler scheduler = cluster.scheduler;
    Supplier<List<String>> unmetConditions =
        () ->
            Stream.concat(
                    findUnmetConditions(cluster).stream(), otherUnmetConditions.get().stream())
                .toList();
    BooleanSupplier hasConverged =
        () -> clients.getPendingCount() == 0 && unmetConditions.get().isEmpty();

    if (!scheduler.runUntil(hasConverged, PROGRESS_TIMEOUT_NS)) {
      throw new PromiseViolation(
          "progress",
          clients.getPendingCount(),
          "requests are pending, and",
          unmetConditions.get());
    }
  }

  /** Runs until each node that may have a damaged file has had the time to scrub its files. */
  static void awaitScrub(SimulatedCluster cluster) {
    for (Machine machine : List.copyOf(cluster.getMachines())) {
      if (machine.hasFlippedBit) {
        SimulatedProcess process = machine.process;
        long durationNs = computeScrubTimeoutNs(cluster, machine);
        // A crash that awaits a file operation may follow the healing, and restarts the interval.
        if (cluster.scheduler.runUntil(
            () -> !Objects.equals(machine.process, process), durationNs)) {
          var _ =
              cluster.scheduler.runUntil(
                  () -> machine.process != null || machine.isRemoved, PROGRESS_TIMEOUT_NS);
          cluster.scheduler.runFor(durationNs);
        }
      }
    }
  }

  /**
   * A pass runs one background task per segment, with a mean of five disk delays. The timeout grows
   * only if those delays exceed half of {@link #SCRUB_PASS_NS}.
   */
  private static long computeScrubTimeoutNs(SimulatedCluster cluster, Machine machine) {
    LongAdder segmentCount = new LongAdder();
    if (machine.process != null) {
      machine.process.forEachReplica(
          replica -> segmentCount.add(replica.getLog().getSegmentRanges().size()));
    }
    long meanPassNs = segmentCount.sum() * 5 * cluster.profile.diskDelayNs();
    return cluster.settings.get(RepairSettings.SCRUB_INTERVAL).toNanos()
        + Math.clamp(2 * meanPassNs, SCRUB_PASS_NS, SCRUB_PASS_NS + meanPassNs);
  }

  static double sumCounters(SimulatedCluster cluster, String name) {
    return cluster.getProcesses().stream()
        .mapToDouble(process -> process.getMeterRegistry().counter(name).count())
        .sum();
  }

  static String describeReplica(Replica replica) {
    RaftNode raft = replica.getRaft();
    return "shard %d on node %d: %s%s, term %d, leader %d, applied %d of %d, %s"
        .formatted(
            replica.getShard(),
            replica.getLoop().getNodeId(),
            raft.role(),
            raft.isRepairing() ? " (repairing)" : "",
            raft.term(),
            raft.leaderId(),
            replica.getAppliedIndex(),
            raft.lastIndex(),
            raft.configuration());
  }

  /** Returns what keeps {@code cluster} from being settled, or an empty list. */
  static List<String> findUnmetConditions(SimulatedCluster cluster) {
    Topology topology = cluster.findNewestTopology().orElse(null);
    if (topology == null) {
      return List.of("no node runs");
    }
    List<String> unmetConditions = new ArrayList<>();

    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {
      int joiningNode = topology.getPlacement(shard).getJoiningNode();
      for (int nodeId : topology.getReplicaNodes(shard)) {
        Replica replica = findReplica(cluster, nodeId, shard);
        if (replica == null) {
          unmetConditions.add("shard " + shard + " is not open on node " + nodeId);
        } else if (!replica.isCurrent()
            || replica.getRaft().isRepairing()
            || replica.getRaft().leaderId() < 0
            || !replica.getRaft().configuration().isVoter(nodeId)
            || replica.getAppliedIndex() != cluster.observer.getLastIndex(shard)) {
          unmetConditions.add(describeReplica(replica));
        } else if (replica.getLog().getFirstIndex()
            > RetentionFloor.read(replica.getState()).index()) {
          unmetConditions.add("awaiting backfill: " + describeReplica(replica));
        } else if (!replica.getLog().getCorruptRanges().isEmpty()) {
          unmetConditions.add(
              "the segments %s are corrupt in %s"
                  .formatted(replica.getLog().getCorruptRanges(), describeReplica(replica)));
        } else if (nodeId == joiningNode) {
          unmetConditions.add("shard " + shard + " is moving");
        }
      }
    }
    return unmetConditions;
  }

  static void checkInternalErrors(SimulatedCluster cluster) {
    if (cluster.internalErrorCount > 0 || sumCounters(cluster, NodeFailures.COUNTER_NAME) > 0) {
      throw new PromiseViolation(
          "errors", "an exception ended a request or a task; --log INFO shows it");
    }
  }

  /** Compares the graphs of each shard's replicas. Requires that no unmet condition remains. */
  static void checkDigests(SimulatedCluster cluster) {
    Topology topology = cluster.findNewestTopology().orElseThrow();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      Map<Integer, GraphDigest> digests = new TreeMap<>();
      for (int nodeId : topology.getReplicaNodes(shard)) {
        Replica replica = requireNonNull(findReplica(cluster, nodeId, shard));
        digests.put(nodeId, GraphDigest.compute(replica.getState().getGraph()));
      }
      if (Set.copyOf(digests.values()).size() > 1) {
        throw new PromiseViolation("P7", "the replicas of shard", shard, "differ:", digests);
      }
    }
  }

  /**
   * Compares each replica's retained log with the committed entries. Requires that no unmet
   * condition remains.
   */
  static void checkSegments(SimulatedCluster cluster) {
    Topology topology = cluster.findNewestTopology().orElseThrow();
    for (int shard = 0; shard <= topology.getMetadataShard(); shard++) {
      for (int nodeId : topology.getReplicaNodes(shard)) {
        Replica replica = requireNonNull(findReplica(cluster, nodeId, shard));
        compareEntries(replica, cluster.observer.getEntries(shard));
      }
    }
  }

  private static void compareEntries(Replica replica, List<Entry> committedEntries) {
    SegmentLog log = replica.getLog();
    for (long index = log.getFirstIndex(); index <= log.getLastIndex(); ) {
      List<LogEntry> entries = log.readEntries(index, Integer.MAX_VALUE);
      for (LogEntry entry : entries) {
        Entry committed = committedEntries.get((int) entry.index() - 1);
        if (committed.term() != entry.term()
            || !Arrays.equals(committed.payload(), entry.payload())) {
          throw new PromiseViolation(
              "P7", "entry", entry.index(), "differs in the segments of", describeReplica(replica));
        }
      }
      index = entries.getLast().index() + 1;
    }
  }

  private static @Nullable Replica findReplica(SimulatedCluster cluster, int nodeId, int shard) {
    SimulatedProcess process = cluster.getMachine(nodeId).process;
    return process == null ? null : process.findReplica(shard);
  }
}
