package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A group of replicas with node ids from 1, over an in-memory network, disk and clock. */
final class TestCluster {
  record Packet(int receiverId, Envelope envelope) {}

  private static final int TICK_MS = 10;

  final RaftOptions options;
  final SplittableRandom random;
  final TreeMap<Integer, TestReplica> replicas = new TreeMap<>();
  final Map<Integer, TestDisk> disks = new TreeMap<>();
  final List<Packet> packets = new ArrayList<>();
  final List<Entry> committedEntries = new ArrayList<>();
  final List<Long> commitTimesNs = new ArrayList<>();
  final Map<Long, Integer> leadersByTerm = new HashMap<>();
  Predicate<Packet> dropFilter = _ -> false;
  long nowNs;
  int sentCount;

  TestCluster(int voterCount, RaftOptions options, long seed) {
    this.options = options;
    random = new SplittableRandom(seed);
    List<Integer> voters = IntStream.rangeClosed(1, voterCount).boxed().toList();
    for (int nodeId : voters) {
      startReplica(nodeId, new TestDisk(HardState.NEW_GROUP, Configuration.ofVoters(voters)));
    }
  }

  /** Returns a group that node 1 leads. */
  static TestCluster startWithLeader(int voterCount, RaftOptions options) {
    TestCluster cluster = new TestCluster(voterCount, options, 1);
    cluster.getNode(1).campaign();
    cluster.runUntilIdle();
    assertThat(cluster.getNode(1).isLeaderReady()).isTrue();
    return cluster;
  }

  static TestCluster startWithLeader(int voterCount) {
    return startWithLeader(voterCount, RaftOptions.DEFAULTS);
  }

  /** Returns the default timeouts with limits of a few entries, and no delay before quiescence. */
  static RaftOptions createSmallOptions(long maxReplayEntries) {
    RaftOptions defaults = RaftOptions.DEFAULTS;
    return new RaftOptions(
        defaults.heartbeatIntervalNs(),
        defaults.electionTimeoutNs(),
        0,
        defaults.diskStallTimeoutNs(),
        defaults.commitDelayNs(),
        150,
        400,
        2000,
        200,
        maxReplayEntries);
  }

  RaftNode getNode(int nodeId) {
    return replicas.get(nodeId).node;
  }

  List<Integer> getLeaderIds() {
    return replicas.keySet().stream().filter(id -> getNode(id).isLeader()).toList();
  }

  void startReplica(int nodeId, TestDisk disk) {
    disks.put(nodeId, disk);
    replicas.put(nodeId, new TestReplica(this, nodeId, disk));
    getNode(nodeId).start();
  }

  void crashReplica(int nodeId) {
    replicas.remove(nodeId);
  }

  void restartReplica(int nodeId) {
    startReplica(nodeId, disks.get(nodeId));
  }

  /** Starts from {@code disk} as after a reboot, when nothing proves that it is current. */
  void startWithoutWitness(int nodeId, TestDisk disk) {
    disk.hardState = disk.hardState.toRecovering();
    startReplica(nodeId, disk);
  }

  void startWithEmptyDisk(int nodeId) {
    TestDisk previous = disks.get(nodeId);
    Configuration hint = previous == null ? Configuration.EMPTY : previous.initialConfiguration;
    startReplica(nodeId, new TestDisk(HardState.EMPTY_DISK, hint));
  }

  void isolateReplica(int nodeId) {
    dropFilter = packet -> packet.receiverId() == nodeId || packet.envelope().senderId() == nodeId;
  }

  void healNetwork() {
    dropFilter = _ -> false;
  }

  /** Proposes {@code count} entries one after another, and returns the last. */
  Entry proposeEntries(int leaderId, int count) {
    Entry entry = null;
    for (int i = 0; i < count; i++) {
      entry = getNode(leaderId).propose(new byte[] {(byte) i});
      runUntilIdle();
    }
    return entry;
  }

  void deliverPacket(Packet packet) {
    if (replicas.containsKey(packet.receiverId()) && !dropFilter.test(packet)) {
      getNode(packet.receiverId()).receive(packet.envelope());
    }
  }

  /** Completes all messages, writes and background tasks without advancing the clock. */
  void runUntilIdle() {
    boolean progressed = true;
    while (progressed) {
      progressed = !packets.isEmpty();
      while (!packets.isEmpty()) {
        deliverPacket(packets.removeFirst());
      }
      for (TestReplica replica : replicas.values()) {
        progressed |= replica.flushIfRequested();
        progressed |= replica.syncWrites(Integer.MAX_VALUE);
        progressed |= replica.runBackgroundTask();
      }
    }
  }

  void advanceClock(long durationMs) {
    nowNs += TimeUnit.MILLISECONDS.toNanos(durationMs);
    for (int senderId : replicas.keySet()) {
      Envelope nodeHeartbeat = new Envelope(senderId, 0, 0, 0, new Message.Hello());
      for (TestReplica receiver : replicas.values()) {
        if (!dropFilter.test(new Packet(receiver.nodeId, nodeHeartbeat))) {
          receiver.nodeHeartbeatTimesNs.put(senderId, nowNs);
        }
      }
    }
    replicas.values().forEach(replica -> replica.node.tick());
  }

  void runFor(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
      advanceClock(TICK_MS);
      runUntilIdle();
    }
  }

  void recordCommit(Entry entry) {
    if (entry.index() > committedEntries.size()) {
      committedEntries.add(entry);
      commitTimesNs.add(nowNs);
    }
    assertThat(entry).isSameAs(committedEntries.get((int) entry.index() - 1));
  }
}
