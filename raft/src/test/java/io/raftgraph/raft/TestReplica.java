package io.raftgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One run of a replica in a {@link TestCluster}. Its callbacks check the safety properties. */
final class TestReplica implements RaftHost {
  private record PendingRead(long round, long committedCount) {}

  final int nodeId;
  int slowNodeId;
  final TestDisk disk;
  final RaftNode node;
  final Map<Integer, Long> nodeHeartbeatTimesNs = new HashMap<>();
  boolean diskStalled;

  boolean historyReplaced;
  int confirmedReadCount;
  int repairCount;
  int loadCount;

  private final TestCluster cluster;
  private final ArrayDeque<Runnable> unsyncedWrites = new ArrayDeque<>();
  private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private long walPosition;
  private long flushTimeNs = Long.MAX_VALUE;
  private boolean flushRequested;

  TestReplica(TestCluster cluster, int nodeId, TestDisk disk) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.disk = disk;
    node = new RaftNode(nodeId, cluster.options, this, cluster.random, disk.toStoredState());
  }

  void startRead() {
    pendingReads.add(new PendingRead(node.requestRead(), cluster.committedEntries.size()));
  }

  boolean flushIfRequested() {
    boolean timerFired = flushTimeNs <= cluster.nowNs;
    if (!flushRequested && !timerFired) {
      return false;
    }
    flushRequested = false;
    flushTimeNs = timerFired ? Long.MAX_VALUE : flushTimeNs;
    node.flush();
    return true;
  }

  boolean syncWrites(int maxCount) {
    if (diskStalled || unsyncedWrites.isEmpty()) {
      return false;
    }
    for (int i = 0; i < maxCount && !unsyncedWrites.isEmpty(); i++) {
      unsyncedWrites.removeFirst().run();
    }
    node.onDurable(walPosition - unsyncedWrites.size());
    return true;
  }

  boolean runBackgroundTask() {
    Runnable task = backgroundTasks.pollFirst();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  void checkLagBound() {
    int appliedCount = disk.appliedEntries.size();
    if (node.lagNs() != Long.MAX_VALUE && appliedCount < cluster.commitTimesNs.size()) {
      assertThat(node.lagNs())
          .isGreaterThanOrEqualTo(cluster.nowNs - cluster.commitTimesNs.get(appliedCount));
    }
  }

  @Override
  public long nowNs() {
    return cluster.nowNs;
  }

  @Override
  public boolean shouldReplaceLeader(int leaderId, int candidateId) {
    return leaderId == slowNodeId;
  }

  @Override
  public long getNodeSilenceNs(int peerId) {
    return nodeHeartbeatTimesNs.containsKey(peerId)
        ? cluster.nowNs - nodeHeartbeatTimesNs.get(peerId)
        : Long.MAX_VALUE;
  }

  @Override
  public void sendMessage(int receiverId, Envelope envelope) {
    cluster.packets.add(new TestCluster.Packet(receiverId, envelope));
    cluster.sentCount++;
  }

  @Override
  public long persistEntry(Entry entry) {
    unsyncedWrites.add(() -> disk.writeEntry(entry));
    return ++walPosition;
  }

  @Override
  public long persistHardState(HardState hardState) {
    unsyncedWrites.add(() -> disk.hardState = hardState);
    return ++walPosition;
  }

  @Override
  public void requestFlush() {
    flushRequested = true;
  }

  @Override
  public void scheduleFlush(long delayNs) {
    flushTimeNs = cluster.nowNs + delayNs;
  }

  @Override
  public void loadEntries(int followerId, long fromIndex, int maxBytes) {
    loadCount++;
    int from = (int) fromIndex - 1;
    int to = Math.min(from + 3, disk.appliedEntries.size());
    List<Entry> entries = List.copyOf(disk.appliedEntries.subList(from, to));
    backgroundTasks.add(() -> node.onEntriesLoaded(followerId, fromIndex, entries));
  }

  @Override
  public void applyEntry(Entry entry) {
    assertThat(entry.index()).isEqualTo(disk.appliedEntries.size() + 1L);
    disk.appliedEntries.add(entry);
    cluster.recordCommit(entry);
  }

  @Override
  public void onStateChanged() {
    if (node.isLeader()) {
      assertThat(cluster.leadersByTerm.computeIfAbsent(node.term(), _ -> nodeId)).isEqualTo(nodeId);
    }
  }

  @Override
  public void onReadConfirmed(long round, long readIndex) {
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= round) {
      assertThat(readIndex).isGreaterThanOrEqualTo(pendingReads.removeFirst().committedCount());
      confirmedReadCount++;
    }
  }

  @Override
  public void onRepairRequired(int leaderId, long targetIndex, Configuration configuration) {
    repairCount++;
    backgroundTasks.add(() -> installPrefix(cluster.random.nextInt((int) targetIndex + 1)));
    backgroundTasks.add(() -> installPrefix(cluster.committedEntries.size()));
    backgroundTasks.add(node::finishRepair);
  }

  @Override
  public void onHistoryReplaced(long term) {
    historyReplaced = true;
    HardState joining =
        new HardState(
            term,
            Configuration.NO_NODE,
            HardState.RecoveryReason.SUSPECT_DISK,
            HardState.Stage.JOINING);
    cluster.disks.put(nodeId, new TestDisk(joining, disk.initialConfiguration));
  }

  private void installPrefix(int index) {
    if (index <= disk.appliedEntries.size()) {
      return;
    }
    disk.appliedEntries.addAll(cluster.committedEntries.subList(disk.appliedEntries.size(), index));
    long term = disk.appliedEntries.getLast().term();
    if (node.installCommittedPrefix(index, term, disk.getAppliedConfiguration())) {
      unsyncedWrites.add(disk.walEntries::clear);
      walPosition++;
    }
  }

  @Override
  public String toString() {
    return "%s in term %d with %d entries, %s, awaiting %s%n"
        .formatted(
            node.role(),
            node.term(),
            node.lastIndex(),
            node.configuration(),
            node.getAwaitedVoters());
  }
}
