package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random schedules of faults. {@link TestReplica} checks safety, and a healed phase liveness. */
class RandomizedClusterTest {
  private static final int SEED_COUNT = Integer.getInteger("raft.seeds", 400);
  private static final int STEP_COUNT = 20_000;
  private static final int MAX_NODES = 5;

  @Test
  void committedEntriesSurviveRandomFaults() {
    long committedCount =
        IntStream.range(0, SEED_COUNT).parallel().mapToLong(RandomizedClusterTest::runSeed).sum();

    assertThat(committedCount).isGreaterThan(50L * SEED_COUNT);
  }

  @Test
  void committedEntriesSurviveRandomFaultsInJointConfigurations() {
    long committedCount =
        IntStream.range(SEED_COUNT, 2 * SEED_COUNT)
            .parallel()
            .mapToLong(RandomizedClusterTest::runSeed)
            .sum();

    assertThat(committedCount).isGreaterThan(50L * SEED_COUNT);
  }

  private static long runSeed(int seed) {
    try {
      return new Run(seed).execute();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + " failed: " + e.getMessage(), e);
    }
  }

  private static final class Run {
    private final TestCluster cluster;
    private final SplittableRandom random;
    private final Map<Integer, TestDisk> backups = new HashMap<>();
    private final boolean changesMembers;
    private final boolean exchangesVoters;
    private final int faultPeriod;

    /** The one replica that may lack saved data: more could destroy every copy of a write. */
    private int damagedId = Configuration.NO_NODE;

    Run(int seed) {
      long maxReplayEntries = List.of(0L, 5L, Long.MAX_VALUE).get(seed % 3);
      cluster =
          new TestCluster(
              seed % 4 == 0 ? 5 : 3, TestCluster.createSmallOptions(maxReplayEntries), seed);
      random = cluster.random;
      exchangesVoters = seed >= SEED_COUNT;
      changesMembers = exchangesVoters || random.nextBoolean();
      faultPeriod = random.nextInt(100, 600);
    }

    long execute() {
      for (int step = 0; step < STEP_COUNT; step++) {
        TestReplica replica = cluster.replicas.get(pickNodeId());
        if (replica != null) {
          runStep(replica);
          replica.checkLagBound();
        }
        if (random.nextInt(faultPeriod) == 0) {
          injectFault(pickNodeId());
        }
      }
      checkProgressAfterHealing();
      return cluster.committedEntries.size();
    }

    private int pickNodeId() {
      return 1 + random.nextInt(cluster.disks.size());
    }

    private void runStep(TestReplica replica) {
      int choice = random.nextInt(100);
      if (choice < 45) {
        deliverRandomPacket();
      } else if (choice < 65) {
        replica.flushIfRequested();
      } else if (choice < 80) {
        replica.syncWrites(1 + random.nextInt(4));
      } else if (choice < 87) {
        replica.runBackgroundTask();
      } else if (choice < 90) {
        cluster.advanceClock(random.nextInt(50));
      } else if (choice < 92) {
        replica.startRead();
      } else if (choice == 92 && changesMembers) {
        changeMembership(replica.node);
      } else if (replica.node.canPropose()) {
        replica.node.propose(new byte[random.nextInt(60)]);
      }
    }

    private void deliverRandomPacket() {
      List<TestCluster.Packet> packets = cluster.packets;
      if (packets.isEmpty()) {
        return;
      }
      // Preferring the newest packets delays some of the others for long.
      int index = random.nextInt(10) == 0 ? 0 : Math.max(0, packets.size() - 4);
      int fate = random.nextInt(30);
      TestCluster.Packet packet = packets.remove(index);
      if (fate == 0) {
        packets.addFirst(packet);
      }
      if (fate != 1) {
        cluster.deliverPacket(packet);
      }
    }

    private void changeMembership(RaftNode node) {
      int nodeId = 1 + random.nextInt(Math.min(MAX_NODES, cluster.disks.size() + 1));
      Configuration configuration = node.configuration();
      if (!cluster.disks.containsKey(nodeId)) {
        cluster.startWithEmptyDisk(nodeId);
      } else if (!configuration.isMember(nodeId)) {
        node.addLearner(nodeId);
      } else if (!configuration.isVoter(nodeId)) {
        node.promoteLearner(nodeId, exchangesVoters ? pickNodeId() : Configuration.NO_NODE);
      } else if (configuration.voters().size() > 3) {
        node.removeMember(nodeId);
      }
    }

    private void injectFault(int nodeId) {
      int otherId = pickNodeId();
      switch (random.nextInt(15)) {
        case 0 -> {
          cluster.crashReplica(nodeId);
          cluster.replicas.values().forEach(replica -> replica.node.onPeerDisconnected(nodeId));
        }
        case 1 -> cluster.restartReplica(nodeId);
        case 2 -> cluster.isolateReplica(nodeId);
        case 3 ->
            cluster.dropFilter =
                cluster.dropFilter.or(
                    packet ->
                        packet.receiverId() == nodeId && packet.envelope().senderId() == otherId);
        case 4 -> backups.put(nodeId, cluster.disks.get(nodeId).copy());
        case 5, 6 -> damageDisk(nodeId);
        case 7 -> cluster.startWithoutWitness(nodeId, cluster.disks.get(nodeId));
        case 8 -> new TreeMap<>(cluster.disks).forEach(cluster::startWithoutWitness);
        case 9 -> cluster.replicas.values().forEach(r -> r.node.transferLeadership(nodeId));
        case 10 -> cluster.replicas.values().forEach(r -> r.node.onPeerDisconnected(nodeId));
        case 11 -> {
          cluster.replicas.values().forEach(replica -> replica.slowNodeId = nodeId);
          cluster.replicas.values().stream()
              .filter(_ -> random.nextBoolean())
              .forEach(replica -> replica.node.challengeLeader());
        }
        default -> healCluster();
      }
    }

    private void damageDisk(int nodeId) {
      if (damagedId != Configuration.NO_NODE
          && cluster.disks.get(damagedId).hardState.isRecovering()) {
        return;
      }
      damagedId = nodeId;
      if (backups.containsKey(nodeId)) {
        cluster.startWithoutWitness(nodeId, backups.remove(nodeId));
      } else {
        cluster.startWithEmptyDisk(nodeId);
      }
    }

    private void healCluster() {
      cluster.healNetwork();
      for (int nodeId : List.copyOf(cluster.disks.keySet())) {
        if (!cluster.replicas.containsKey(nodeId)) {
          cluster.restartReplica(nodeId);
        }
      }
    }

    private void checkProgressAfterHealing() {
      healCluster();
      cluster.runFor(10_000);
      assertThat(cluster.getLeaderIds()).as("the leaders among %s", cluster.replicas).hasSize(1);
      int leaderId = cluster.getLeaderIds().getFirst();
      Entry entry = cluster.proposeEntries(leaderId, 1);
      cluster.runFor(10);
      for (int nodeId : cluster.getNode(leaderId).configuration().members()) {
        TestReplica replica = cluster.replicas.get(nodeId);
        replica.confirmedReadCount = 0;
        replica.startRead();
        cluster.runUntilIdle();
        assertThat(replica.confirmedReadCount).isOne();
        assertThat(replica.node.isCurrent()).isTrue();
        assertThat(replica.disk.appliedEntries.getLast()).isSameAs(entry);
      }
    }
  }
}
