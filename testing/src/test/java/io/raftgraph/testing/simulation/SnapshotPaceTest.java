package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MICROSECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SnapshotPaceTest {
  private static final int ROW_COUNT = 200;

  /** Any live request exceeds this target delay. */
  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          3, Map.of("stream.history.rate", "8MiB", "admission.bulk_target_delay", "1us"));

  private boolean hasLiveTraffic;

  @Test
  void snapshotYieldsToLiveRequestsAndStillEnds() {
    for (int row = 0; row < ROW_COUNT; row++) {
      streams.putVertex("row" + row, "x".repeat(2000));
    }
    streams.cluster.getMachines().forEach(machine -> machine.cpuStepNs = 40 * MICROSECOND_NS);
    streams.scheduler.runFor(2 * SECOND_NS);
    assertThat(measureSnapshotNs()).isLessThan(SECOND_NS);

    hasLiveTraffic = true;
    sendLiveRead();
    streams.scheduler.runFor(SECOND_NS);
    long yieldingNs = measureSnapshotNs();
    hasLiveTraffic = false;

    assertThat(yieldingNs).isBetween(2 * SECOND_NS, 15 * SECOND_NS);
  }

  private long measureSnapshotNs() {
    long startNs = streams.scheduler.getNowNs();
    RecordingSubscriber subscriber =
        new RecordingSubscriber(
            streams.findLeader(0), SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT));
    streams.runUntil(
        () ->
            subscriber.batches.stream().mapToInt(batch -> batch.getRowsCount()).sum() == ROW_COUNT);
    assertThat(subscriber.error).isEqualTo(ErrorDetail.getDefaultInstance());
    return streams.scheduler.getNowNs() - startNs;
  }

  private void sendLiveRead() {
    if (hasLiveTraffic) {
      ClientConnection.sendRequest(
          streams.cluster,
          streams.findLeader(0).process,
          GetRequest.newBuilder().setVertex(BlockingCluster.findVertex("account", 0)).build(),
          RequestPriority.LIVE,
          0,
          _ -> {});
      streams.scheduler.schedule(2 * MILLISECOND_NS, this::sendLiveRead);
    }
  }
}
