package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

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

  /** A decoded claim, shared by all requests of the loop that receive it. */
  static final class Claim {
    private final Slice encoded;
    private final int shard;
    private final long term;
    private final int requiredCount;
    private final Peer[] voters;

    private Claim(Slice encoded, IntFunction<Peer> getPeer) {
      this.encoded = encoded.copy();
      WireReader input = new WireReader(this.encoded.array());
      this.shard = input.readVarint32();
      this.term = input.readVarint();
      this.requiredCount = input.readVarint32();
      List<Peer> otherVoters = new ArrayList<>();
      while (input.hasRemaining()) {
        otherVoters.add(getPeer.apply(input.readVarint32()));
      }
      this.voters = otherVoters.toArray(NO_PEERS);
    }
  }

  /** A finished request, with the claims that are not confirmed yet. */
  private record Confirmation(
      QueryExecution execution,
      long round,
      long startNs,
      List<Claim> claims,
      ResponsePool.Buffer buffer,
      int responseOffset,
      int responseLength) {}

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

  /** By shard: the latest claim that was received. */
  private final @Nullable Claim[] claimsByShard;

  /** By shard: the nodes of its placement, or none until they are needed. */
  private final Peer[][] votersByShard;

  /** The highest round that is required of a peer, and the number of those peers. */
  private long maxRequiredRound;

  private int maxRequiredPeerCount;
  private long nextRound = 1;
  private boolean isCheckScheduled;

  TermCollector(EngineLoop loop) {
    this.loop = loop;
    this.claimsByShard = new Claim[loop.getTopology().getShardCount()];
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
    if (round <= maxRequiredRound && maxRequiredPeerCount == peers.size()) {
      return;
    }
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
   * Sends the response of {@code execution} once its {@code claims} are confirmed, or restarts it
   * with ReadIndex if one cannot be.
   */
  void confirmClaims(
      QueryExecution execution, long round, List<Claim> claims, WireWriter response) {
    if (removeConfirmedClaims(claims, round) == ClaimStatus.CONFIRMED) {
      execution.sendResponse(response.array(), 0, response.size());
      return;
    }
    ResponsePool.Buffer buffer = responses.acquireBuffer();
    Confirmation confirmation =
        new Confirmation(
            execution,
            round,
            loop.getNowNs(),
            claims,
            buffer,
            buffer.bytes.size(),
            response.size());
    buffer.bytes.writeRaw(response.array(), 0, response.size());
    if (!tryComplete(confirmation)) {
      confirmations.add(confirmation);
      scheduleCheck();
    }
  }

  /**
   * Returns null if reports of {@code round} or later confirm the {@code encoded} claim on {@code
   * shard}. Otherwise returns that claim, and probes the voters without such a report.
   */
  @Nullable Claim findOpenClaim(int shard, Slice encoded, long round) {
    Claim claim = claimsByShard[shard];
    if (claim == null || !claim.encoded.equals(encoded)) {
      claim = new Claim(encoded, this::getPeer);
      claimsByShard[shard] = claim;
    }
    return checkClaim(claim, round) == ClaimStatus.CONFIRMED ? null : claim;
  }

  private ClaimStatus checkClaim(Claim claim, long round) {
    int missingCount = claim.requiredCount;
    ClaimStatus status = ClaimStatus.PENDING;
    for (int index = 0; missingCount > 0 && index < claim.voters.length; index++) {
      Peer voter = claim.voters[index];
      long reportedTerm = voter.terms[claim.shard];
      if (reportedTerm > claim.term) {
        status = ClaimStatus.DEPOSED;
      } else if (voter.reportedRound < round) {
        requestProbe(voter, round);
      } else if (reportedTerm == claim.term) {
        missingCount--;
      } else if (reportedTerm != 0) {
        // The report precedes the election of the claiming leader.
        requestProbe(voter, nextRound);
      }
    }
    return missingCount == 0 ? ClaimStatus.CONFIRMED : status;
  }

  /** Returns the status of the last claim that remains, or CONFIRMED if none does. */
  private ClaimStatus removeConfirmedClaims(List<Claim> claims, long round) {
    while (!claims.isEmpty()) {
      ClaimStatus status = checkClaim(claims.getLast(), round);
      if (status != ClaimStatus.CONFIRMED) {
        return status;
      }
      claims.removeLast();
    }
    return ClaimStatus.CONFIRMED;
  }

  /** Responds or restarts the request, unless a claim is still pending. */
  private boolean tryComplete(Confirmation confirmation) {
    ClaimStatus status = removeConfirmedClaims(confirmation.claims, confirmation.round);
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
    if (round > peer.requiredRound) {
      peer.requiredRound = round;
      if (round >= maxRequiredRound) {
        maxRequiredPeerCount = round == maxRequiredRound ? maxRequiredPeerCount + 1 : 1;
        maxRequiredRound = round;
      }
    }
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
