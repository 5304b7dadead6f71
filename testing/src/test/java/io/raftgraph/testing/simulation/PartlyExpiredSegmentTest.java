package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PartlyExpiredSegmentTest {
  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          3,
          Map.of(
              "log.retention.size",
              "16KiB",
              "checkpoint.log.size",
              "2KiB",
              "scrub.interval",
              "2s"));

  @Test
  void damagedSegmentWhoseStartPeersHaveDeletedIsRestoredFromTheFloor() {
    Machine follower = streams.findFollower();
    Replica replica = follower.process.findReplica(0);
    SegmentLog log = replica.getLog();
    for (int i = 0; i < 40; i++) {
      streams.putVertex("a" + i, "x".repeat(1000));
      streams
          .cluster
          .getOtherMachines(follower)
          .forEach(peer -> peer.process.findReplica(0).getLog().sealActiveSegment());
    }
    streams.scheduler.runFor(3 * SECOND_NS);
    log.sealActiveSegment();
    SegmentRange segment = log.getSegmentRanges().getFirst();
    assertThat(streams.findLeader(0).process.findReplica(0).getLog().getFirstIndex())
        .isGreaterThan(segment.start().index() + 1);

    follower.disk.flipBit(log.getPath(segment), (segment.getSizeBytes() - 100) * Byte.SIZE);
    streams.scheduler.runFor(10 * SECOND_NS);

    assertThat(log.getCorruptRanges()).isEmpty();
    assertThat(RetentionFloor.needsBackfill(replica)).isFalse();
    Convergence.checkSegments(streams.cluster);
  }
}
