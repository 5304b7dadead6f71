package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Confirms leadership on the coordinator. A leader answers a read at once, with a claim: its term
 * and its voters. The claim holds if a majority of those voters, the leader included, was current
 * and in that term at some time after the request began, because then no newer leader existed when
 * it began.
 *
 * <p>The terms are probed while the request runs. One probe per node serves all shards and all
 * requests of this loop that began before it was sent. Rounds order requests and probes, so safety
 * depends on no clock. Owned by one loop.
 */
final class TermCollector {
  /** A probe is repeated after one interval, and a confirmation fails after two. */
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The probes to one node. At most one is in flight, so batches grow with the load. */
  private static final class Peer {
    final int nodeId;
    final long[] terms;
    long requiredRound;
    long sentRound;
    long sentTimeNs;
    long reportedRound;
    boolean isAwaitingReport;
    boolean isQueued;

    Peer(int nodeId, int shardCount) {
      this.nodeId = nodeId;
      this.terms = new long[shardCount];
    }
  }

  /** A finished request, with the claims that are not confirmed yet. */
  private static final class Confirmation {
    final QueryExecution execution;
    final long round;
    final long startNs;
    final WireWriter claims;
    final ResponsePool.Buffer buffer;
    final int responseOffset;
    final int responseLength;

    /** The claims before this offset are confirmed. */
    int claimOffset;

    Confirmation(
        QueryExecution execution,
        long round,
        long startNs,
        WireWriter claims,
        ResponsePool.Buffer buffer,
        WireWriter response) {
      this.execution = execution;
      this.round = round;
      this.startNs = startNs;
      this.claims = claims;
      this.buffer = buffer;
      this.responseOffset = buffer.bytes.size();
      this.responseLength = response.size();
      buffer.bytes.writeRaw(response.array(), 0, responseLength);
    }
  }

  private enum ClaimStatus {
    CONFIRMED,
    PENDING,
    DEPOSED
  }

  private static final Peer[] NO_PEERS = {};

  private final EngineLoop loop;

  /** Distinguishes reports for an earlier start of this node. */
  private final long incarnation;

  private final Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();
  private final List<Peer> queuedPeers = new ArrayList<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private final ResponsePool responses = new ResponsePool();
  private final Runnable probeTask = this::sendProbes;
  private final Runnable reportTask = this::checkReportedRound;

  /** The latest round of the reports since confirmations were last checked, or 0. */
  private long uncheckedRound;

  private final WireReader claimReader = new WireReader();

  /** By shard: the nodes of its placement, or none until they are needed. */
  private final Peer[][] votersByShard;

  private long nextRound = 1;
  private boolean isCheckScheduled;

  TermCollector(EngineLoop loop) {
    this.loop = loop;
    this.votersByShard = new Peer[loop.getTopology().getShardCount()][];
    loop.getTopology()
        .addListener(
            new Topology.Listener() {
              @Override
              public void onMapChanged() {
                Arrays.fill(votersByShard, NO_PEERS);
              }
            });
    Arrays.fill(votersByShard, NO_PEERS);
    this.incarnation = loop.getRandom().nextLong();
    loop.getMessenger()
        .register(TermReporter.REPORT, (senderNode, _, _, report) -> onReport(senderNode, report));
  }

  /** Returns the first round whose probes are sent after this call. */
  long getNextRound() {
    return nextRound;
  }

  /**
   * Probes the presumed followers of {@code shard}, unless that happened in or after {@code round}.
   */
  void probeFollowers(int shard, long round) {
    if (votersByShard[shard].length == 0) {
      votersByShard[shard] =
          loop.getTopology().getPlacement(shard).getNodesList().stream()
              .map(this::getPeer)
              .toArray(Peer[]::new);
    }
    int leader = loop.getTopology().getLeader(shard);
    for (Peer voter : votersByShard[shard]) {
      if (voter.requiredRound < round && voter.nodeId != leader) {
        requestProbe(voter, round);
      }
    }
  }

  /**
   * Sends the response of {@code execution} once its delimited {@code claims} are confirmed, or
   * restarts it with ReadIndex if one cannot be.
   */
  void confirmClaims(QueryExecution execution, long round, WireWriter claims, WireWriter response) {
    Confirmation confirmation =
        new Confirmation(
            execution, round, loop.getNowNs(), claims, responses.acquireBuffer(), response);
    if (!tryComplete(confirmation)) {
      confirmations.add(confirmation);
      scheduleCheck();
    }
  }

  /**
   * Returns whether reports of {@code round} or later confirm a claim, and probes the voters
   * without one.
   */
  boolean isConfirmed(byte[] array, int offset, int length, long round) {
    return checkClaim(claimReader.wrap(array, offset, length), round) == ClaimStatus.CONFIRMED;
  }

