package io.raftgraph.engine.query.barrier;

import io.raftgraph.engine.query.barrier.BarrierProbes.RemoteReplica;
import io.raftgraph.engine.query.message.NodeReadReply;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's half of the barrier for answers of leaders. A leader's target is its own
 * applied state unless a report has a later term, so it answers at once with a claim. The
 * coordinator collects the reports in parallel with the hops, and holds the response until a
 * majority of each claim's voters has reported. Owned by one loop. See journal/leader-claims.md.
 */
public final class LeaderClaims {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A node's statement that it leads a shard in one term, with one configuration applied. */
  public final class Claim {
    private final int shard;
    private final int leaderId;
    private final long term;
    private final long configurationIndex;
    private final int quorumSize;
    private final List<RemoteReplica> remoteVoters = new ArrayList<>();

    /** An earlier probe may have reached a voter of this configuration while it was a learner. */
    private final long firstRound = probes.getNextRound();

    private boolean hasLocalFollower;

    private Claim(int shard, int leaderId, long term, long configurationIndex, WireReader voters) {
      this.shard = shard;
      this.leaderId = leaderId;
      this.term = term;
      this.configurationIndex = configurationIndex;
      int voterCount = 0;
      for (; voters.hasRemaining(); voterCount++) {
        int nodeId = voters.readVarint32();
        if (nodeId != leaderId && nodeId != loop.getNodeId()) {
          remoteVoters.add(probes.getReplica(nodeId, shard));
        }
        hasLocalFollower |= nodeId != leaderId && nodeId == loop.getNodeId();
      }
      this.quorumSize = voterCount / 2 + 1;
    }

    /**
     * Returns whether a majority had no entry of a later term after the start of a request of
     * {@code round}.
     */
    private boolean isConfirmed(long round) {
      int supporterCount = 1;
      for (int index = 0; index < remoteVoters.size(); index++) {
        RemoteReplica voter = remoteVoters.get(index);
        supporterCount +=
            voter.reportedRound >= Math.max(round, firstRound) && isSupportedBy(voter.report)
                ? 1
                : 0;
      }
      if (hasLocalFollower && supporterCount < quorumSize) {
        reportSampler.accept(localReport, shard);
        supporterCount += isSupportedBy(localReport) ? 1 : 0;
      }
      return supporterCount >= quorumSize;
    }

    private boolean isSupportedBy(LogReport report) {
      return report.isPresent()
          && report.getTerm() <= term
          && HistoryEpochs.getEpoch(report.getTerm()) == HistoryEpochs.getEpoch(term);
    }

    private boolean isOutdated() {
      for (int index = 0; index < remoteVoters.size(); index++) {
        if (remoteVoters.get(index).report.getTerm() > term) {
          return true;
        }
      }
      return loop.getTopology().getLeaderTerm(shard) > term;
    }

    private void requestReports(long round) {
      for (int index = 0; index < remoteVoters.size(); index++) {
        probes.requestReport(remoteVoters.get(index), Math.max(round, firstRound));
      }
    }
  }

  private record Waiter(
      List<Claim> claims,
      long round,
      long startNs,
      long deadlineNs,
      Runnable onConfirmed,
      Runnable onFailed) {}

  private final EngineLoop loop;
  private final ObjIntConsumer<LogReport> reportSampler;
  private final BarrierProbes probes;

  /** By shard: the claim of the last answer. */
  private final @Nullable Claim[] lastClaims;

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final LogReport localReport = new LogReport();
  private boolean isTimerScheduled;

  LeaderClaims(EngineLoop loop, ObjIntConsumer<LogReport> reportSampler, BarrierProbes probes) {
    this.loop = loop;
    this.reportSampler = reportSampler;
    this.probes = probes;
    this.lastClaims = new Claim[loop.getTopology().getShardCount()];
  }

  /** Starts to confirm the claim that the leader of {@code shard} will probably repeat. */
  public void prepareClaim(int shard, long round) {
    Claim claim = lastClaims[shard];
    if (claim != null && !(claim.hasLocalFollower && claim.quorumSize == 2)) {
      claim.requestReports(round);
    }
  }

  /**
   * Returns the claim of {@code header}, or null if it is already confirmed for a request of {@code
   * round}.
   */
  public @Nullable Claim readClaim(int shard, int leaderId, long round, NodeReadReply header) {
    long term = header.getClaimedTerm();
    long configurationIndex = header.getConfigurationIndex();
    Claim claim = lastClaims[shard];
    if (claim == null
        || claim.leaderId != leaderId
        || claim.term != term
        || claim.configurationIndex != configurationIndex) {
      claim = new Claim(shard, leaderId, term, configurationIndex, header.getVoterIds());
      lastClaims[shard] = claim;
    }
    if (claim.isConfirmed(round)) {
      return null;
    }
    claim.requestReports(round);
    return claim;
  }

  /**
   * Runs {@code onFailed} instead of {@code onConfirmed} after a newer term or {@code timeoutNs}.
   */
  public void awaitConfirmation(
      List<Claim> claims, long round, long timeoutNs, Runnable onConfirmed, Runnable onFailed) {
    Waiter waiter =
        new Waiter(
            claims, round, loop.getNowNs(), loop.getNowNs() + timeoutNs, onConfirmed, onFailed);
    if (!tryEndWait(waiter)) {
      waiters.add(waiter);
      scheduleTimer();
    }
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  void checkWaiters() {
    for (int count = waiters.size(); count > 0; count--) {
      Waiter waiter = waiters.remove();
      if (!tryEndWait(waiter)) {
        waiters.add(waiter);
      }
    }
  }

  private boolean tryEndWait(Waiter waiter) {
    List<Claim> claims = waiter.claims;
    while (!claims.isEmpty() && claims.getLast().isConfirmed(waiter.round)) {
      claims.removeLast();
    }
    if (claims.isEmpty()) {
      waiter.onConfirmed.run();
      return true;
    }
    if (claims.getLast().isOutdated() || loop.getNowNs() >= waiter.deadlineNs) {
      waiter.onFailed.run();
      return true;
    }
    return false;
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && hasWaiters()) {
      isTimerScheduled = true;
      loop.scheduleAligned(CHECK_INTERVAL_NS, this::onTimer);
    }
  }

  private void onTimer() {
    isTimerScheduled = false;
    checkWaiters();
    for (Waiter waiter : waiters) {
      if (loop.getNowNs() - waiter.startNs >= CHECK_INTERVAL_NS) {
        waiter.claims.getLast().remoteVoters.forEach(probes::refreshReport);
      }
    }
    scheduleTimer();
  }
}
