package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SnapshotRestartTest {
  /** Small segments are written early, so that a restart replays them before the replica opens. */
  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(3, Map.of("log.segment.size", "1KiB"));

  @Test
  void snapshotSurvivesARestartOfAllReplicasBeforeItsCheckpoint() {
    streams.putVertex("row");
    streams.cluster.getMachines().forEach(machine -> machine.stallsBulkTasks = true);
    RecordingSubscriber first =
        new RecordingSubscriber(
            streams.findLeader(0),
            SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT));
    streams.runUntil(() -> !first.batches.isEmpty());
    List<String> laterKeys = List.of("first", "second", "third");
    for (String key : laterKeys) {
      streams.putVertex(key, "x".repeat(2000));
      streams.scheduler.runFor(SECOND_NS / 5);
    }

    for (Machine machine : streams.cluster.getMachines()) {
      streams.cluster.crashNode(machine, SECOND_NS / 10);
      machine.stallsBulkTasks = false;
    }
    streams.scheduler.runFor(3 * SECOND_NS);

    RecordingSubscriber resumed =
        streams.readToEnd(
            SubscribeRequest.newBuilder().setToken(first.batches.getFirst().getToken()));
    assertThat(resumed.error.getMessage()).isEmpty();
    assertThat(resumed.batches).flatExtracting(StreamBatch::getRowsList).hasSize(1);
    assertThat(ScriptedStreams.getKeys(resumed)).isEqualTo(laterKeys);
  }
}
