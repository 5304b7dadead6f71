package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.storage.ShardLog;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackfillTest {
  private static final int SHARD_COUNT = 6;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "raft.tail.size", "1KiB",
          "raft.replay.entries", "4",
          "log.segment.size", "1KiB",
          // A copy that needs only one request has no temporary file between two tasks.
          "repair.chunk.size", "256B",
          "checkpoint.log.size", "2KiB");

  @Test
  void shardsOfOneLoopBackfillConcurrently() {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(
            3,
            SHARD_COUNT,
            3,
            32,
            6,
            MILLISECOND_NS,
            MILLISECOND_NS,
            SECOND_NS,
            List.of(),
            SETTINGS);
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      scheduler.runFor(6 * SECOND_NS);
      simulation.clients.stopLoad();
      Machine machine = simulation.cluster.getMachine(3);
      assertThat(simulation.faults.injectFault(Fault.WIPED_DISK, machine, SECOND_NS)).isTrue();

      assertThat(
              scheduler.runUntil(
                  () ->
                      machine.process != null
                          && countSegmentCopies(machine) > machine.process.getLoops().size(),
                  60 * SECOND_NS))
          .as("the node runs more segment copies than it has loops")
          .isTrue();
      simulation.healAndCheck();
    }
  }

  /** Each request reserves a chunk of the source's rate, which is far more than a segment. */
  @Test
  void sourceSendsSmallSegmentsAtItsRepairRate() {
    long bytesPerSecond = 64 << 10;
    ScriptedShard shard =
        new ScriptedShard(
            Map.of(
                "log.segment.size", "1KiB",
                "checkpoint.log.size", "8KiB",
                "repair.chunk.size", "256KiB",
                "repair.compression", "none",
                "repair.rate", "64KiB"));
    try (SimulatedCluster cluster = shard.cluster) {
      shard.scheduler.runFor(20 * SECOND_NS);
      shard.simulation.clients.stopLoad();
      Machine machine = cluster.getMachine(3);
      shard.installSnapshot(machine, true);
      shard.runUntil(() -> shard.sumCounters("raftgraph.repair.backfilled.segments") > 0);
      shard.stopNode(cluster.getMachine(2));
      shard.scheduler.runFor(SECOND_NS);
      Counter sentBytes =
          cluster.getMachine(1).process.getMeterRegistry().counter("raftgraph.repair.sent.bytes");
      double startBytes = sentBytes.count();
      long startNs = shard.scheduler.getNowNs();

      shard.runUntil(() -> !RetentionFloor.needsBackfill(shard.getReplica(machine)));

      double byteCount = sentBytes.count() - startBytes;
      assertThat(byteCount).isGreaterThan(3.0 * bytesPerSecond);
      assertThat(byteCount * SECOND_NS / (shard.scheduler.getNowNs() - startNs))
          .isBetween(0.7 * bytesPerSecond, 1.05 * bytesPerSecond);
    }
  }

  private static long countSegmentCopies(Machine machine) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> machine.disk.list(ShardLog.getDirectory(shard)))
        .flatMap(List::stream)
        .filter(name -> name.endsWith(".segment.tmp"))
        .count();
  }
}
