package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.LostGroup;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** One simulated shard on three nodes under load, whose followers repair after a short lag. */
final class ScriptedShard {
  /** With these settings, a rebuilt replica votes long before it holds the retained log. */
  static final Map<String, String> SLOW_BACKFILL_SETTINGS =
      Map.of(
          "log.segment.size",
          "4KiB",
          "checkpoint.log.size",
          "8KiB",
          "repair.backfill.rate",
          "4KiB");

  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final long TIMEOUT_NS = 300 * SECOND_NS;

  final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  final Simulation simulation;
  final SimulatedCluster cluster;

  ScriptedShard(Map<String, String> extraSettings) {
    Map<String, String> settings = new TreeMap<>(extraSettings);
    settings.putAll(Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "4"));
    simulation =
        new Simulation(
            scheduler,
            new Profile(3, 1, 3, 4, 3, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), settings),
            new Coverage());
    cluster = simulation.cluster;
    scheduler.runFor(3 * SECOND_NS);
  }

  Replica getReplica(Machine machine) {
    return machine.process.findReplica(0);
  }

  long getFloorIndex(Machine machine) {
    return RetentionFloor.read(getReplica(machine).getState()).index();
  }

  Machine findLeader() {
    return cluster.getMachines().stream()
        .filter(machine -> getReplica(machine).isLeader())
        .findFirst()
        .orElseThrow();
  }

  void stopNode(Machine machine) {
    cluster.crashNode(machine, 10 * TIMEOUT_NS);
  }

  /** Returns as soon as the node's replica is open. */
  void startNode(Machine machine) {
    machine.downUntilNs = 0;
    long deadlineNs = scheduler.getNowNs() + TIMEOUT_NS;
    while (machine.process == null || getReplica(machine) == null) {
      assertThat(scheduler.getNowNs()).isLessThan(deadlineNs);
      scheduler.runFor(DELAY_NS / 10);
    }
  }

  /** Flips a bit in each sealed segment of {@code machine}, and returns the log after a scrub. */
  SegmentLog corruptSealedSegments(Machine machine) {
    SegmentLog log = getReplica(machine).getLog();
    List<SegmentRange> ranges = log.getSegmentRanges();
    machine.hasFlippedBit = true;
    for (SegmentRange range : ranges.subList(0, ranges.size() - 1)) {
      machine.disk.flipBit(log.getPath(range), range.getSizeBytes() / 2 * Byte.SIZE);
      log.verifySegment(range.start());
    }
    assertThat(log.getCorruptRanges()).isNotEmpty();
    return log;
  }

  void installSnapshot(Machine machine, boolean wipesDisk) {
    if (wipesDisk) {
      // Refused until the previously wiped node has recovered.
      runUntil(
          () -> machine.process == null || simulation.faults.damage.wipeDisk(machine, SECOND_NS));
    } else {
      stopNode(machine);
      scheduler.runFor(15 * SECOND_NS);
    }
    startNode(machine);
    runUntil(
        () -> getReplica(machine).isCurrent() && getReplica(machine).getLog().getFirstIndex() > 1);
  }

  void sendWrite(Machine machine) {
    simulation.clients.sendOnce(
        machine.process,
        simulation.clients.workload.createWritesOfAllVertices().getFirst(),
        _ -> {});
  }

  void forceLeader(Machine machine) {
    forceLeader(cluster, machine);
  }

  /** Runs {@code admin force-leader}, and returns its plan once the lost groups have leaders. */
  @CanIgnoreReturnValue
  static RecoveryPlan forceLeader(SimulatedCluster cluster, Machine machine) {
    CompletableFuture<byte[]> response =
        BlockingCluster.send(machine, RecoverySimulation.REQUEST, false);
    assertThat(cluster.scheduler.runUntil(response::isDone, TIMEOUT_NS)).isTrue();
    RecoveryPlan plan =
        BlockingCluster.parseResponse(response, ForceLeaderResponse.parser()).getPlan();
    for (LostGroup group : plan.getLostGroupsList()) {
      SimulatedProcess survivor = cluster.getMachine(group.getSurvivor()).process;
      assertThat(
              cluster.scheduler.runUntil(
                  () ->
                      survivor.hasReplicaMatching(group.getShard(), Replica::isCurrent)
                          && survivor.getTopology().getPlanId() == plan.getId(),
                  TIMEOUT_NS))
          .as("shard %d is rebuilt", group.getShard())
          .isTrue();
    }
    cluster.scheduler.runFor(SECOND_NS / 10);
    return plan;
  }

  static void confirmDisk(SimulatedCluster cluster, Machine machine) {
    var _ =
        callSuccessfully(
            cluster,
            machine,
            ConfirmDiskRequest.newBuilder()
                .setNode(machine.nodeId)
                .setBootId(machine.process.getEngine().getWal().getWitnessGeneration())
                .build());
  }

  static void wipeNode(SimulatedCluster cluster, Machine machine) {
    cluster.cutPower(machine, 0);
    machine.disk.wipe();
  }

  static Message callSuccessfully(SimulatedCluster cluster, Machine machine, Message request) {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(cluster, machine.process, request, results::add);
    cluster.scheduler.runUntil(() -> !results.isEmpty(), SECOND_NS);
    assertThat(results).singleElement().isNotInstanceOf(ErrorDetail.class);
    return results.getFirst();
  }

  /** Returns the response of {@code nodeId}, however long it takes, or throws its error. */
  <T> T call(int nodeId, Message request, Parser<T> parser) {
    CompletableFuture<byte[]> response =
        BlockingCluster.send(cluster.getMachine(nodeId), request, false);
    runUntil(response::isDone);
    return BlockingCluster.parseResponse(response, parser);
  }

  String describeProblems(int nodeId) {
    return call(nodeId, StatusRequest.getDefaultInstance(), StatusResponse.parser())
        .getProblemsList()
        .stream()
        .map(Problem::getDescription)
        .collect(Collectors.joining(" "));
  }

  double sumCounters(String name) {
    return Convergence.sumCounters(cluster, name);
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_NS))
        .as("the condition holds before the timeout")
        .isTrue();
  }

  void healAndCheck() {
    try (simulation) {
      simulation.healAndCheck();
    }
  }
}
