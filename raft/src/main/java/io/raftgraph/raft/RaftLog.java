package io.raftgraph.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory tail of the log, and the indexes that divide it.
 *
 * <p>Invariant: {@code baseIndex <= appliedIndex <= min(commitIndex, durableIndex)}, and both of
 * these are at most {@code lastIndex}. The entries after {@code baseIndex} are in memory.
 */
final class RaftLog {
  private static final int INITIAL_CAPACITY = 16;

  private final RaftHost host;

  /** Ring buffers, addressed by the low bits of an entry's index. */
  private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];

  private long[] walPositions = new long[INITIAL_CAPACITY];

  private Configuration committedConfiguration;
  private Configuration latestConfiguration;
  private long baseIndex;
  private long baseTerm;
  private long appliedIndex;
  private long commitIndex;
  private long durableIndex;
  private long lastIndex;
  private long appliedBytes;
  private long unappliedBytes;

  RaftLog(RaftHost host, StoredState stored) {
    this.host = host;
    committedConfiguration = latestConfiguration = stored.configuration();
    baseTerm = stored.appliedTerm();
    baseIndex = appliedIndex = commitIndex = lastIndex = stored.appliedIndex();
    for (Entry entry : stored.entries()) {
      if (entry.index() == baseIndex && entry.term() != baseTerm) {
        break;
      }
      if (entry.index() == lastIndex + 1 && entry.term() >= lastTerm()) {
        addEntry(entry, 0);
      }
    }
    durableIndex = lastIndex;
  }

  long baseIndex() {
    return baseIndex;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  long commitIndex() {
    return commitIndex;
  }

  long durableIndex() {
    return durableIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  long lastTerm() {
    return getTerm(lastIndex);
  }

  long unappliedBytes() {
    return unappliedBytes;
  }

  Configuration committedConfiguration() {
    return committedConfiguration;
  }

  Configuration latestConfiguration() {
    return latestConfiguration;
  }

  /** Returns the entry at {@code index}, which must be in memory. */
  Entry getEntry(long index) {
    return requireNonNull(entries[toSlot(index)]);
  }

  /** Returns the term at {@code index}, or 0 if it is before the tail or after the log. */
  long getTerm(long index) {
    if (index == baseIndex) {
      return baseTerm;
    }
    return index < baseIndex || index > lastIndex ? 0 : getEntry(index).term();
  }

  /**
   * Returns the entry at {@code fromIndex}, and more up to {@code toIndex} and {@code maxBytes}.
   */
  List<Entry> getEntries(long fromIndex, long toIndex, int maxBytes) {
    Entry first = getEntry(fromIndex);
    if (fromIndex == toIndex) {
      return List.of(first);
    }
    List<Entry> batch = new ArrayList<>();
    batch.add(first);
    long bytes = first.sizeBytes();
    for (long index = fromIndex + 1; index <= toIndex; index++) {
      bytes += getEntry(index).sizeBytes();
      if (bytes > maxBytes) {
        break;
      }
      batch.add(getEntry(index));
    }
    return batch;
  }

  /** Appends and persists {@code entry}, which replaces any entries at or after its index. */
  void appendEntry(Entry entry) {
    if (entry.index() <= commitIndex || entry.index() > lastIndex + 1) {
      throw new IllegalStateException(
          "index " + entry.index() + " is outside " + (commitIndex + 1) + ".." + (lastIndex + 1));
    }
    truncateAfter(entry.index() - 1);
    addEntry(entry, host.persistEntry(entry));
  }

  void onDurable(long walPosition) {
    while (durableIndex < lastIndex && walPositions[toSlot(durableIndex + 1)] <= walPosition) {
      durableIndex++;
    }
  }

  boolean isSynced(long index) {
    return index <= durableIndex || walPositions[toSlot(index)] <= host.getSyncedPosition();
  }

  void commitThrough(long index) {
    commitIndex = Math.max(commitIndex, index);
    if (latestConfiguration.index() <= commitIndex) {
      committedConfiguration = latestConfiguration;
    }
  }

  boolean hasApplicableEntry() {
    return appliedIndex < Math.min(commitIndex, durableIndex);
  }

  /** Marks the next committed and durable entry as applied and returns it, if there is one. */
  @Nullable Entry pollApplicableEntry() {
    if (!hasApplicableEntry()) {
      return null;
    }
    Entry entry = getEntry(++appliedIndex);
    unappliedBytes -= entry.sizeBytes();
    appliedBytes += entry.sizeBytes();
    return entry;
  }

  /** Evicts applied entries through {@code index}, and more until {@code maxBytes} remain. */
  void evictEntries(long index, long maxBytes) {
    while (baseIndex < appliedIndex && (baseIndex < index || appliedBytes > maxBytes)) {
      Entry entry = removeEntry(++baseIndex);
      baseTerm = entry.term();
      appliedBytes -= entry.sizeBytes();
    }
  }

  /** Implements {@link RaftNode#installCommittedPrefix}. */
  boolean installPrefix(long index, long term, Configuration configuration) {
    boolean discardsTail = getTerm(index) != term;
    if (discardsTail) {
      truncateAfter(appliedIndex);
    }
    evictEntries(appliedIndex, 0);
    while (baseIndex < Math.min(index, lastIndex)) {
      unappliedBytes -= removeEntry(++baseIndex).sizeBytes();
    }
    baseIndex = appliedIndex = index;
    baseTerm = term;
    lastIndex = Math.max(lastIndex, index);
    durableIndex = Math.max(durableIndex, index);
    commitThrough(index);
    if (configuration.index() > committedConfiguration.index()) {
      committedConfiguration = configuration;
    }
    if (configuration.index() > latestConfiguration.index()) {
      latestConfiguration = configuration;
    }
    return discardsTail;
  }

  private void truncateAfter(long index) {
    while (lastIndex > index) {
      Entry entry = removeEntry(lastIndex--);
      unappliedBytes -= entry.sizeBytes();
      if (entry.type() == Entry.CONFIGURATION) {
        latestConfiguration = committedConfiguration;
      }
    }
    durableIndex = Math.min(durableIndex, index);
  }

  private void addEntry(Entry entry, long walPosition) {
    if (lastIndex - baseIndex == entries.length) {
      growBuffers();
    }
    lastIndex = entry.index();
    entries[toSlot(lastIndex)] = entry;
    walPositions[toSlot(lastIndex)] = walPosition;
    unappliedBytes += entry.sizeBytes();
    if (entry.type() == Entry.CONFIGURATION) {
      // A leader appends a configuration only after the previous one has committed.
      committedConfiguration = latestConfiguration;
      latestConfiguration = Configuration.decode(entry.payload());
      if (HistoryEpochs.getEpoch(entry.term()) > HistoryEpochs.getEpoch(getTerm(lastIndex - 1))) {
        // A rebuild needs no commit, so a recovery does not wait for the voters that it replaced.
        committedConfiguration = latestConfiguration;
      }
    }
  }

  private Entry removeEntry(long index) {
    Entry entry = getEntry(index);
    entries[toSlot(index)] = null;
    return entry;
  }

  private void growBuffers() {
    @Nullable Entry[] grownEntries = new Entry[entries.length * 2];
    long[] grownPositions = new long[grownEntries.length];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int slot = (int) index & (grownEntries.length - 1);
      grownEntries[slot] = entries[toSlot(index)];
      grownPositions[slot] = walPositions[toSlot(index)];
    }
    entries = grownEntries;
    walPositions = grownPositions;
  }

  private int toSlot(long index) {
    return (int) index & (entries.length - 1);
  }
}
