package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.TimeReply;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the clocks of all peers for a {@link ClusterClock}, and stores its times. */
final class ClockSampler {
  private static final Logger LOG = LoggerFactory.getLogger(ClockSampler.class);
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long FIRST_SAMPLE_RETRY_NS = SAMPLE_INTERVAL_NS / 20;
  private static final long FIRST_SAMPLE_TIMEOUT_NS = SAMPLE_INTERVAL_NS;
  private static final long STORE_INTERVAL_NS = 10 * SAMPLE_INTERVAL_NS;

  /** Without this, two nodes would raise each other's times by their rounding errors. */
  private static final long MAX_ROUNDING_ERROR_MS = 2;

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final ClockFile file;
  private final long startNs;
  private final ServingQuorum servingQuorum;

  ClockSampler(EngineLoop loop, ClusterClock clock, ClockFile file) {
    this.loop = loop;
    this.clock = clock;
    this.file = file;
    startNs = loop.getNowNs();
    servingQuorum = new ServingQuorum(loop.getTopology(), startNs);
  }

  void start() {
    loop.getMessenger()
        .register(
            MessageType.TIME_REQUEST, (sender, _, _, body) -> sendReply(sender, body.readLong()));
    loop.getMessenger()
        .register(
            MessageType.TIME_REPLY,
            (sender, _, _, body) -> handleReply(sender, body.readMessage(TimeReply.parser())));
    loop.getTopology()
        .addListener(
            new Topology.Listener() {
              @Override
              public void onPeerConnected(int nodeId) {
                sendRequest(nodeId);
              }
            });
    loop.runNextCycle(this::requestFirstSample);
    loop.scheduleRepeating(SAMPLE_INTERVAL_NS, this::requestSamples);
  }

  private void requestFirstSample() {
    if (clock.isSynchronized()) {
      storeTimes();
    } else {
      requestSamples();
      loop.schedule(FIRST_SAMPLE_RETRY_NS, this::requestFirstSample);
    }
  }

  private void requestSamples() {
    Topology topology = loop.getTopology();
    // A node whose peers are all down may still lead: with one replica, or after a rebuild.
    boolean hasNoPeer =
        !clock.isSynchronized() && loop.getNowNs() - startNs > FIRST_SAMPLE_TIMEOUT_NS;
    if (topology.getClusterMap().getNodesCount() == 1) {
      clock.updateOffsets();
    } else if (hasNoPeer) {
      clock.acceptWallTime();
    }
    clock.setServingQuorum(
        servingQuorum.checkQuorum(
            nodeId -> nodeId == loop.getNodeId() || clock.hasRecentSample(nodeId),
            loop.getNowNs()));
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      if (node.getId() != loop.getNodeId() && topology.isConnected(node.getId())) {
        sendRequest(node.getId());
      }
    }
  }

  private void sendRequest(int nodeId) {
    loop.getMessenger()
        .sendToLoop(nodeId, 0, MessageType.TIME_REQUEST)
        .writeLong(clock.getMonotonicTimeMs());
  }

  private void sendReply(int nodeId, long requestTimeMs) {
    loop.getMessenger()
        .sendToLoop(nodeId, 0, MessageType.TIME_REPLY)
        .writeMessage(
            TimeReply.newBuilder()
                .setRequestTimeMs(requestTimeMs)
                .setWallTimeMs(loop.getNode().getPlatform().getWallTimeMs())
                .setEstablished(clock.isEstablished())
                .setClusterTimeMs(clock.getTimeMs())
                .setExpiryTimeMs(clock.getExpiryTimeMs())
                .setDeletionLimitMs(clock.getDeletionLimitMs())
                .setRetryTimeMs(clock.getRetryTimeMs())
                .setUptimeMs(clock.getUptime().getTimeMs())
                .build());
  }

  private void handleReply(int nodeId, TimeReply reply) {
    long nowMs = clock.getMonotonicTimeMs();
    // Rounded up, so that no offset is too high.
    long receiptMs = nowMs + 1;
    long roundTripMs = receiptMs + 1 - reply.getRequestTimeMs();
    if (roundTripMs >= 0 && roundTripMs <= ClusterClock.TOLERANCE_MS) {
      ClockSample sample =
          new ClockSample(
              receiptMs,
              roundTripMs,
              reply.getWallTimeMs() - receiptMs,
              reply.getEstablished(),
              reply.getClusterTimeMs() - receiptMs,
              reply.getExpiryTimeMs() - receiptMs,
              ClusterClock.convertLimitToOffset(reply.getDeletionLimitMs(), receiptMs));
      clock.advanceRetryTime(reply.getRetryTimeMs() - MAX_ROUNDING_ERROR_MS);
      clock.getUptime().advanceTo(reply.getUptimeMs() - MAX_ROUNDING_ERROR_MS);
      clock.addSample(nodeId, sample);
    }
  }

  private void storeTimes() {
    Runnable scheduleNextStore = () -> loop.scheduleAligned(STORE_INTERVAL_NS, this::storeTimes);
    loop.runInBackground(
        Platform.Pool.MAINTENANCE,
        Executors.callable(
            () ->
                file.writeTimes(
                    new ClockFile.Times(
                        clock.getExpiryTimeMs(),
                        clock.getDeletionLimitMs(),
                        clock.getRetryTimeMs(),
                        clock.getUptime().getTimeMs()))),
        _ -> scheduleNextStore.run(),
        failure -> {
          LOG.debug("The file clock was not written", failure);
          scheduleNextStore.run();
        });
  }
}
