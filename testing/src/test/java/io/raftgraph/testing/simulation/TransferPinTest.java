package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the sources of a repair keep once it has ended. */
class TransferPinTest {
  private static final String ERASED_VALUE = "card-4111111111111111";

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          3,
          Map.of(
              "raft.tail.size", "4MiB",
              "raft.replay.entries", "4",
              "log.segment.size", "4KiB",
              "log.retention.time", "15s"));

  @Test
  void finishedCopyOfASnapshotDoesNotDelayAnErasure() {
    Machine follower = streams.findFollower();
    streams.cluster.crashNode(follower, 60 * SECOND_NS);
    streams.scheduler.runFor(2 * SECOND_NS);
    for (int index = 0; index < 30; index++) {
      // Enough chunks for both peers to send some, although only one sends the entries after them.
      streams.putVertex("k" + index, "x".repeat(100_000));
    }
    streams.scheduler.runFor(38 * SECOND_NS);
    // With the floor after the snapshot, no backfill follows whose requests would end the pins.
    streams.putVertex("later");
    streams.runUntil(
        () -> Convergence.sumCounters(streams.cluster, "raftgraph.repair.snapshots") > 0);
    streams.scheduler.runFor(SECOND_NS);
    streams.putVertex("erased", ERASED_VALUE);
    WriteRequest.Builder erasure = WriteRequest.newBuilder();
    erasure
        .addMutationsBuilder()
        .getDeleteVertexBuilder()
        .setErase(true)
        .getVertexBuilder()
        .setLabel("account")
        .setKey("erased");
    streams.requireSuccess(erasure.build());

    // The retention time, and 4 s per MiB of the snapshot until the checkpoint.
    streams.scheduler.runFor(40 * SECOND_NS);

    for (Machine machine : streams.cluster.getMachines()) {
      assertThat(listFilesWithErasedValue(machine)).as("the files of %s", machine).isEmpty();
    }
  }

  private static List<String> listFilesWithErasedValue(Machine machine) {
    return machine.disk.captureImage().files().entrySet().stream()
        .filter(file -> file.getKey().startsWith("shards/"))
        .filter(file -> new String(file.getValue(), ISO_8859_1).contains(ERASED_VALUE))
        .map(Map.Entry::getKey)
        .toList();
  }
}
