package io.raftgraph.engine.index.coverage;

import com.google.common.primitives.Ints;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest reports of one shard's voters, and the coverage that follows from them. A saved write
 * is on a quorum of the voters, so a state that covers the reports of any quorum has that write.
 * Not thread-safe.
 */
public final class ShardQuorum {
  private static final class Voter {
    final int nodeId;
    final LogReport position = new LogReport();
    long round;
    long configurationIndex;
    long appliedIndex;
    int @Nullable [] tailHashes;

    /** Scratch space: whether the quorum that is being searched may include this voter. */
    boolean isCandidate;

    Voter(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final Configuration configuration;

  /** By descending round. */
  private final Voter[] voters;

  private final LogReport appliedPosition = new LogReport();

  /**
   * A leader's position that covers {@link #pendingRound} and is not yet applied. It outlasts later
   * reports, so that an index that is always somewhat behind still advances.
   */
  private final LogReport pendingPosition = new LogReport();

  private long pendingRound;
  private long highestTerm;
  private int leaderNode = Topology.NO_NODE;

  /** {@code configuration} is the last one that the index has applied. */
  public ShardQuorum(Configuration configuration) {
    this.configuration = configuration;
    voters = configuration.voters().stream().map(Voter::new).toArray(Voter[]::new);
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  /** Returns the voter that has last reported as the leader, or {@link Topology#NO_NODE}. */
  public int getLeaderNode() {
    return leaderNode;
  }

  /** Ignores a report of a node that does not vote, or of an earlier round than its last. */
  public void addReport(int nodeId, long round, FeedReport report) {
    int index = 0;
    while (index < voters.length && voters[index].nodeId != nodeId) {
      index++;
    }
    if (index == voters.length || round <= voters[index].round) {
      return;
    }
    Voter voter = voters[index];
    for (; index > 0 && voters[index - 1].round < round; index--) {
      voters[index] = voters[index - 1];
    }
    voters[index] = voter;
    voter.round = round;
    voter.position.copyFrom(report.position);
    voter.configurationIndex = report.configurationIndex;
    voter.appliedIndex = report.appliedIndex;
    voter.tailHashes = report.tailHashes;
    updateLeader(voter);
  }

  /** Raises the coverage of {@code state}, which has {@link #getConfiguration}. */
  public void updateCoverage(PartCoverage state) {
    appliedPosition.set(state.getPosition().term(), state.getPosition().index(), false);
    if (pendingRound > 0 && appliedPosition.covers(pendingPosition)) {
      state.raiseCoveredRound(pendingRound);
      pendingRound = 0;
    }
    state.raiseCoveredRound(findRoundCoveredBy(appliedPosition));
    for (Voter voter : voters) {
      if (isUsable(voter)) {
        state.raiseReportedIndex(voter.appliedIndex);
        if (voter.position.isLeader()) {
          coverByLeader(state, voter);
        }
      }
    }
    if (voters.length > 0 && state.getPartlyCoveredRound() < voters[0].round) {
      coverKeys(state);
    }
  }

  /** A leader's applied position covers a quorum that has no entry of a later term. */
  private void coverByLeader(PartCoverage state, Voter leader) {
    long round = Math.min(leader.round, findRoundCoveredBy(leader.position));
    if (appliedPosition.covers(leader.position)) {
      state.raiseCoveredRound(round);
    } else if (pendingRound == 0) {
      pendingRound = round;
      pendingPosition.copyFrom(leader.position);
    }
  }

  /** Without the leader, a quorum's saved writes are either applied or in their tails. */
  private void coverKeys(PartCoverage state) {
    for (Voter voter : voters) {
      voter.isCandidate =
          isUsable(voter)
              && (appliedPosition.covers(voter.position)
                  || (voter.tailHashes != null
                      && voter.appliedIndex <= appliedPosition.getIndex()));
    }
    long round = findQuorumRound();
    if (round > state.getPartlyCoveredRound()) {
      state.setKeyCoverage(round, mergeTails(round));
    }
  }

  /** Returns the sorted hashes of the candidates that have reported in or after {@code round}. */
  private int[] mergeTails(long round) {
    int[] hashes = {};
    for (Voter voter : voters) {
      if (voter.isCandidate && voter.round >= round && voter.tailHashes != null) {
        hashes = Ints.concat(hashes, voter.tailHashes);
      }
    }
    Arrays.sort(hashes);
    return hashes;
  }

  private long findRoundCoveredBy(LogReport position) {
    for (Voter voter : voters) {
      voter.isCandidate = isUsable(voter) && position.covers(voter.position);
    }
    return findQuorumRound();
  }

  /** Returns the last round that a quorum of the candidates has reported in or after, or 0. */
  private long findQuorumRound() {
    int candidateCount = 0;
    for (Voter voter : voters) {
      if (voter.isCandidate
          && (++candidateCount >= configuration.quorumSize() || hasJointQuorum(voter.round))) {
        return voter.round;
      }
    }
    return 0;
  }

  private boolean hasJointQuorum(long round) {
    return !configuration.exchangedVoters().isEmpty()
        && configuration.hasQuorum(
            nodeId ->
                Arrays.stream(voters)
                    .anyMatch(
                        voter ->
                            voter.nodeId == nodeId && voter.isCandidate && voter.round >= round));
  }

  /** The voters of a later configuration or epoch may have saved writes that no report covers. */
  private boolean isUsable(Voter voter) {
    return voter.position.isPresent()
        && voter.configurationIndex <= configuration.index()
        && HistoryEpochs.getEpoch(voter.position.getTerm())
            == HistoryEpochs.getEpoch(appliedPosition.getTerm());
  }

  private void updateLeader(Voter voter) {
    long term = voter.position.getTerm();
    if (voter.position.isLeader() && term >= highestTerm) {
      leaderNode = voter.nodeId;
    } else if (voter.nodeId == leaderNode || term > highestTerm) {
      leaderNode = Topology.NO_NODE;
    }
    highestTerm = Math.max(highestTerm, term);
  }
}
