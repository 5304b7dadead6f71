package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.wire.WireReader;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the clocks of all peers for a {@link ClusterClock}, and stores its expiry time. */
final class ClockSampler {
  /** Holds the sender's monotonic time. */
  private static final MessageType TIME_REQUEST = MessageType.createUnprobed(78);

  /**
   * Holds the request's time, wall time, whether cluster time is established, cluster time, expiry
   * time and the limit of deletion time.
   */
  private static final MessageType TIME_REPLY = MessageType.createUnprobed(79);

  private static final Logger LOG = LoggerFactory.getLogger(ClockSampler.class);
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long FIRST_SAMPLE_RETRY_NS = SAMPLE_INTERVAL_NS / 20;
  private static final long FIRST_SAMPLE_TIMEOUT_NS = SAMPLE_INTERVAL_NS;
  private static final long STORE_INTERVAL_NS = 10 * SAMPLE_INTERVAL_NS;

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final ExpiryTimeFile file;
  private final long startNs;

  ClockSampler(EngineLoop loop, ClusterClock clock, ExpiryTimeFile file) {
    this.loop = loop;
    this.clock = clock;
    this.file = file;
    startNs = loop.getNowNs();
  }

  void start() {
    loop.getMessenger()
        .register(TIME_REQUEST, (sender, _, _, body) -> sendReply(sender, body.readLong()));
    loop.getMessenger().register(TIME_REPLY, (sender, _, _, body) -> handleReply(sender, body));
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
      storeExpiryTime();
    } else {
      requestSamples();
      loop.schedule(FIRST_SAMPLE_RETRY_NS, this::requestFirstSample);
    }
  }

  private void requestSamples() {
    Topology topology = loop.getTopology();
    // A node whose peers are all down may still lead: with one replica, or after an override.
    boolean hasNoPeer =
        !clock.isSynchronized() && loop.getNowNs() - startNs > FIRST_SAMPLE_TIMEOUT_NS;
    if (topology.getClusterMap().getNodesCount() == 1) {
      clock.updateOffsets();
    } else if (hasNoPeer) {
      clock.acceptWallTime();
    }
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      if (node.getId() != loop.getNodeId() && topology.isConnected(node.getId())) {
        sendRequest(node.getId());
      }
    }
  }

  private void sendRequest(int nodeId) {
    loop.getMessenger().sendToLoop(nodeId, 0, TIME_REQUEST).writeLong(clock.getMonotonicTimeMs());
  }

  private void sendReply(int nodeId, long requestTimeMs) {
    loop.getMessenger()
        .sendToLoop(nodeId, 0, TIME_REPLY)
        .writeLong(requestTimeMs)
        .writeLong(loop.getNode().getPlatform().getWallTimeMs())
        .writeBoolean(clock.isEstablished())
        .writeLong(clock.getTimeMs())
        .writeLong(clock.getExpiryTimeMs())
        .writeLong(clock.getDeletionLimitMs());
  }

  private void handleReply(int nodeId, WireReader reply) {
    long nowMs = clock.getMonotonicTimeMs();
    // Rounded up, so that no offset is too high.
    long receiptMs = nowMs + 1;
    long roundTripMs = receiptMs + 1 - reply.readLong();
    if (roundTripMs >= 0 && roundTripMs <= ClusterClock.TOLERANCE_MS) {
      clock.addSample(
          nodeId,
          new ClockSample(
              receiptMs,
              roundTripMs,
              reply.readLong() - receiptMs,
              reply.readBoolean(),
              reply.readLong() - receiptMs,
              reply.readLong() - receiptMs,
              ClusterClock.convertLimitToOffset(reply.readLong(), receiptMs)));
    }
  }

  private void storeExpiryTime() {
    Runnable scheduleNextStore =
        () -> loop.scheduleAligned(STORE_INTERVAL_NS, this::storeExpiryTime);
    loop.runInBackground(
        Platform.Pool.MAINTENANCE,
        Executors.callable(
            () ->
                file.writeTimes(
                    new ExpiryTimeFile.Times(clock.getExpiryTimeMs(), clock.getDeletionLimitMs()))),
        _ -> scheduleNextStore.run(),
        failure -> {
          LOG.debug("The expiry time was not stored", failure);
          scheduleNextStore.run();
        });
  }
}
