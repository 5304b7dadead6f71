package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new leader whose only segment is damaged, while both followers need entries of it. */
class LogDamageTest {
  private final ScriptedShard shard = new ScriptedShard(Map.of());
  private Machine formerLeader;
  private Machine damagedLeader;

  @BeforeEach
  void electDamagedLeader() {
    // A consumer's new snapshot would make every replica write a checkpoint, and purge its WAL.
    shard.simulation.consumers.stopDisruptions();
    shard.scheduler.runFor(SECOND_NS);
    formerLeader = shard.findLeader();
    damagedLeader = shard.cluster.getOtherMachines(formerLeader).getFirst();
    Machine laggingFollower = shard.cluster.getOtherMachines(formerLeader).getLast();
    shard.stopNode(laggingFollower);
    shard.scheduler.runFor(SECOND_NS);
    // The isolated leader's log ends with entries that conflict with those of the next term.
    shard.simulation.faults.injectFault(Fault.ISOLATION, formerLeader, SECOND_NS);
    shard.sendWrite(formerLeader);
    shard.scheduler.runFor(SECOND_NS / 10);
    shard.stopNode(formerLeader);

    SegmentLog log = shard.getReplica(damagedLeader).getLog();
    log.sync();
    long lastByteOffset = LogPosition.ENCODED_SIZE + log.getEnd().offset() - 1;
    damagedLeader.disk.flipBit("shards/0/00000000000000000001.segment", lastByteOffset * Byte.SIZE);
    damagedLeader.hasFlippedBit = true;
    shard.startNode(laggingFollower);
    shard.runUntil(() -> shard.getReplica(damagedLeader).getRaft().isLeader());
  }

  @AfterEach
  void healAndCheck() {
    shard.healAndCheck();
  }

  @Test
  void scrubPassVerifiesASegmentThatIsSealedDuringIt() {
    ScriptedShard shard =
        new ScriptedShard(
            Map.of("log.segment.size", "1KiB", "scrub.interval", "5s", "scrub.rate", "8KiB"));
    Machine machine = shard.cluster.getMachine(3);
    Counter scrubbedBytes = machine.process.getMeterRegistry().counter("raftgraph.scrub.bytes");
    shard.runUntil(() -> scrubbedBytes.count() > 4096);
    shard.scheduler.runFor(Scheduler.SECOND_NS);
    shard.simulation.clients.stopLoad();
    SegmentLog log = shard.getReplica(machine).getLog();
    SegmentRange lastSealed = log.getSegmentRanges().reversed().get(1);
    shard.scheduler.runFor(Scheduler.SECOND_NS);
    machine.hasFlippedBit = true;
    machine.disk.flipBit(log.getPath(lastSealed), lastSealed.getSizeBytes() / 2 * Byte.SIZE);

    shard.runUntil(
        () ->
            !log.getCorruptRanges().isEmpty()
                || shard.sumCounters("raftgraph.repair.replaced.segments") > 0);

    assertThat(scrubbedBytes.count()).isLessThan(1.5 * log.getEnd().offset());
    shard.healAndCheck();
  }

  @Test
  void leaderWritesSnapshotWithoutCommitForItsOnlyFollower() {
    shard.runUntil(() -> shard.getReplica(damagedLeader).isLeader());

    assertThat(shard.sumCounters("raftgraph.repair.snapshots")).isEqualTo(1);
  }

  @Test
  void uncommittedTailOfFormerLeaderRestoresDamagedEntries() {
    long committedIndex = shard.getReplica(damagedLeader).getAppliedIndex();
    tearSegmentTail(formerLeader);
    shard.startNode(formerLeader);
    assertThat(shard.getReplica(formerLeader).getAppliedIndex()).isLessThan(committedIndex);

    shard.runUntil(() -> shard.sumCounters("raftgraph.repair.replaced.segments") == 1);

    assertThat(shard.getFloorIndex(damagedLeader)).isEqualTo(1);
  }

  /** Leaves the last committed entry only in the WAL, even if a checkpoint has just written it. */
  private static void tearSegmentTail(Machine machine) {
    String path = "shards/0/00000000000000000001.segment";
    if (machine.disk.exists(path)) {
      try (StorageFile file = machine.disk.open(path, FileSystem.OpenMode.WRITE)) {
        file.truncate(file.getSize() - 1);
      }
    }
  }
}
