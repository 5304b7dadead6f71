package io.raftgraph.storage;

import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.wal.ShardIntegrity;
import io.raftgraph.storage.wal.WalRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only the WAL holds of a shard: its hard state and its entries after a committed base.
 *
 * <p>The same transitions run on append and on replay, so both reach the same state.
 */
final class ShardWalState {
  private static final long UNKNOWN_TERM = -1;

  private final ArrayDeque<LogEntry> entries = new ArrayDeque<>();
  private byte @Nullable [] hardState;
  private ShardIntegrity integrity = ShardIntegrity.SUSPECT;
  private long baseIndex;
  private long baseTerm;

  void apply(WalRecord record) {
    switch (record) {
      case WalRecord.Append append -> append(append.entry());
      case WalRecord.SetHardState update -> {
        hardState = update.hardState();
        integrity = update.integrity();
      }
      case WalRecord.Reset reset -> {
        // Entries before a matching one stay: their segment may not have been synced yet.
        if (!contains(reset.index(), reset.term())) {
          restartAt(reset.index(), reset.term());
        }
      }
      case WalRecord.Clear _ -> {
        hardState = null;
        integrity = ShardIntegrity.SUSPECT;
        restartAt(0, 0);
      }
    }
  }

  /**
   * Like {@link #apply}, but retains no entry before {@code committedIndex}, through which the
   * snapshot and the segments are verified.
   */
  void replay(WalRecord record, long committedIndex) {
    // A reset to a dropped entry cannot be compared. If it discarded a conflicting tail, the next
    // append or the term at committedIndex does so too.
    if (record instanceof WalRecord.Reset reset
        && reset.index() < baseIndex
        && baseIndex < committedIndex) {
      return;
    }
    apply(record);
    if (record instanceof WalRecord.Append(_, LogEntry entry) && entry.index() < committedIndex) {
      advanceBase(entry.index(), entry.term());
    }
  }

  private void append(LogEntry entry) {
    while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
      entries.removeLast();
    }
    if (entry.index() != baseIndex + entries.size() + 1) {
      // Replay starts at a file boundary, in the middle of the log. A reset record follows.
      restartAt(entry.index() - 1, UNKNOWN_TERM);
    }
    entries.add(entry);
  }

  /** Moves the base to a committed entry. Later entries stay only if they follow that entry. */
  void advanceBase(long index, long term) {
    while (!entries.isEmpty() && baseIndex < index) {
      baseTerm = entries.removeFirst().term();
      baseIndex++;
    }
    if (baseIndex != index || baseTerm != term) {
      restartAt(index, term);
    }
  }

  private boolean contains(long index, long term) {
    return (index == baseIndex && term == baseTerm)
        || entries.stream().anyMatch(entry -> entry.index() == index && entry.term() == term);
  }

  private void restartAt(long index, long term) {
    entries.clear();
    baseIndex = index;
    baseTerm = term;
  }

  /** Returns records that reproduce this state, with or without the earlier records. */
  List<WalRecord> toRecords(int shard) {
    List<WalRecord> records = new ArrayList<>();
    if (hardState != null) {
      records.add(new WalRecord.SetHardState(shard, hardState, integrity));
    }
    records.add(new WalRecord.Reset(shard, baseIndex, baseTerm));
    entries.forEach(entry -> records.add(new WalRecord.Append(shard, entry)));
    return records;
  }

  boolean isEmpty() {
    return hardState == null && baseIndex == 0 && entries.isEmpty();
  }

  /** Returns whether a committed log that ends with ({@code index}, {@code term}) leaves no gap. */
  boolean isReachedBy(long index, long term) {
    return index > baseIndex || (index == baseIndex && term == baseTerm);
  }

  /** Returns the highest known term of the base and of the entries through {@code index}, or 0. */
  long getLastTermThrough(long index) {
    return entries.stream()
        .filter(entry -> entry.index() <= index)
        .mapToLong(LogEntry::term)
        .reduce(Math.max(0, baseTerm), Math::max);
  }

  boolean startsWith(LogEntry entry) {
    LogEntry first = entries.peekFirst();
    return first != null && first.index() == entry.index() && first.term() == entry.term();
  }

  List<LogEntry> getEntries() {
    return List.copyOf(entries);
  }

  byte @Nullable [] getHardState() {
    return hardState;
  }

  ShardIntegrity getIntegrity() {
    return integrity;
  }

  /** Records a missing witness, which must not replace an earlier finding. */
  void markUnconfirmed() {
    if (integrity == ShardIntegrity.CURRENT) {
      integrity = ShardIntegrity.UNCONFIRMED;
    }
  }

  void markNotCurrent() {
    integrity = ShardIntegrity.SUSPECT;
  }
}
