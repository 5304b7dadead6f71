package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches every replica of a run: checks that a term has one leader and an index one entry, and
 * keeps the changes for the history checker, since retention removes them from the cluster.
 */
final class CommitObserver implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(CommitObserver.class);

  private static final class Group {
    /** The log of each history epoch. The replicas of an old epoch may continue to commit. */
    final Map<Integer, List<Entry>> logs = new HashMap<>(Map.of(0, new ArrayList<>()));

    /**
     * The epoch of each node's replica, which only an override of that replica changes while it is
     * open.
     */
    final Map<Integer, Integer> epochsByNode = new HashMap<>();

    /** Meaningless after an override. */
    final List<Change> changes = new ArrayList<>();

    final Map<Long, Integer> leadersByTerm = new HashMap<>();

    /** A crash can undo an override before its epoch has applied an entry. */
    int appliedEpoch;

    final Map<Integer, RetentionFloor> floorsByEpoch = new HashMap<>();
    final Map<Integer, Long> historyIdsByEpoch = new HashMap<>();
    long lastResetNs;

    List<Entry> getLog(int epoch) {
      return requireNonNull(logs.get(epoch), "no override started this epoch");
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

  private long unmirroredChangeCount;

  CommitObserver(Scheduler scheduler, int shardCount, Coverage coverage) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    groups = Stream.generate(Group::new).limit(shardCount + 1L).toList();
  }

  List<List<Change>> getChangesByShard() {
    return groups.stream().limit(groups.size() - 1L).map(group -> group.changes).toList();
  }

  /** Returns the committed entries of the latest history. */
  List<Entry> getEntries(int shard) {
    Group group = groups.get(shard);
    return group.getLog(group.appliedEpoch);
  }

  List<Entry> getEntries(int shard, int epoch) {
    return groups.get(shard).getLog(epoch);
  }

  boolean isOverridden(int shard) {
    return groups.get(shard).logs.size() > 1;
  }

  /** Returns whether an override has replaced the history of {@code token}. */
  boolean isReplaced(ResumeToken token) {
    Group group = groups.get(token.shard());
    return token.historyId()
        != group.historyIdsByEpoch.getOrDefault(group.appliedEpoch, token.historyId());
  }

  /** Returns the highest sequence of a committed retention floor, in any history. */
  long getHighestFloorSequence(int shard) {
    return groups.get(shard).floorsByEpoch.values().stream()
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
    groups.get(replica.getShard()).epochsByNode.remove(replica.getLoop().getNodeId());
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
    forkLogIfOverridden(replica);
    if (replica.getRaft().isLeader()) {
      int nodeId = replica.getLoop().getNodeId();
      Integer other = groups.get(replica.getShard()).leadersByTerm.put(replica.getTerm(), nodeId);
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
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    group.appliedEpoch = Math.max(group.appliedEpoch, HistoryEpochs.getEpoch(entry.term()));
    List<Entry> entries = group.getLog(epoch);
    if (entry.index() == entries.size() + 1L) {
      entries.add(entry);
      group.historyIdsByEpoch.put(HistoryEpochs.getEpoch(entry.term()), replica.getHistoryId());
      if (entry.type() == Entry.COMMAND) {
        addChanges(group, entry);
        RetentionFloor previousFloor =
            group.floorsByEpoch.put(epoch, RetentionFloor.read(replica.getState()));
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

  private void forkLogIfOverridden(Replica replica) {
    Group group = groups.get(replica.getShard());
    int epoch = HistoryEpochs.getEpoch(replica.getTerm());
    Integer previousEpoch = group.epochsByNode.put(replica.getLoop().getNodeId(), epoch);
    if (previousEpoch == null || previousEpoch == epoch) {
      return;
    }
    List<Entry> prefix = group.getLog(previousEpoch).subList(0, (int) replica.getAppliedIndex());
    List<Entry> undoneLog = group.logs.put(epoch, new ArrayList<>(prefix));
    if (undoneLog != null
        && undoneLog.stream().anyMatch(entry -> HistoryEpochs.getEpoch(entry.term()) == epoch)) {
      throw new PromiseViolation(
          "P1", "a second history has the epoch of", Convergence.describeReplica(replica));
    }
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
