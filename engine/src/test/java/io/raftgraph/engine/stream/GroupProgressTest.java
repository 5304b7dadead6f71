package io.raftgraph.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupProgressTest {
  private static final int TIMEOUT_SECONDS = 60;

  private final GroupProgress progress = new GroupProgress(Duration.ofSeconds(TIMEOUT_SECONDS));
  private final DescribeGroupResponse.Builder group =
      DescribeGroupResponse.newBuilder().addMembers("owner").addMembers("other");
  private int nowSeconds;
  private int endedShard = -1;

  @BeforeEach
  void addLaggingShards() {
    for (int shard = 0; shard < 4; shard++) {
      group.addShardsBuilder().setShard(shard).setOwner("owner").setEpoch(1).setLagChanges(5);
      acknowledgeShard(shard);
    }
    sampleAfter(0);
  }

  @Test
  void memberThatAcknowledgesNothingStallsAtTheTimeout() {
    assertThat(sampleAfter(TIMEOUT_SECONDS - 1)).isEmpty();
    assertThat(sampleAfter(1)).containsExactly("owner");
  }

  @Test
  void endedShardCountsIfItsOwnerIsBlockedWithoutOtherWork() {
    endedShard = 0;
    List.of(1, 2, 3).forEach(shard -> group.getShardsBuilder(shard).clearLagChanges());
    assertThat(sampleAfter(TIMEOUT_SECONDS)).containsExactly("owner");
  }

  @Test
  void endedShardDoesNotCountWhileItsOwnerWorksOnOthers() {
    endedShard = 0;
    for (int count = 0; count < 10; count++) {
      List.of(1, 2, 3).forEach(this::acknowledgeShard);
      assertThat(sampleAfter(TIMEOUT_SECONDS / 3)).isEmpty();
    }
  }

  /** An expected failure. This module cannot depend on the one with {@code @ExpectedFailure}. */
  @Test
  void endedShardDoesNotCountWhileItsOwnerWaitsForAnUnavailableOne() {
    endedShard = 0;
    List.of(1, 2, 3)
        .forEach(shard -> group.getShardsBuilder(shard).getErrorBuilder().setMessage("down"));
    assertThat(sampleAfter(TIMEOUT_SECONDS))
        .as("the known issue is fixed; expect no member, and remove it from the README")
        .containsExactly("owner");
    Assumptions.abort("Known issue: a member that waits for an unavailable shard is removed");
  }

  @Test
  void lagOfAnExpiredTokenIsInfinite() {
    group.getShardsBuilder(0).setLagMs(1500);
    sampleAfter(1);
    assertThat(progress.getLagSeconds()).isEqualTo(1.5);

    group.getShardsBuilder(0).clearLagMs().setExpired(true);
    sampleAfter(1);
    assertThat(progress.getLagSeconds()).isInfinite();
  }

  @Test
  void onlyMemberKeepsItsShards() {
    group.clearMembers().addMembers("owner");
    assertThat(sampleAfter(10 * TIMEOUT_SECONDS)).isEmpty();
  }

  @Test
  void idleOrUnavailableShardsStallNoMember() {
    group.getShardsBuilderList().forEach(DescribeGroupResponse.Shard.Builder::clearLagChanges);
    group.getShardsBuilder(0).clearToken().getErrorBuilder().setCode(ErrorCode.NO_QUORUM);
    sampleAfter(1);
    assertThat(sampleAfter(10 * TIMEOUT_SECONDS)).isEmpty();
  }

  @Test
  void slowMemberThatHandlesItsShardsInRoundRobinKeepsThem() {
    for (int step = 0; step < 20; step++) {
      assertThat(sampleAfter(TIMEOUT_SECONDS / 2)).isEmpty();
      acknowledgeShard(step % 4);
      assertThat(sampleAfter(1)).isEmpty();
    }
  }

  @Test
  void oneBlockedShardStallsAMemberThatAcknowledgesTheOthers() {
    assertThat(sampleAfter(TIMEOUT_SECONDS - 1)).isEmpty();
    List.of(1, 2, 3).forEach(this::acknowledgeShard);
    assertThat(sampleAfter(1)).containsExactly("owner");
  }

  @Test
  void backlogOfAnotherShardAddsOneTimeout() {
    group.getShardsBuilder(1).setLagMs(TimeUnit.HOURS.toMillis(1));
    for (int step = 0; step < 3; step++) {
      sampleAfter(1);
      List.of(1, 2, 3).forEach(this::acknowledgeShard);
      assertThat(sampleAfter(TIMEOUT_SECONDS / 2 - 1)).isEmpty();
    }
    List.of(1, 2, 3).forEach(this::acknowledgeShard);
    assertThat(sampleAfter(TIMEOUT_SECONDS / 2)).containsExactly("owner");
  }

  @Test
  void handoverOfABacklogDoesNotShortenTheTimeoutOfAnotherShard() {
    List.of(0, 1)
        .forEach(shard -> group.getShardsBuilder(shard).setLagMs(TimeUnit.HOURS.toMillis(1)));
    sampleAfter(TIMEOUT_SECONDS - 1);
    List.of(1, 2, 3).forEach(this::acknowledgeShard);
    assertThat(sampleAfter(1)).isEmpty();

    group.getShardsBuilder(1).setOwner("other").setEpoch(2);

    assertThat(sampleAfter(1)).isEmpty();
  }

  @Test
  void newOwnerGetsAWholeTimeout() {
    group.getShardsBuilderList().forEach(shard -> shard.setOwner("other").setEpoch(2));
    assertThat(sampleAfter(TIMEOUT_SECONDS)).isEmpty();
    assertThat(sampleAfter(TIMEOUT_SECONDS)).containsExactly("other");
  }

  @Test
  void removalDoublesTheTimeoutUntilTheBacklogIsGone() {
    group.getShardsBuilderList().forEach(shard -> shard.setLagMs(TimeUnit.HOURS.toMillis(1)));
    assertThat(sampleAfter(TIMEOUT_SECONDS)).containsExactly("owner");
    progress.recordRemoval("owner", TimeUnit.SECONDS.toNanos(nowSeconds));
    group.getShardsBuilderList().forEach(shard -> shard.setOwner("other").setEpoch(2));
    sampleAfter(1);

    assertThat(sampleAfter(2 * TIMEOUT_SECONDS - 1)).isEmpty();
    assertThat(sampleAfter(1)).containsExactly("other");

    group.getShardsBuilderList().forEach(shard -> shard.setLagMs(1));
    List.of(0, 1, 2, 3).forEach(this::acknowledgeShard);
    sampleAfter(1);
    assertThat(sampleAfter(TIMEOUT_SECONDS)).containsExactly("other");
  }

  @Test
  void groupFallsBehindOnlyWhileALargeLagGrows() {
    List<Boolean> results = new ArrayList<>();
    for (long lagMs : List.of(50_000L, 90_000L, 80_000L)) {
      group.getShardsBuilder(0).setLagMs(lagMs);
      sampleAfter(10);
      results.add(progress.isFallingBehind());
    }
    assertThat(results).containsExactly(false, true, false);
  }

  private void acknowledgeShard(int shard) {
    group
        .getShardsBuilder(shard)
        .setToken(new ResumeToken(1, shard, nowSeconds, 1, nowSeconds).encode());
  }

  private List<String> sampleAfter(int seconds) {
    nowSeconds += seconds;
    long nowNs = TimeUnit.SECONDS.toNanos(nowSeconds);
    progress.addSample(group.build(), shard -> shard.getShard() == endedShard, nowNs);
    return progress.findStalledMembers(nowNs);
  }
}
