package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  @Test
  void readThatArrivesDuringARoundNeedsNoTimer() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.replicas.get(1).startRead();
    cluster.replicas.get(1).flushIfRequested();
    cluster.replicas.get(1).startRead();
    cluster.runUntilIdle();

    assertThat(cluster.replicas.get(1).confirmedReadCount).isEqualTo(2);
  }

  @Test
  void waitingReadsShareOneRound() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.sentCount = 0;
    for (int i = 0; i < 100; i++) {
      cluster.replicas.get(1).startRead();
    }
    cluster.runUntilIdle();

    assertThat(cluster.replicas.get(1).confirmedReadCount).isEqualTo(100);
    assertThat(cluster.sentCount).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void followerObtainsReadIndexWithoutTimer(int voterCount) {
    TestCluster cluster = TestCluster.startWithLeader(voterCount);
    cluster.proposeEntries(1, 3);
    cluster.replicas.get(2).startRead();
    cluster.runUntilIdle();

    assertThat(cluster.replicas.get(2).confirmedReadCount).isOne();
  }

  @Test
  void readIndexDoesNotWaitForTheStalledDiskOfTheLeader() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.replicas.get(1).diskStalled = true;
    Entry entry = cluster.proposeEntries(1, 1);

    cluster.runFor(600);

    // The lag restarts whenever the read index of a confirmed round is applied.
    assertThat(cluster.getNode(1).lagNs()).isLessThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(200));
    assertThat(cluster.getNode(1).commitIndex()).isEqualTo(entry.index());
    assertThat(cluster.replicas.values())
        .allMatch(replica -> replica.node.appliedIndex() < entry.index());
  }

  @Test
  void pausedOldLeaderConfirmsReadOnlyThroughNewLeader() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    TestReplica paused = cluster.replicas.remove(1);
    cluster.runFor(1500);
    cluster.proposeEntries(cluster.getLeaderIds().getFirst(), 3);
    cluster.replicas.put(1, paused);
    cluster.isolateReplica(1);
    paused.startRead();
    cluster.runUntilIdle();
    assertThat(paused.node.isLeader()).isTrue();
    assertThat(paused.confirmedReadCount).isZero();

    cluster.healNetwork();
    cluster.runFor(200);
    assertThat(paused.confirmedReadCount).isOne();
  }

  @Test
  void delayedHeartbeatDoesNotResetLag() {
    TestCluster cluster = TestCluster.startWithLeader(3);
    cluster.runFor(500);
    assertThat(cluster.getNode(2).lagNs()).isLessThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(200));

    List<TestCluster.Packet> delayed = new ArrayList<>();
    cluster.dropFilter = packet -> packet.receiverId() == 2 && delayed.add(packet);
    cluster.runFor(600);
    cluster.healNetwork();
    delayed.forEach(cluster::deliverPacket);

    assertThat(cluster.getNode(2).lagNs()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(600));
  }

  @Test
  void leaderInMinorityOfFiveGivesItsFollowerNoReadIndex() {
    TestCluster cluster = TestCluster.startWithLeader(5);
    cluster.dropFilter = packet -> packet.receiverId() > 2;
    cluster.replicas.get(2).startRead();
    cluster.runFor(500);

    assertThat(cluster.replicas.get(2).confirmedReadCount).isZero();
  }
}
