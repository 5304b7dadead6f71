package io.raftgraph.engine.query.barrier;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Asks other nodes for the {@link LogReport}s of their replicas, and answers their probes. One
 * probe serves all shards and reads that wait for that node. Rounds order reads and probes: a
 * report counts for a read only if its round is at least the {@link #getNextRound} of some moment
 * after the read began. So safety depends on no clock. Owned by one loop.
 */
final class BarrierProbes {
  /** While a probe is unanswered, the next waits for this long. */
  private static final long PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The probes for one shard on another node. */
  static final class RemoteReplica {
    final int nodeId;
    final LogReport report = new LogReport();

    /** The round that {@link #report} answers. */
    long reportedRound;

    private final Peer peer;
    private final int shard;

    /** The round of the last probe, or {@link #QUEUED}. */
    private long requestedRound;

    private long sendTimeNs;

    private RemoteReplica(Peer peer, int shard) {
      this.nodeId = peer.nodeId;
      this.peer = peer;
      this.shard = shard;
    }
  }

  private static final class Peer {
    final int nodeId;
    final Int2ObjectHashMap<RemoteReplica> replicasByShard = new Int2ObjectHashMap<>();
    final List<RemoteReplica> queuedReplicas = new ArrayList<>();
    long sentRound;
    long nextSendNs;

    Peer(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private static final long QUEUED = Long.MAX_VALUE;

  private final EngineLoop loop;
  private final ObjIntConsumer<LogReport> reportSampler;

  private final Runnable onReport;

  /** Distinguishes reports for an earlier start of this node. */
  private final long incarnation;

  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final ArrayDeque<Peer> queuedPeers = new ArrayDeque<>();
  private final LogReport scratchReport = new LogReport();
  private final Runnable sendTask = this::sendProbes;
  private long nextRound = 1;
  private boolean isSendScheduled;

  BarrierProbes(EngineLoop loop, ObjIntConsumer<LogReport> reportSampler, Runnable onReport) {
    this.loop = loop;
    this.reportSampler = reportSampler;

    this.onReport = onReport;
    this.incarnation = loop.getRandom().nextLong();
    Messenger messenger = loop.getMessenger();
    messenger.register(
        MessageType.BARRIER_PROBE,
        (senderNode, senderLoop, _, probe) ->
            writeReports(
                probe, messenger.sendToLoop(senderNode, senderLoop, MessageType.BARRIER_REPORT)));
    messenger.register(
        MessageType.BARRIER_REPORT,
        (senderNode, _, _, reports) -> readReports(senderNode, reports));
  }

  /** Returns the first round whose probes are sent after this call. */
  long getNextRound() {
    return nextRound;
  }

  RemoteReplica getReplica(int nodeId, int shard) {
    Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
    return peer.replicasByShard.computeIfAbsent(shard, _ -> new RemoteReplica(peer, shard));
  }

  /** Probes {@code replica}, unless that happened in or after {@code round}. */
  void requestReport(RemoteReplica replica, long round) {
    if (replica.requestedRound < round) {
      replica.requestedRound = QUEUED;
      if (replica.peer.queuedReplicas.isEmpty()) {
        queuedPeers.add(replica.peer);
      }
      replica.peer.queuedReplicas.add(replica);
    }
    scheduleSend();
  }

  /** Probes {@code replica} again if its last probe was answered or seems lost. */
  void refreshReport(RemoteReplica replica) {
    if (replica.reportedRound >= replica.requestedRound
        || loop.getNowNs() - replica.sendTimeNs >= RETRANSMISSION_TIMEOUT_NS) {
      requestReport(replica, nextRound);
    }
  }

  private void scheduleSend() {
    if (!isSendScheduled && !queuedPeers.isEmpty()) {
      isSendScheduled = true;
      loop.runAtCycleEnd(sendTask);
    }
  }

  private void sendProbes() {
    isSendScheduled = false;
    long round = nextRound;
    for (int count = queuedPeers.size(); count > 0; count--) {
      Peer peer = queuedPeers.remove();
      if (loop.getNowNs() < peer.nextSendNs) {
        queuedPeers.add(peer);
      } else {
        sendProbe(peer, round);
        nextRound = round + 1;
      }
    }
  }

  private void sendProbe(Peer peer, long round) {
    peer.sentRound = round;
    peer.nextSendNs = loop.getNowNs() + PROBE_GAP_NS;
    WireWriter probe =
        loop.getMessenger().sendToLoop(peer.nodeId, Messenger.ANY_LOOP, MessageType.BARRIER_PROBE);
    probe.writeLong(incarnation).writeVarint(round);
    for (int index = 0; index < peer.queuedReplicas.size(); index++) {
      RemoteReplica replica = peer.queuedReplicas.get(index);
      replica.requestedRound = round;
      replica.sendTimeNs = loop.getNowNs();
      probe.writeVarint(replica.shard);
    }
    peer.queuedReplicas.clear();
  }

  private void writeReports(WireReader probe, WireWriter reports) {
    reports.writeLong(probe.readLong()).writeVarint(probe.readVarint());
    while (probe.hasRemaining()) {
      int shard = probe.readVarint32();
      reportSampler.accept(scratchReport, shard);
      scratchReport.writeTo(reports.writeVarint(shard));
    }
  }

  private void readReports(int senderNode, WireReader reports) {
    Peer peer = peers.get(senderNode);
    if (reports.readLong() != incarnation || peer == null) {
      return;
    }
    long round = reports.readVarint();
    if (round == peer.sentRound) {
      peer.nextSendNs = 0;
    }
    while (reports.hasRemaining()) {
      RemoteReplica replica = peer.replicasByShard.get(reports.readVarint32());
      scratchReport.readFrom(reports);
      if (replica != null && round > replica.reportedRound) {
        replica.reportedRound = round;
        replica.report.copyFrom(scratchReport);
      }
    }
    scheduleSend();
    onReport.run();
  }
}
