package io.raftgraph.engine.index.message;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;

/**
 * Encodes consecutive committed entries of a shard, and is a cursor over them. Reusable; not
 * thread-safe.
 *
 * <pre>
 * run   = previousIndex previousTerm entry*
 * entry = term isConfiguration:u8 delimited(Configuration | {@link ProjectedChanges})
 * </pre>
 */
public final class EntryRun {
  private final WireReader input = new WireReader();
  private final Slice body = new Slice();
  private long index;
  private long term;
  private boolean isConfiguration;

  public static void writeHeader(long previousIndex, long previousTerm, WireWriter output) {
    output.writeVarint(previousIndex).writeVarint(previousTerm);
  }

  /** Appends what {@code layout} stores of {@code entry}. */
  public static void writeEntry(
      IndexLayout layout, Entry entry, ProjectedChanges changes, WireWriter output) {
    output.writeVarint(entry.term()).writeBoolean(entry.type() == Entry.CONFIGURATION);
    int start = output.beginDelimited();
    if (entry.type() == Entry.CONFIGURATION) {
      output.writeRaw(entry.payload());
    } else if (entry.type() == Entry.COMMAND) {
      changes.writeEntry(layout, entry.payload(), output);
    }
    output.endDelimited(start);
  }

  /** Positions this cursor on the entry before {@code run}, which has only an index and a term. */
  public EntryRun wrap(Slice run) {
    input.wrap(run.array(), run.offset(), run.length());
    index = input.readVarint();
    term = input.readVarint();
    return this;
  }

  public boolean nextEntry() {
    if (!input.hasRemaining()) {
      return false;
    }
    index++;
    term = input.readVarint();
    isConfiguration = input.readBoolean();
    body.readDelimited(input);
    return true;
  }

  public long getIndex() {
    return index;
  }

  public long getTerm() {
    return term;
  }

  public boolean isConfiguration() {
    return isConfiguration;
  }

  public Slice getBody() {
    return body;
  }
}
