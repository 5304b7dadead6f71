package io.raftgraph.engine.index.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardQuorumTest {
  private static final long TERM = 5;
  private static final long INDEX = 100;
  private static final long CONFIGURATION_INDEX = 10;
  private static final long ROUND = 7;
  private static final int CHANGED_HASH = 42;

  private ShardQuorum quorum;
  private PartCoverage state;

  ShardQuorumTest() {
    quorum = new ShardQuorum(new Configuration(CONFIGURATION_INDEX, List.of(1, 2, 3), List.of(4)));
    state = createState(INDEX);
  }

  @Test
  void leaderNeedsAMajorityWithoutALaterTerm() {
    addReport(1, ROUND, createLeaderReport(INDEX));
    addReport(2, ROUND, createFollowerReport(TERM + 1, INDEX + 1));
    assertThat(state.getPartlyCoveredRound()).isZero();

    addReport(3, ROUND, createFollowerReport(TERM, INDEX + 9));
    assertThat(state.getCoveredRound()).isEqualTo(ROUND);
  }

  @Test
  void coverageIsThatOfTheOldestNeededReport() {
    addReport(1, ROUND, createLeaderReport(INDEX));
    addReport(2, ROUND + 5, createFollowerReport(TERM, INDEX + 1));
    addReport(3, ROUND + 6, createFollowerReport(TERM, INDEX + 1));

    assertThat(state.getCoveredRound()).isEqualTo(ROUND);
  }

  @Test
  void learnersAndAbsentReplicasDoNotCount() {
    addReport(1, ROUND, createLeaderReport(INDEX));
    addReport(4, ROUND, createFollowerReport(TERM, INDEX));
    addReport(2, ROUND, new FeedReport());

    assertThat(state.getPartlyCoveredRound()).isZero();
  }

  @Test
  void indexThatIsAlwaysBehindCoversTheRoundsThatItHasReached() {
    for (int step = 0; step < 2; step++) {
      addReport(1, ROUND + step, createLeaderReport(INDEX + 10 + 10L * step));
      addReport(2, ROUND + step, createFollowerReport(TERM, INDEX + 30));
    }
    assertThat(state.getCoveredRound()).isZero();

    state = createState(INDEX + 15);
    quorum.updateCoverage(state);
    assertThat(state.getCoveredRound()).isEqualTo(ROUND);
    assertThat(state.getLagEntries()).isEqualTo(5);
  }

  @Test
  void followersCoverTheVerticesOutsideTheirTails() {
    addReport(2, ROUND, createTailReport(INDEX));
    addReport(3, ROUND, createFollowerReport(TERM, INDEX));

    assertThat(state.getCoveredRound()).isZero();
    assertThat(state.coversVertex(ROUND, CHANGED_HASH)).isFalse();
    assertThat(state.coversVertex(ROUND, CHANGED_HASH + 1)).isTrue();
    assertThat(state.coversVertex(ROUND + 1, CHANGED_HASH + 1)).isFalse();
  }

  @Test
  void tailThatStartsAfterTheIndexCoversNothing() {
    addReport(2, ROUND, createTailReport(INDEX + 1));
    addReport(3, ROUND, createFollowerReport(TERM, INDEX));

    assertThat(state.getPartlyCoveredRound()).isZero();
  }

  @Test
  void tailWithAConfigurationCoversNothing() {
    FeedReport report = createTailReport(INDEX);
    report.configurationIndex = INDEX + 1;
    addReport(2, ROUND, report);
    addReport(3, ROUND, createFollowerReport(TERM, INDEX));

    assertThat(state.getPartlyCoveredRound()).isZero();
  }

  @Test
  void reportsOfAnotherEpochCoverNothing() {
    state =
        new PartCoverage(
            new PartPosition(INDEX, HistoryEpochs.getFirstTerm(1), quorum.getConfiguration()), 1);
    addReport(1, ROUND, createLeaderReport(INDEX));
    addReport(2, ROUND, createFollowerReport(TERM, INDEX));

    assertThat(state.getPartlyCoveredRound()).isZero();
  }

  @Test
  void halfOfAJointConfigurationCountsOnlyWithoutTheExchangedVoters() {
    quorum =
        new ShardQuorum(
            new Configuration(CONFIGURATION_INDEX, List.of(1, 2, 3, 4), List.of(), List.of(3, 4)));
    state = createState(INDEX);
    addReport(1, ROUND, createLeaderReport(INDEX));
    addReport(3, ROUND, createFollowerReport(TERM, INDEX));
    assertThat(state.getCoveredRound()).isZero();

    addReport(1, ROUND + 1, createLeaderReport(INDEX));
    addReport(2, ROUND + 1, createFollowerReport(TERM, INDEX));
    assertThat(state.getCoveredRound()).isEqualTo(ROUND + 1);
  }

  private PartCoverage createState(long appliedIndex) {
    return new PartCoverage(new PartPosition(appliedIndex, TERM, quorum.getConfiguration()), 0);
  }

  private void addReport(int nodeId, long round, FeedReport report) {
    quorum.addReport(nodeId, round, report);
    quorum.updateCoverage(state);
  }

  private static FeedReport createLeaderReport(long appliedIndex) {
    FeedReport report = createFollowerReport(TERM, appliedIndex);
    report.position.set(TERM, appliedIndex, true);
    report.appliedIndex = appliedIndex;
    return report;
  }

  private static FeedReport createTailReport(long appliedIndex) {
    FeedReport report = createFollowerReport(TERM, appliedIndex + 3);
    report.appliedIndex = appliedIndex;
    report.tailHashes = new int[] {CHANGED_HASH};
    return report;
  }

  private static FeedReport createFollowerReport(long lastTerm, long lastIndex) {
    FeedReport report = new FeedReport();
    report.position.set(lastTerm, lastIndex, false);
    report.configurationIndex = CONFIGURATION_INDEX;
    return report;
  }
}
