package io.raftgraph.engine.clock;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Services;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Cluster time: the lower median of this node's wall clock and those of a few peers. Logged time
 * and all expiry use it, so a node whose clock is ahead expires nothing early. Thread-safe.
 *
 * <p>A peer's reading advances by the local monotonic clock from its receipt, so a delayed message
 * can only make cluster time late.
 */
public final class ClusterClock {
  private static final MessageType TIME_REQUEST = new MessageType(78);
  private static final MessageType TIME_REPLY = new MessageType(79);
  private static final int PEER_COUNT = 4;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier wallClockMs;
  private final LongSupplier monotonicClockNs;

  /** Wall time minus local monotonic time of the latest peers to reply. Owned by loop 0. */
  private final LinkedHashMap<Integer, Long> offsetMsByNode = new LinkedHashMap<>();

  private volatile OffsetRange range = new OffsetRange(Long.MIN_VALUE, Long.MAX_VALUE);
  private volatile boolean isOnlyNode;

  /** The median is the local clock's offset, clamped to the peers' offsets next to the middle. */
  private record OffsetRange(long minMs, long maxMs) {}

  ClusterClock(LongSupplier wallClockMs, LongSupplier monotonicClockNs) {
    this.wallClockMs = wallClockMs;
    this.monotonicClockNs = monotonicClockNs;
  }

  /** Adds the node's clock to the services of {@code loop}. Loop 0 must be installed first. */
  public static void install(EngineLoop loop) {
    Services nodeServices = loop.getNode().getServices();
    if (loop.getIndex() == 0) {
      Platform platform = loop.getNode().getPlatform();
      ClusterClock clock = new ClusterClock(platform::getWallTimeMs, platform::getMonotonicTimeNs);
      nodeServices.add(ClusterClock.class, clock);
      clock.startSampling(loop);
    }
    loop.getServices().add(ClusterClock.class, nodeServices.get(ClusterClock.class));
  }

  public long getTimeMs() {
    OffsetRange current = range;
    long monotonicMs = getMonotonicTimeMs();
    return monotonicMs
        + Math.clamp(wallClockMs.getAsLong() - monotonicMs, current.minMs, current.maxMs);
  }

  /** Returns whether a peer's clock bounds {@link #getTimeMs}. Nothing may expire before that. */
  public boolean isConfirmed() {
    return isOnlyNode || range.maxMs != Long.MAX_VALUE;
  }

  void addSample(int nodeId, long wallTimeMs) {
    offsetMsByNode.putLast(nodeId, wallTimeMs - getMonotonicTimeMs());
    if (offsetMsByNode.size() > PEER_COUNT) {
      offsetMsByNode.pollFirstEntry();
    }
    List<Long> offsets = offsetMsByNode.values().stream().sorted().toList();
    int middle = offsets.size() / 2;
    range =
        new OffsetRange(
            middle == 0 ? Long.MIN_VALUE : offsets.get(middle - 1), offsets.get(middle));
  }

  private void startSampling(EngineLoop loop) {
    Messenger messenger = loop.getMessenger();
    messenger.register(
        TIME_REQUEST,
        (sender, _, _, _) ->
            messenger.sendToLoop(sender, 0, TIME_REPLY).writeLong(loop.getWallTimeMs()));
    messenger.register(TIME_REPLY, (sender, _, _, body) -> addSample(sender, body.readLong()));
    loop.getTopology()
        .addListener(
            new Topology.Listener() {
              @Override
              public void onPeerConnected(int nodeId) {
                messenger.sendToLoop(nodeId, 0, TIME_REQUEST);
              }
            });
    loop.runNextCycle(() -> requestSamples(loop));
    loop.scheduleRepeating(SAMPLE_INTERVAL_NS, () -> requestSamples(loop));
  }

  private void requestSamples(EngineLoop loop) {
    Topology topology = loop.getTopology();
    isOnlyNode = topology.getClusterMap().getNodesCount() == 1;
    List<Integer> peers = new ArrayList<>();
    for (NodeInfo node : topology.getClusterMap().getNodesList()) {
      if (node.getId() != loop.getNodeId() && topology.isConnected(node.getId())) {
        peers.add(node.getId());
      }
    }
    Collections.shuffle(peers, loop.getRandom());
    for (int peer : peers.subList(0, Math.min(PEER_COUNT, peers.size()))) {
      loop.getMessenger().sendToLoop(peer, 0, TIME_REQUEST);
    }
  }

  private long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(monotonicClockNs.getAsLong());
  }
}
