package io.raftgraph.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.raft.Entry;
import org.junit.jupiter.api.Test;

class PublishedEntryTest {
  /** Finds its own id in every entry. */
  private record FakeDecoder(int id) implements PublishedEntry.KeyDecoder {
    @Override
    public long getId() {
      return id;
    }

    @Override
    public int[] decodeKeys(byte[] payload) {
      return new int[] {id};
    }
  }

  @Test
  void keysOfOneDecoderAreNotReturnedForAnother() {
    byte[] payload = new EntryWriter().begin(1, 1).buildPayload();
    PublishedEntry entry =
        PublishedEntry.createApplied(1, 1, 1)
            .createSuccessor(new Entry(2, 1, Entry.COMMAND, payload));

    assertThat(entry.listUnappliedKeys(1, 10, new FakeDecoder(7))).containsExactly(7);
    assertThat(entry.listUnappliedKeys(1, 10, new FakeDecoder(8))).containsExactly(8);
  }
}
