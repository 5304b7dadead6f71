package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReceivedMirrorsTest {
  private static final int SOURCE_SHARD = 1;

  @AutoClose private final TestShard shard = new TestShard(0, 2);
  private final ReceivedMirrors received =
      new ReceivedMirrors(shard.leader, shard.evaluator, SOURCE_SHARD);

  @Test
  void overriddenSourceResumesEachRecentTermAndRepeatsNothingOfEarlierOnes() {
    int lastTerm = ReceivedMirrors.MAX_EARLIER_TERMS + 2;
    for (int term = 1; term <= lastTerm; term++) {
      received.addMirror(createHeader(0, term), 10L * term);
    }

    assertThat(received.findReceivedVersion(createHeader(1, 1))).isEqualTo(Long.MAX_VALUE);
    assertThat(received.findReceivedVersion(createHeader(1, 2))).isEqualTo(20);
    assertThat(received.findReceivedVersion(createHeader(1, lastTerm + 1))).isZero();
  }

  @Test
  void termsOfALowerEpochDoNotCountAsReceived() {
    for (int term = 100; term <= 102 + ReceivedMirrors.MAX_EARLIER_TERMS; term++) {
      received.addMirror(createHeader(2, term), 10L * term);
    }

    assertThat(received.findReceivedVersion(createHeader(1, 50))).isZero();
    received.addMirror(createHeader(1, 50), 500);
    assertThat(received.findReceivedVersion(createHeader(1, 51))).isZero();
  }

  @Test
  void mirrorOfAnEarlierTermNeverFollowsALaterOneOfItsHistory() {
    received.addMirror(createHeader(0, 2), 20);

    assertThat(received.findReceivedVersion(createHeader(0, 1))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void stateOfAReleaseWithoutTermsContinuesAsTermZero() {
    MirrorLink link = shard.leader.getLink(SOURCE_SHARD);
    link.setReceivedVersion(7);

    ReceivedMirrors upgraded = new ReceivedMirrors(shard.leader, shard.evaluator, SOURCE_SHARD);

    assertThat(upgraded.findReceivedVersion(createHeader(0, 0))).isEqualTo(7);
  }

  private static MirrorBatchHeader createHeader(int epoch, int term) {
    return new MirrorBatchHeader(SOURCE_SHARD, epoch, term, 1, 0, true);
  }
}
