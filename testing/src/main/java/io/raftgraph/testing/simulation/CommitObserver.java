package io.raftgraph.testing.simulation;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches every replica of a run: checks that a term has one leader and an index one entry, and
 * keeps the changes for the history checker, since retention removes them from the cluster.
 */
final class CommitObserver implements EntryListener {
  private static final Logger LOG = LoggerFactory.getLogger(CommitObserver.class);

  private static final class Group {
    /** The log of each history, by its id. The replicas of a fenced one may continue to commit. */
    final Map<Long, List<Entry>> logs = new LinkedHashMap<>();

    /** The history of each node's log, before a rebuild begins there. */
    final Map<Integer, Long> historiesByNode = new HashMap<>();

    /** Meaningless after a rebuild. */
    final List<Change> changes = new ArrayList<>();

    /** When each entry was first applied. Meaningless after a rebuild. */
    final List<Long> commitTimesNs = new ArrayList<>();

    /** By history id and term. */
    final Map<List<Long>, Integer> leadersByTerm = new HashMap<>();

    final Map<Long, RetentionFloor> floorsByHistory = new HashMap<>();
    boolean isRebuilt;
    long lastResetNs;

    List<Entry> getLog(long historyId) {
      return logs.computeIfAbsent(historyId, _ -> new ArrayList<>());
    }
  }

  /** The last group is the metadata group. */
  private final List<Group> groups;

  /** Receives each entry when the first replica has applied it. */
  interface CommitListener {
    void onCommitted(Replica replica, Entry entry, long previousFloorSequence);
  }

  CommitListener commitListener = (_, _, _) -> {};

  private final Scheduler scheduler;
  private final Coverage coverage;
  private final DeduplicationChecker deduplication = new DeduplicationChecker();

  final EarlyAcknowledgementChecker earlyAcknowledgements;
  private long unmirroredChangeCount;

  /** A map with the latest recovery plan that any node has started. */
  private ClusterMap latestPlanMap = ClusterMap.getDefaultInstance();

  private final Set<Long> startedPlanIds = new HashSet<>();

