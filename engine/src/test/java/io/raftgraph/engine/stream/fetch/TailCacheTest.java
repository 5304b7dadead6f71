package io.raftgraph.engine.stream.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TailCacheTest {
  private static final int CAPACITY_BYTES = 10_000;
  private static final long TERM = 7;

  private final TailCache cache = new TailCache(1);

  @Test
  void keepsTheNewestEntriesWithinItsCapacity() {
    appendEntries(5000, 100);

    assertThat(readChanges(4800)).isEmpty();
    assertThat(readChanges(4971)).hasSize(30);
  }

  @Test
  void holdsAnEntryThatExceedsItsCapacity() {
    appendEntries(3, 2 * CAPACITY_BYTES);

    assertThat(readChanges(2)).isEmpty();
    assertThat(readChanges(3)).hasSize(1);
  }

  @Test
  void readerOnAnotherThreadNeverSeesARecycledBlock() {
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              // The distances include that of the oldest block, which is the next to be evicted.
              for (int changeCount = 0, distance = 0; changeCount < 100_000; distance++) {
                changeCount +=
                    readChanges(Math.max(1, cache.getEndIndex() - distance % 100)).size();
              }
            });
    while (!reader.isDone()) {
      appendEntries(100, 100);
    }

    reader.join();
  }

  /** Appends entries of one change each, whose sequence and key are the entry's index. */
  private void appendEntries(int entryCount, int keyPaddingLength) {
    for (int count = 0; count < entryCount; count++) {
      long index = cache.getEndIndex();
      ChangeView change = new ChangeView();
      change.operation = Change.Operation.DELETE_VERTEX;
      change.source.wrap(
          VertexId.newBuilder()
              .setLabel("account")
              .setKey(index + " ".repeat(keyPaddingLength))
              .build()
              .toByteArray());
      EntryWriter entry = new EntryWriter().begin(0, index);
      entry.appendChange(change);
      cache.appendEntry(TERM, true, entry.buildPayload(), CAPACITY_BYTES);
    }
  }

  private List<Change> readChanges(long firstIndex) {
    FetchOptions options =
        new FetchOptions(ChangeFilter.ALL, Long.MAX_VALUE, 1 << 20, "", 0, false);
    ResumeToken position = new ResumeToken(1, 0, firstIndex - 1, TERM, firstIndex - 1);
    WireWriter output = new WireWriter();
    cache.scanEntries(new LogScanner(new FetchRequest(position, firstIndex, 0, options)), output);
    List<Change> changes =
        new Slice().wrap(output).parseMessage(StreamBatch.parser()).getChangesList();
    for (int offset = 0; offset < changes.size(); offset++) {
      assertThat(Long.parseLong(changes.get(offset).getVertex().getKey().strip()))
          .isEqualTo(firstIndex + offset);
    }
    return changes;
  }
}
