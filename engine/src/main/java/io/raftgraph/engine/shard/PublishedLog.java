package io.raftgraph.engine.shard;

import io.raftgraph.raft.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The end of a replica's Raft log, for the read barriers of all loops. The replica's loop updates
 * it before it acknowledges an entry or reveals its commit. The public methods are thread-safe.
 */
public final class PublishedLog {
  /** The last applied entry, and all later ones. Confined to the replica's loop. */
  private final ArrayDeque<PublishedEntry> entries = new ArrayDeque<>();

  private final Queue<Runnable> listeners = new ConcurrentLinkedQueue<>();

  private volatile PublishedEntry lastEntry = PublishedEntry.createApplied(0, 0, 0);
  private volatile long appliedIndex;

  /** Ahead of {@link #appliedIndex} during an apply, whose effects other loops can already read. */
  private volatile long revealedIndex;

  /** The term in which the replica leads and has applied its first entry, or -1. */
  private volatile long leaderTerm = -1;

  public PublishedEntry getLastEntry() {
    return lastEntry;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Sets {@code report} to the replica's answer to a probe that has arrived before this call. */
  public void sampleReport(LogReport report) {
    PublishedEntry last = lastEntry;
    boolean leadsLastTerm = leaderTerm == last.getTerm();
    long index = revealedIndex;
    boolean isLeader = leadsLastTerm && index >= last.getConfigurationIndex();
    report.set(last.getTerm(), isLeader ? index : last.getIndex(), isLeader);
  }

  /** Runs {@code listener} once, on the replica's loop, after the next append or apply. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Replaces the log by the position of {@code applied} and {@code unappliedEntries}. */
  void replaceEntries(AppliedState applied, List<Entry> unappliedEntries) {
    entries.clear();
    entries.add(
        PublishedEntry.createApplied(
            applied.getIndex(), applied.getTerm(), applied.getConfiguration().index()));
    unappliedEntries.forEach(entry -> entries.add(entries.getLast().createSuccessor(entry)));
    revealedIndex = applied.getIndex();
    appliedIndex = applied.getIndex();
    publishLastEntry();
  }

  /** Appends {@code entry}, which replaces any entries at or after its index. */
  void appendEntry(Entry entry) {
    while (entries.getLast().getIndex() >= entry.index()) {
      entries.removeLast();
    }
    entries.add(entries.getLast().createSuccessor(entry));
    publishLastEntry();
  }

  /** Must precede the apply of the next entry, which has {@code index}. */
  void beginApply(long index) {
    revealedIndex = index;
  }

  /** Records that the graph reflects one more entry. */
  void markNextEntryApplied() {
    entries.removeFirst();
    appliedIndex = entries.getFirst().getIndex();
    entries.getFirst().markApplied();
    notifyListeners();
  }

  void setLeaderTerm(long term) {
    leaderTerm = term;
  }

  void notifyListeners() {
    for (Runnable listener = listeners.poll(); listener != null; listener = listeners.poll()) {
      listener.run();
    }
  }

  private void publishLastEntry() {
    lastEntry = entries.getLast();
    notifyListeners();
  }
}