  CommitObserver(Scheduler scheduler, int shardCount, Coverage coverage) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    groups = Stream.generate(Group::new).limit(shardCount + 1L).toList();
    earlyAcknowledgements = new EarlyAcknowledgementChecker(shardCount, this::hasOneHistory);
  }

  List<List<Change>> getChangesByShard() {
    return groups.stream().limit(groups.size() - 1L).map(group -> group.changes).toList();
  }

  /** Returns the committed entries of the history that the latest plan continues. */
  List<Entry> getEntries(int shard) {
    return groups.get(shard).getLog(getLatestHistoryId(shard));
  }

  RecoveryPlan getLatestPlan() {
    return RecoveryPlans.getPlan(latestPlanMap);
  }

  /** Returns whether a node has started a plan that is no predecessor of the latest one. */
  boolean hasIndependentPlan() {
    return !RecoveryPlans.listPlanIds(latestPlanMap).containsAll(startedPlanIds);
  }

  /** Notes the plans of a node's {@code map}. */
  void observePlans(ClusterMap map) {
    map.getRecoveryPlansList().forEach(plan -> startedPlanIds.add(plan.getId()));
    if (latestPlanMap.getNodesCount() == 0
        || RecoveryPlans.getPlan(map).getTimeMs() > getLatestPlan().getTimeMs()) {
      latestPlanMap = map;
    }
  }

  private long getLatestHistoryId(int shard) {
    long planId = RecoveryPlans.getLastPlanOf(latestPlanMap, shard).getId();
    return latestPlanMap.getHistoryId() + (planId == 0 ? latestPlanMap.getRestoreEpoch() : planId);
  }

  /**
   * Starts the log of {@code shard} in the restored cluster of {@code map} with {@code entries}.
   */
  void restoreEntries(ClusterMap map, int shard, List<Entry> entries) {
    observePlans(map);
    Group group = groups.get(shard);
    for (Entry entry : entries) {
      getEntries(shard).add(entry);
      group.commitTimesNs.add(scheduler.getNowNs());
      addChanges(group, entry);
    }
  }

  List<Entry> getEntries(Replica replica) {
    return groups.get(replica.getShard()).getLog(replica.getHistoryId());
  }

  boolean isRebuilt(int shard) {
    return groups.get(shard).isRebuilt;
  }

  /** Returns false once a recovery plan has given up {@code shard}, even before its rebuild. */
  boolean hasOneHistory(int shard) {
    return !isRebuilt(shard) && getLatestHistoryId(shard) == latestPlanMap.getHistoryId();
  }

  /** Returns whether a rebuild has replaced the history of {@code token}. */
  boolean isReplaced(ResumeToken token) {
    return token.historyId() != getLatestHistoryId(token.shard());
  }

  /** Returns the highest sequence of a committed retention floor, in any history. */
  long getHighestFloorSequence(int shard) {
    return groups.get(shard).floorsByHistory.values().stream()
        .mapToLong(RetentionFloor::sequence)
        .reduce(1, Math::max);
  }

  /** Returns when a replica of {@code shard} last lost the state in its memory. */
  long getLastResetNs(int shard) {
    return groups.get(shard).lastResetNs;
  }

  /** Returns the committed entries of each history, including the replaced ones. */
  List<List<Entry>> getHistories(int shard) {
    return List.copyOf(groups.get(shard).logs.values());
  }

  static List<Change> decodeChanges(Entry entry) {
    List<Change> changes = new ArrayList<>();
    if (entry.type() == Entry.COMMAND) {
      EntryReader reader = new EntryReader().wrap(entry.payload());
      while (reader.nextChange()) {
        changes.add(ClientConnection.parseMessage(Change.parser(), reader.body().toByteArray()));
      }
    }
    return changes;
  }

  long getLastIndex(int shard) {
    return getEntries(shard).size();
  }

  /** Returns the last index that a replica had applied before {@code timeNs}. */
  long getLastIndexBefore(int shard, long timeNs) {
    List<Long> timesNs = groups.get(shard).commitTimesNs;
    int count = timesNs.size();
    while (count > 0 && timesNs.get(count - 1) >= timeNs) {
      count--;
    }
    return count;
  }

  long getLastSequence(int shard) {
    return getEntries(shard).reversed().stream()
        .filter(entry -> entry.type() == Entry.COMMAND)
        .mapToLong(entry -> new EntryReader().wrap(entry.payload()).nextSequence() - 1)
        .findFirst()
        .orElse(0);
  }

  /** Returns the number of changes of out halves minus that of in halves. */
  long getUnmirroredChangeCount() {
    return unmirroredChangeCount;
  }

  @Override
  public void onOpened(Replica replica) {

    recordReset(replica);
  }

  @Override
  public void onClosed(Replica replica) {
    recordReset(replica);
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (LOG.isInfoEnabled()) {
      LOG.info("{}", Convergence.describeReplica(replica));
    }
    Group group = groups.get(replica.getShard());
    int nodeId = replica.getLoop().getNodeId();
    observePlans(replica.getLoop().getTopology().getClusterMap());
    group.isRebuilt |= replica.getRaft().isRebuilding();
    if (!replica.getRaft().isRebuilding()) {
      group.historiesByNode.put(nodeId, replica.getHistoryId());
    }
    if (replica.getRaft().isLeader()) {
      Integer other =
          group.leadersByTerm.put(List.of(replica.getHistoryId(), replica.getTerm()), nodeId);
      if (other == null) {
        coverage.increment("raft.elections");
      } else if (other != nodeId) {
        throw new PromiseViolation(
            "P1", "node", other, "led the term of", Convergence.describeReplica(replica));
      }
    }
  }

  @Override
  public void onStateReplaced(Replica replica) {
    coverage.increment("replica.state_replaced");
    recordReset(replica);
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    for (LogEntry entry : entries.get()) {
      onEntryApplied(
          replica, new Entry(entry.index(), entry.term(), entry.type(), entry.payload()));
    }
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    Group group = groups.get(replica.getShard());
    if (replica.getRaft().isRebuilding()) {
      recordRebuildEntry(replica, entry);
      return;
    }
    List<Entry> entries = getEntries(replica);
    if (entry.index() == entries.size() + 1L) {
      entries.add(entry);
      group.commitTimesNs.add(scheduler.getNowNs());

      if (entry.type() == Entry.COMMAND) {
        addChanges(group, entry);
        deduplication.checkCommit(replica, entry);
        earlyAcknowledgements.checkCommit(replica);
        RetentionFloor previousFloor =
            group.floorsByHistory.put(
                replica.getHistoryId(), RetentionFloor.read(replica.getState()));
        commitListener.onCommitted(
            replica, entry, previousFloor == null ? 1 : previousFloor.sequence());
      } else if (entry.type() == Entry.CONFIGURATION && entry.index() > 1) {
        coverage.increment("raft.configuration_changes");
      }
    }
    Entry committed = entries.get((int) entry.index() - 1);
    if (committed.term() != entry.term() || !Arrays.equals(committed.payload(), entry.payload())) {
      throw new PromiseViolation(
          "P1",
          "another entry was committed at the index of",
          Convergence.describeReplica(replica));
    }
  }

  private void recordReset(Replica replica) {
    groups.get(replica.getShard()).lastResetNs = scheduler.getNowNs();
  }

  /** A crash can drop the last entries of a rebuild, which then continues with others. */
  private void recordRebuildEntry(Replica replica, Entry entry) {
    Group group = groups.get(replica.getShard());
    long historyId = replica.getHistoryId();
    if (group.leadersByTerm.keySet().stream().anyMatch(term -> term.getFirst() == historyId)) {
      throw new PromiseViolation(
          "P1",
          "a history that has had a leader is rebuilt by",
          Convergence.describeReplica(replica));
    }
    Long previousId = group.historiesByNode.put(replica.getLoop().getNodeId(), historyId);
    List<Entry> entries =
        new ArrayList<>(
            group
                .getLog(Objects.requireNonNullElse(previousId, historyId))
                .subList(0, (int) entry.index() - 1));
    entries.add(entry);
    group.logs.put(historyId, entries);
    group.floorsByHistory.put(historyId, RetentionFloor.read(replica.getState()));
  }

  private void addChanges(Group group, Entry entry) {
    for (Change change : decodeChanges(entry)) {
      group.changes.add(change);
      unmirroredChangeCount +=
          switch (change.getOperation()) {
            case PUT_OUT_EDGE, DELETE_OUT_EDGE -> 1;
            case PUT_IN_EDGE, DELETE_IN_EDGE -> -1;
            default -> 0;
          };
    }
  }
}
