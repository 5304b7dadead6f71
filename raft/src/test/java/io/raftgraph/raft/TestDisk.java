package io.raftgraph.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The durable state of a test replica: a hard state, committed entries and a WAL. */
final class TestDisk {
  HardState hardState;
  final Configuration initialConfiguration;
  final List<Entry> appliedEntries = new ArrayList<>();
  final TreeMap<Long, Entry> walEntries = new TreeMap<>();

  TestDisk(HardState hardState, Configuration initialConfiguration) {
    this.hardState = hardState;
    this.initialConfiguration = initialConfiguration;
  }

  TestDisk copy() {
    TestDisk copy = new TestDisk(hardState, initialConfiguration);
    copy.appliedEntries.addAll(appliedEntries);
    copy.walEntries.putAll(walEntries);
    return copy;
  }

  void writeEntry(Entry entry) {
    walEntries.tailMap(entry.index()).clear();
    walEntries.put(entry.index(), entry);
  }

  Configuration getAppliedConfiguration() {
    return appliedEntries.reversed().stream()
        .filter(entry -> entry.type() == Entry.CONFIGURATION)
        .map(entry -> Configuration.decode(entry.payload()))
        .findFirst()
        .orElse(initialConfiguration);
  }

  StoredState toStoredState() {
    long appliedTerm = appliedEntries.isEmpty() ? 0 : appliedEntries.getLast().term();
    return new StoredState(
        hardState,
        appliedEntries.size(),
        appliedTerm,
        getAppliedConfiguration(),
        List.copyOf(walEntries.values()));
  }
}
