package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.MessageType;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The probes of a node that shares no shard with any of its many peers. */
class ProbeRateTest {
  private static final int NODE_COUNT = 81;
  private static final int PROBE_TYPE_ID = 3;

  /** A call type, which has no handler as a message. */
  private static final MessageType UNHANDLED_TYPE = MessageType.CLAIM_PING;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Profile(
              NODE_COUNT,
              1,
              3,
              0,
              0,
              MILLISECOND_NS,
              MILLISECOND_NS,
              0,
              List.of(),
              Map.of("wal.file.size", "64KiB")),
          new Coverage());

  private int probeCount;

  @BeforeEach
  void countProbesOfLastNode() {
    cluster.formatChecker.uncheckedType = UNHANDLED_TYPE;
    scheduler.runFor(3 * SECOND_NS);
    cluster.network.observer =
        (senderId, typeId, _) ->
            probeCount += senderId == NODE_COUNT && typeId == PROBE_TYPE_ID ? 1 : 0;
  }

  @Test
  void backgroundMessagesCauseNoProbes() {
    scheduler.runFor(3 * SECOND_NS);

    assertThat(probeCount).isZero();
  }

  @Test
  void trafficToAllPeersCausesAtMost320ProbesPerSecond() {
    SimulatedProcess process = cluster.getMachine(NODE_COUNT).process;
    EngineLoop loop = process.getLoops().getFirst();
    for (int step = 0; step < 100; step++) {
      process.runOnLoop(
          loop,
          () ->
              IntStream.range(1, NODE_COUNT)
                  .forEach(peerId -> loop.getMessenger().sendToLoop(peerId, 0, UNHANDLED_TYPE)));
      scheduler.runFor(10 * MILLISECOND_NS);
    }

    assertThat(probeCount).isBetween(NODE_COUNT - 1, 320);
  }
}
