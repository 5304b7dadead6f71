package io.raftgraph.engine.query.barrier;

import io.raftgraph.engine.query.barrier.BarrierProbes.RemoteReplica;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.engine.shard.PublishedEntry;
import io.raftgraph.engine.shard.PublishedLog;
import io.raftgraph.engine.shard.ReplicaView;
import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one {@link ReplicaView} has every write that was saved before a read began.
 *
 * <p>A saved write is on a majority of the voters. So a position that covers the reports of any
 * majority, the read's target, covers that write. The view may answer once its log has reached the
 * target, and no unapplied entry through the target changes the vertex. Owned by one loop.
 */
final class ShardBarrier {
  /** Bounds the search for a change. A replica that is further behind answers nothing. */
  private static final int MAX_UNAPPLIED_ENTRY_COUNT = 256;

  private final BarrierProbes probes;
  private final ChangedVertices decoder;

  private final ReplicaView view;
  private final PublishedLog log;
  private final long configurationIndex;
  private final int quorumSize;
  private final boolean isVoter;
  private final RemoteReplica[] otherVoters;

  /** An earlier probe may have reached a voter of this configuration while it was a learner. */
  private final long firstRound;

  private final LogReport ownReport = new LogReport();

  /** Scratch space of {@link #findTarget}. */
  private final LogReport[] reports;

  private final Runnable logListener;
  private boolean isListening;

  /** When a read last arrived for the shard. */
  long readTimeNs;

  /** {@code onLogChanged} runs on {@code loop}; see {@link #listenToLog}. */
  ShardBarrier(
      EngineLoop loop,
      BarrierProbes probes,
      ChangedVertices decoder,
      int shard,
      ReplicaView view,
      Runnable onLogChanged) {
    Configuration configuration = view.getConfiguration();

    this.probes = probes;
    this.decoder = decoder;

    this.view = view;
    this.log = view.getLog();
    this.configurationIndex = configuration.index();
    this.quorumSize = configuration.quorumSize();
    this.isVoter = configuration.isVoter(loop.getNodeId());
    this.otherVoters =
        configuration.voters().stream()
            .filter(nodeId -> nodeId != loop.getNodeId())
            .map(nodeId -> probes.getReplica(nodeId, shard))
            .toArray(RemoteReplica[]::new);
    this.firstRound = probes.getNextRound();
    this.reports = new LogReport[configuration.voters().size()];
    Runnable notification =
        () -> {
          isListening = false;
          onLogChanged.run();
        };
    this.logListener = () -> loop.execute(notification);
  }

  ReplicaView getView() {
    return view;
  }

  /** Returns the term in which the view leads with its configuration as the latest, or -1. */
  long findLeaderTerm() {
    log.sampleReport(ownReport);
    return isVoter
            && ownReport.isLeader()
            && log.getLastEntry().getConfigurationIndex() == configurationIndex
        ? ownReport.getTerm()
        : -1;
  }

  /** Asks all other voters, so that the fastest majority decides a read of {@code round}. */
  void requestReports(long round) {
    for (RemoteReplica voter : otherVoters) {
      probes.requestReport(voter, Math.max(round, firstRound));
    }
  }

  /** Replaces lost, empty and unreachable reports, because a read of {@code round} is blocked. */
  void refreshReports(long round) {
    requestReports(round);
    for (RemoteReplica voter : otherVoters) {
      probes.refreshReport(voter);
    }
  }

  /**
   * Returns the lowest report that covers those of a majority, for a read of {@code round}, or null
   * if no majority has reported. The result is valid until the loop's next event.
   */
  @Nullable LogReport findTarget(long round) {
    int reportCount = collectReports(Math.max(round, firstRound));
    LogReport target = null;
    for (int index = 0; index < reportCount; index++) {
      LogReport candidate = reports[index];
      if (countCoveredReports(candidate, reportCount) >= quorumSize
          && (target == null || target.isAfter(candidate.getTerm(), candidate.getIndex()))) {
        target = candidate;
      }
    }
    return target;
  }

  /**
   * Returns whether the view has every change of the next item of {@code read} through {@code
   * target}.
   */
  boolean hasReached(LogReport target, PendingRead read) {
    PublishedEntry last = log.getLastEntry();
    // The voters of a later configuration may have saved writes that no report covers.
    if (target.isAfter(last.getTerm(), last.getIndex())
        || last.getConfigurationIndex() != configurationIndex) {
      return false;
    }
    long appliedIndex = log.getAppliedIndex();
    return appliedIndex >= target.getIndex()
        || (read.wholeShard == PendingRead.NO_SHARD
            && last.getIndex() - appliedIndex <= MAX_UNAPPLIED_ENTRY_COUNT
            && !last.hasUnappliedChange(read.vertexHashes[read.decidedCount], target, decoder));
  }

  boolean isFarBehind(LogReport target) {
    return target.getIndex() - log.getAppliedIndex() > MAX_UNAPPLIED_ENTRY_COUNT;
  }

  /**
   * Requests one call of {@code onLogChanged}. Returns false if it was requested before; otherwise
   * the caller must check again, because the log may just have changed.
   */
  boolean listenToLog() {
    if (isListening) {
      return false;
    }
    isListening = true;
    log.addListener(logListener);
    return true;
  }

  /**
   * Fills {@link #reports}, and returns their number. Returns 0 if they are too few, or if a
   * rebuild has put one of them in another history.
   */
  private int collectReports(long minRound) {
    int reportCount = 0;
    for (RemoteReplica voter : otherVoters) {
      if (voter.reportedRound >= minRound && voter.report.isPresent()) {
        reports[reportCount++] = voter.report;
      }
    }
    if (isVoter) {
      reports[reportCount++] = ownReport;
    }
    if (reportCount < quorumSize) {
      return 0;
    }
    log.sampleReport(ownReport);
    int epoch = HistoryEpochs.getEpoch(ownReport.getTerm());
    for (int index = 0; index < reportCount; index++) {
      if (HistoryEpochs.getEpoch(reports[index].getTerm()) != epoch) {
        return 0;
      }
    }
    return reportCount;
  }

  private int countCoveredReports(LogReport candidate, int reportCount) {
    int coveredCount = 0;
    for (int index = 0; index < reportCount; index++) {
      coveredCount += candidate.covers(reports[index]) ? 1 : 0;
    }
    return coveredCount;
  }
}
