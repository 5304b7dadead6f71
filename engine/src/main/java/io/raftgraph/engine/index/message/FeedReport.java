package io.raftgraph.engine.index.message;

import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One replica's answer to a {@link FeedProbe}. {@link MessageType#INDEX_REPORT} holds the probe's
 * header, and then these. Reusable.
 */
public final class FeedReport {
  private static final byte[] NO_ENTRIES = {};

  public int shard;

  /** If it is absent, the later fields are undefined. */
  public final LogReport position = new LogReport();

  /** The index of the last configuration in the replica's log. */
  public long configurationIndex;

  public long appliedIndex;

  /** Whether the probe has asked for entries. Otherwise the later fields are zero or empty. */
  public boolean isFeed;

  /** The first index that the shard retains. */
  public long floorIndex;

  /**
   * The {@link ChangedKeys} of the entries after {@link #appliedIndex}, without the entries that
   * the index has applied. Null if unknown. Never modified.
   */
  public int @Nullable [] tailHashes;

  /** Whether the replica has applied requested entries that it no longer holds in memory. */
  public boolean omitsEntries;

  /** An {@link EntryRun}, or empty. */
  public final Slice entries = new Slice();

  public void writeTo(WireWriter output) {
    position.writeTo(output.writeVarint(shard));
    if (!position.isPresent()) {
      return;
    }
    output.writeVarint(configurationIndex).writeVarint(appliedIndex).writeBoolean(isFeed);
    if (!isFeed) {
      return;
    }
    output.writeVarint(floorIndex);
    output.writeVarint(tailHashes == null ? 0 : tailHashes.length + 1);
    for (int index = 0; tailHashes != null && index < tailHashes.length; index++) {
      output.writeInt(tailHashes[index]);
    }
    entries.writeDelimited(output.writeBoolean(omitsEntries));
  }

  public void readFrom(WireReader input) {
    shard = input.readVarint32();
    position.readFrom(input);
    if (!position.isPresent()) {
      return;
    }
    configurationIndex = input.readVarint();
    appliedIndex = input.readVarint();
    isFeed = input.readBoolean();
    if (!isFeed) {
      floorIndex = 0;
      tailHashes = null;
      omitsEntries = false;
      entries.wrap(NO_ENTRIES);
      return;
    }
    floorIndex = input.readVarint();
    int hashCount = input.readVarint32() - 1;
    tailHashes = hashCount < 0 ? null : new int[hashCount];
    if (tailHashes != null) {
      Arrays.setAll(tailHashes, _ -> input.readInt());
    }
    omitsEntries = input.readBoolean();
    entries.readDelimited(input);
  }
}
