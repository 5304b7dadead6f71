package io.raftgraph.storage.wal;

import io.raftgraph.storage.segment.LogEntry;

/** A change to the persistent state of one shard. */
public sealed interface WalRecord {
  int shard();

  /** Appends {@code entry}, replacing any entries at or after its index. */
  record Append(int shard, LogEntry entry) implements WalRecord {}

  /** Replaces the hard state and the integrity. */
  record SetHardState(int shard, byte[] hardState, ShardIntegrity integrity) implements WalRecord {}

  /**
   * States that the log is committed through the entry ({@code index}, {@code term}). Unless the
   * WAL holds that entry, all its entries are superseded, and segments or a snapshot must reach it.
   */
  record Reset(int shard, long index, long term) implements WalRecord {}

  /** Discards all earlier records of the shard. */
  record Clear(int shard) implements WalRecord {}
}
