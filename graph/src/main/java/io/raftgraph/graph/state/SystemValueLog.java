package io.raftgraph.graph.state;

import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.protocol.wire.WireReader;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/** Follows the system values of a shard through its log, without applying the graph's changes. */
public final class SystemValueLog {
  private final int shard;
  private final SystemValueTable values = new SystemValueTable();
  private final EntryReader header = new EntryReader();
  private final EntryDecoder records = new EntryDecoder();
  private long lastVersion;
  private long nextSequence;
  private long loggedTimeMs;

  /** Starts with a copy of the values of {@code state}. */
  public SystemValueLog(ShardState state) {
    shard = state.getShard();
    state
        .listSystemValues("")
        .forEach((key, value) -> values.apply(new SystemValueUpdate(key, value.version(), value)));
    lastVersion = state.getLastSystemValueVersion();
    nextSequence = state.getNextSequence();
    loggedTimeMs = state.getLoggedTimeMs();
  }

  /** Applies the next data entry. */
  public void applyEntry(byte[] payload) {
    ShardState.checkSequence(shard, header.wrap(payload), nextSequence);
    nextSequence = header.nextSequence();
    loggedTimeMs = header.loggedTimeMs();
    records.wrap(payload);
    while (records.nextRecord()) {
      if (!records.isChange() && records.hiddenKind() == HiddenRecord.SYSTEM_VALUE) {
        SystemValueUpdate update =
            SystemValueUpdate.decode(new WireReader(records.hiddenBody().toByteArray()));
        values.apply(update);
        lastVersion = Math.max(lastVersion, update.version());
      }
    }
  }

  public SortedMap<String, SystemValue> listValues(String prefix) {
    return values.list(prefix);
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public long getLoggedTimeMs() {
    return loggedTimeMs;
  }

  /**
   * Returns the payload of a next entry that removes {@code removedKeys} and sets {@code
   * newValues}.
   */
  public byte[] createEntry(List<String> removedKeys, SortedMap<String, byte[]> newValues) {
    EntryWriter entry = new EntryWriter().begin(loggedTimeMs, nextSequence);
    long version = lastVersion;
    for (String key : Stream.concat(removedKeys.stream(), newValues.keySet().stream()).toList()) {
      SystemValueUpdate.of(key, ++version, newValues.get(key))
          .encode(entry.beginRecord(HiddenRecord.SYSTEM_VALUE));
      entry.endRecord();
    }
    return entry.buildPayload();
  }
}