  private ClaimStatus checkClaim(WireReader claim, long round) {
    int shard = claim.readVarint32();
    long term = claim.readVarint();
    int missingCount = claim.readVarint32();
    ClaimStatus status = ClaimStatus.PENDING;
    while (missingCount > 0 && claim.hasRemaining()) {
      Peer voter = getPeer(claim.readVarint32());
      if (voter.terms[shard] > term) {
        status = ClaimStatus.DEPOSED;
      } else if (voter.reportedRound < round) {
        requestProbe(voter, round);
      } else if (voter.terms[shard] == term) {
        missingCount--;
      } else if (voter.terms[shard] != 0) {
        // The report precedes the election of the claiming leader.
        requestProbe(voter, nextRound);
      }
    }
    return missingCount == 0 ? ClaimStatus.CONFIRMED : status;
  }

  /** Responds or restarts the request, unless a claim is still pending. */
  private boolean tryComplete(Confirmation confirmation) {
    ClaimStatus status = ClaimStatus.CONFIRMED;
    byte[] claims = confirmation.claims.array();
    while (status == ClaimStatus.CONFIRMED
        && confirmation.claimOffset < confirmation.claims.size()) {
      int length =
          claimReader
              .wrap(claims, confirmation.claimOffset, claims.length - confirmation.claimOffset)
              .readVarint32();
      int offset = claimReader.position();
      status = checkClaim(claimReader.wrap(claims, offset, length), confirmation.round);
      if (status == ClaimStatus.CONFIRMED) {
        confirmation.claimOffset = offset + length;
      }
    }
    if (status == ClaimStatus.CONFIRMED) {
      confirmation.execution.sendResponse(
          confirmation.buffer.bytes.array(),
          confirmation.responseOffset,
          confirmation.responseLength);
    } else if (status == ClaimStatus.DEPOSED
        || loop.getNowNs() - confirmation.startNs >= 2 * CHECK_INTERVAL_NS) {
      confirmation.execution.restart(status == ClaimStatus.DEPOSED);
    } else {
      return false;
    }
    responses.releaseBuffer(confirmation.buffer);
    return true;
  }

  /** Checks the confirmations for which reports of {@code round} count. */
  private void checkConfirmations(long round) {
    for (int count = confirmations.size(); count > 0; count--) {
      Confirmation confirmation = confirmations.remove();
      if (confirmation.round > round || !tryComplete(confirmation)) {
        confirmations.add(confirmation);
      }
    }
  }

  private void checkReportedRound() {
    long round = uncheckedRound;
    uncheckedRound = 0;
    checkConfirmations(round);
  }

  private Peer getPeer(int nodeId) {
    Peer peer = peers.get(nodeId);
    if (peer == null) {
      peer = new Peer(nodeId, loop.getTopology().getShardCount());
      peers.put(nodeId, peer);
    }
    return peer;
  }

  private void requestProbe(Peer peer, long round) {
    peer.requiredRound = Math.max(peer.requiredRound, round);
    if (peer.requiredRound > peer.reportedRound && !peer.isAwaitingReport && !peer.isQueued) {
      if (queuedPeers.isEmpty()) {
        loop.runAtCycleEnd(probeTask);
      }
      peer.isQueued = true;
      queuedPeers.add(peer);
    }
  }

  private void sendProbes() {
    for (Peer peer : queuedPeers) {
      peer.isQueued = false;
      peer.isAwaitingReport = true;
      peer.sentRound = nextRound;
      peer.sentTimeNs = loop.getNowNs();
      loop.getMessenger()
          .sendToLoop(peer.nodeId, loop.getIndex(), TermReporter.PROBE)
          .writeLong(incarnation)
          .writeVarint(nextRound);
    }
    queuedPeers.clear();
    nextRound++;
  }

  private void onReport(int senderNode, WireReader report) {
    Peer peer = getPeer(senderNode);
    long reportIncarnation = report.readLong();
    long round = report.readVarint();
    if (reportIncarnation != incarnation || round <= peer.reportedRound) {
      return;
    }
    peer.reportedRound = round;
    peer.isAwaitingReport &= round < peer.sentRound;
    Arrays.fill(peer.terms, 0);
    while (report.hasRemaining()) {
      peer.terms[report.readVarint32()] = report.readVarint();
    }
    requestProbe(peer, peer.requiredRound);
    if (uncheckedRound == 0) {
      loop.runAtCycleEnd(reportTask);
    }
    uncheckedRound = Math.max(uncheckedRound, round);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NS, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    isCheckScheduled = false;
    for (Peer peer : peers.values()) {
      peer.isAwaitingReport &= loop.getNowNs() - peer.sentTimeNs < CHECK_INTERVAL_NS;
      requestProbe(peer, peer.requiredRound);
    }
    checkConfirmations(Long.MAX_VALUE);
    if (!confirmations.isEmpty()) {
      scheduleCheck();
    }
  }
}
