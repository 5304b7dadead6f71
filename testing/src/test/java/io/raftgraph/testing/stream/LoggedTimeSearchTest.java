package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.clock.LoggedTimeSearch;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import org.junit.jupiter.api.Test;

final class LoggedTimeSearchTest {
  @Test
  void searchPassesNoEntryOfALaterTime() {
    SegmentLog log =
        new SegmentLog(
            new SegmentLog.Environment(new SimulatedFileSystem(), 1000, Runnable::run, _ -> {}),
            "log");
    for (long timeMs : new long[] {100, 9_000_000, 200, 300, 5, 6, 7, 8, 400}) {
      byte[] payload = new EntryWriter().begin(timeMs, 1).buildPayload();
      log.append(new LogEntry(log.getLastIndex() + 1, 1, Entry.COMMAND, payload), timeMs);
    }

    assertThat(LoggedTimeSearch.findLastIndexBefore(log, 250, 500)).isEqualTo(3);
    assertThat(LoggedTimeSearch.findLastIndexBefore(log, 350, 500)).isEqualTo(8);
  }
}
