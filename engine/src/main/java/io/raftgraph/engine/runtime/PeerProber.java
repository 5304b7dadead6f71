package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.PeerHealth.State;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the round trips to the peers, and derives {@link PeerHealth}. Runs on loop 0.
 *
 * <p>A peer is compared with the median peer, so a slow observer or an evenly overloaded cluster
 * makes no node slow. Each probe tells the receiver its ratio. A node is slow if most of its peers
 * say so, and announces that, so that all nodes agree.
 */
final class PeerProber implements Topology.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerProber.class);

  /** The interval of the probes to a peer that shares a shard and has traffic. */
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long SPARSE_PROBE_INTERVAL_NS = 4 * TICK_NS;
  private static final long MIN_DOWN_TIMEOUT_NS = 6 * TICK_NS;

  /** In an overloaded cluster, a silent peer is more likely short of CPU than dead. */
  private static final long OVERLOADED_DOWN_TIMEOUT_NS = 20 * TICK_NS;

  private static final long DISCONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_REPORT_AGE_NS = TimeUnit.MILLISECONDS.toNanos(600);

  /** From this ratio a peer is slow without its announcement, which may be stuck in a queue. */
  private static final double UNANNOUNCED_SLOW_RATIO = 2.5;

  /**
   * Bounds the mean rate of the probes to healthy peers that share no shard, in a cluster of any
   * size.
   */
  private static final int MAX_SPARSE_PROBES_PER_TICK = 8;

  /** The receiver's ratio as the sender of a probe measures it, and the sender's own state. */
  private record Report(
      double ratio, boolean isSlow, boolean isSaturated, boolean isCold, ClusterLoad.Report load) {}

  private final EngineLoop loop;
  private final Topology topology;
  private final PeerHealth health;
  private final ClusterLoad load;
  private final RelaySelector relays;
  private final SlownessDetector detector = new SlownessDetector();
  private final long idleIntervalNs;
  private List<PeerRecord> peers = List.of();

  /** The round trip to the median peer. */
  private long referenceNs;

  /** The last result of {@link SlownessDetector#computeTolerance}. */
  private double tolerance;

  PeerProber(EngineLoop loop, PeerHealth health, RelaySelector relays, long idleIntervalNs) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.health = health;
    this.load = loop.getNode().getLoad();
    this.relays = relays;
    this.idleIntervalNs = idleIntervalNs;
  }

  void start() {
    onMapChanged();
    topology.addListener(this);
    Gauge.builder("raftgraph.node.cold", () -> health.isCold(loop.getNodeId()) ? 1 : 0)
        .register(loop.getMeterRegistry());
    Gauge.builder(
            "raftgraph.node.slow", () -> health.getState(loop.getNodeId()) == State.SLOW ? 1 : 0)
        .register(loop.getMeterRegistry());
    Gauge.builder(
            "raftgraph.loop.delay",
            () ->
                load.createReport(loop.getNode().getPlatform().getMonotonicTimeNs()).delayNs()
                    / 1e9)
        .baseUnit("seconds")
        .register(loop.getMeterRegistry());
    for (EngineLoop target : loop.getNode().getLoops()) {
      target
          .getMessenger()
          .register(MessageType.PROBE, (peerId, _, _, body) -> onProbe(target, peerId, body));
    }
    loop.getMessenger()
        .register(
            MessageType.PROBE_REPLY,
            (peerId, _, _, body) ->
                recordContact(peerId, peer -> onReply(peer, body.readVarint())));
    scheduleTick();
  }

  @Override
  public void onMapChanged() {
    peers =
        topology.getClusterMap().getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(nodeId -> nodeId != loop.getNodeId())
            .map(
                nodeId ->
                    Objects.requireNonNullElse(health.findRecord(nodeId), new PeerRecord(nodeId)))
            .toList();
    BitSet shardPeers = topology.listShardPeers(loop.getNodeId());
    peers.forEach(peer -> peer.sharesShard = shardPeers.get(peer.nodeId));
    health.setRecords(peers);
  }

  @Override
  public void onPeerConnected(int nodeId) {
    PeerRecord peer = health.findRecord(nodeId);
    if (peer != null) {
      peer.isMarkedDisconnected = false;
      peer.resetTimeout();
      peer.resetMeasurements(referenceNs);
      // It may have restarted, and reads would reach it before its first report.
      peer.setCold(true, loop.getNowNs());
      updateState(peer);
    }
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    PeerRecord peer = health.findRecord(nodeId);
    if (peer != null) {
      peer.disconnectTimeNs = loop.getNowNs();
      updateState(peer);
    }
  }

  /** Runs on {@code target}, which may be any loop. */
  private void onProbe(EngineLoop target, int peerId, WireReader body) {
    target
        .getMessenger()
        .sendToLoop(peerId, 0, MessageType.PROBE_REPLY)
        .writeVarint(body.readVarint());
    Report report =
        new Report(
            body.readVarint32() / 100.0,
            body.readBoolean(),
            body.readBoolean(),
            body.readBoolean(),
            ClusterLoad.Report.read(body));
    Runnable recordReport = () -> recordContact(peerId, peer -> onReport(peer, report));
    if (target.equals(loop)) {
      recordReport.run();
    } else {
      loop.execute(recordReport);
    }
  }

  private void recordContact(int peerId, Consumer<PeerRecord> update) {
    PeerRecord peer = health.findRecord(peerId);
    if (peer != null) {
      peer.contactTimeNs = loop.getNowNs();
      update.accept(peer);
      updateState(peer);
    }
  }

  /** An idle node would defer a repeating timer. */
  private void scheduleTick() {
    loop.scheduleAligned(loop.isNodeIdle() ? idleIntervalNs : TICK_NS, this::tick);
  }

  private void tick() {
    boolean wasCold = health.isCold(loop.getNodeId());
    health.sampleOwnLoad(loop.getNowNs());
    if (wasCold && !health.isCold(loop.getNodeId())) {
      LOG.info("This node is warm");
    }
    List<PeerRecord> reporters =
        peers.stream()
            .filter(
                peer ->
                    peer.state != State.DOWN
                        && loop.getNowNs() - Math.min(peer.probeTimeNs, peer.reportTimeNs)
                            < MAX_REPORT_AGE_NS)
            .toList();
    if (!reporters.isEmpty()) {
      referenceNs = (long) computeLowerMedian(reporters, peer -> peer.latencyNs);
    }
    load.setPeerReports(reporters.stream().map(peer -> peer.load).toList());
    tolerance =
        SlownessDetector.computeTolerance(
            peers.stream()
                .filter(
                    peer ->
                        loop.getNowNs() - peer.slowReportTimeNs < SlownessDetector.PEER_MEMORY_NS)
                .count());
    boolean hasOwnStateChanged = updateOwnState(reporters);
    for (PeerRecord peer : peers) {
      peer.onTick(loop.getNowNs(), TICK_NS, referenceNs);
      updateState(peer);
      peer.trackPresence(loop.getNowNs());
      checkSilence(peer);
      if (hasOwnStateChanged || isProbeDue(peer)) {
        sendProbe(peer);
      }
    }
    scheduleTick();
  }

  /** Returns whether the state has changed. */
  private boolean updateOwnState(List<PeerRecord> reporters) {
    // Saturated peers could not take this node's load.
    double ratio =
        reporters.isEmpty()
            ? 1
            : computeLowerMedian(
                reporters, peer -> peer.isSaturated || areBothCold(peer) ? 1 : peer.reportedRatio);
    boolean isSlow =
        detector.addReport(loop.getNowNs(), ratio, tolerance, health.isCold(loop.getNodeId()));
    if (!health.updateOwnState(isSlow, ratio)) {
      return false;
    }
    if (isSlow) {
      loop.getMeterRegistry().counter("raftgraph.node.slow.periods").increment();
    }
    LOG.info(
        isSlow
            ? "Peers measure this node as slow; its leaderships and reads move to them"
            : "This node is no longer slow");
    return true;
  }

  private void updateState(PeerRecord peer) {
    if (!topology.isConnected(peer.nodeId) || isUnresponsive(peer)) {
      peer.state = State.DOWN;
    } else {
      peer.state =
          peer.announcesSlow
                  || (peer.computeRatio(referenceNs) >= UNANNOUNCED_SLOW_RATIO + tolerance
                      && !areBothCold(peer))
              ? State.SLOW
              : State.HEALTHY;
    }
  }

  /** Of nodes that start together, the one with the most load is slow, wherever that load moves. */
  private boolean areBothCold(PeerRecord peer) {
    return peer.isCold && health.isCold(loop.getNodeId());
  }

  private boolean isUnresponsive(PeerRecord peer) {
    long minTimeoutNs =
        load.isOverloaded(loop.getNowNs()) ? OVERLOADED_DOWN_TIMEOUT_NS : MIN_DOWN_TIMEOUT_NS;
    return peer.getUnansweredNs() >= Math.max(minTimeoutNs, 4 * referenceNs);
  }

  private void checkSilence(PeerRecord peer) {
    if (peer.sharesShard
        && health.getSilenceNs(peer.nodeId, loop.getNowNs()) > idleIntervalNs * 3 / 2) {
      // The replicas must be ticking when their timeouts expire.
      loop.markActive();
    }
    if (peer.getUnansweredNs() >= DISCONNECT_TIMEOUT_NS
        && isUnresponsive(peer)
        && topology.isConnected(peer.nodeId)) {
      peer.isMarkedDisconnected = true;
      LOG.info("Node {} has become silent", peer.nodeId);
      loop.getNode().broadcast(target -> target.getTopology().markDisconnected(peer.nodeId));
    }
  }

  private boolean isProbeDue(PeerRecord peer) {
    if (peer.sharesShard && peer.hasTraffic && peer.state != State.DOWN) {
      return true;
    }
    long elapsedNs = loop.getNowNs() - peer.probeTimeNs + TICK_NS / 2;
    long intervalNs = Math.min(SPARSE_PROBE_INTERVAL_NS, idleIntervalNs);
    if (peer.sharesShard
        || peer.state != State.HEALTHY
        || peer.getUnansweredNs() > 0
        || health.isCold(loop.getNodeId())) {
      return elapsedNs > intervalNs;
    }
    return peer.hasTraffic
        && elapsedNs > Math.max(intervalNs, TICK_NS * peers.size() / MAX_SPARSE_PROBES_PER_TICK);
  }

  /** Probes the peer's loops in turn, because one of them may be slow by itself. */
  private void sendProbe(PeerRecord peer) {
    peer.onProbeSent(loop.getNowNs());
    WireWriter probe =
        loop.getMessenger()
            .sendToLoop(
                peer.nodeId,
                Math.floorMod(peer.probeCount, loop.getNode().getLoops().size()),
                MessageType.PROBE)
            .writeVarint(loop.getNowNs())
            .writeVarint(Math.round(100 * peer.computeRatio(referenceNs)))
            .writeBoolean(health.getState(loop.getNodeId()) == State.SLOW)
            .writeBoolean(health.isSaturated(loop.getNodeId()))
            .writeBoolean(health.isCold(loop.getNodeId()));
    load.createReport(loop.getNowNs()).write(probe);
    relays.probeOtherPath(peer, isUnresponsive(peer));
  }

  private void onReport(PeerRecord peer, Report report) {
    peer.reportedRatio = report.ratio();
    peer.announcesSlow = report.isSlow();
    peer.isSaturated = report.isSaturated();
    peer.load = report.load();
    peer.setCold(report.isCold(), loop.getNowNs());
    peer.reportTimeNs = loop.getNowNs();
    if (report.isSlow()) {
      peer.slowReportTimeNs = peer.reportTimeNs;
    }
  }

  private void onReply(PeerRecord peer, long sentNs) {
    peer.onReply(sentNs, loop.getNowNs(), referenceNs);
    // A dead peer's last replies can arrive after its disconnect notice.
    if (!topology.isConnected(peer.nodeId)
        && sentNs > peer.disconnectTimeNs
        && (peer.isMarkedDisconnected || relays.hasRelay(peer))) {
      loop.getNode().broadcast(target -> target.getTopology().markConnected(peer.nodeId));
    }
  }

  private static double computeLowerMedian(
      List<PeerRecord> records, ToDoubleFunction<PeerRecord> getValue) {
    return records.stream().mapToDouble(getValue).sorted().toArray()[(records.size() - 1) / 2];
  }
}
