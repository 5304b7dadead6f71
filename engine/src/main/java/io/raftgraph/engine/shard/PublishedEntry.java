package io.raftgraph.engine.shard;

import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.raft.Entry;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link PublishedLog}. It links to its predecessor until it is applied, so the last
 * entry is a consistent view of the unapplied log, which no later truncation changes. Thread-safe.
 */
public final class PublishedEntry {
  /** A larger entry is assumed to change every vertex, so that no read decodes an import. */
  private static final int MAX_DECODED_BYTES = 64 << 10;

  private final long index;
  private final long term;
  private final long configurationIndex;

  // Both are null once the entry is applied.
  private volatile @Nullable PublishedEntry previous;
  private volatile byte @Nullable [] command;

  /** The vertices that {@link #command} changes. The first read that needs them decodes them. */
  private volatile int @Nullable [] vertexHashes;

  private PublishedEntry(long index, long term, long configurationIndex) {
    this.index = index;
    this.term = term;
    this.configurationIndex = configurationIndex;
  }

  static PublishedEntry createApplied(long index, long term, long configurationIndex) {
    return new PublishedEntry(index, term, configurationIndex);
  }

  PublishedEntry createSuccessor(Entry entry) {
    boolean isConfiguration = entry.type() == Entry.CONFIGURATION;
    PublishedEntry successor =
        new PublishedEntry(
            entry.index(), entry.term(), isConfiguration ? entry.index() : configurationIndex);
    successor.previous = this;
    successor.command = entry.type() == Entry.COMMAND ? entry.payload() : null;
    return successor;
  }

  public long getIndex() {
    return index;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the index of the last configuration at or before this entry. */
  public long getConfigurationIndex() {
    return configurationIndex;
  }

  /**
   * Returns whether an unapplied entry that is after neither this one nor {@code target} may change
   * the vertex with {@code vertexHash}.
   */
  public boolean hasUnappliedChange(long vertexHash, LogReport target, ChangedVertices decoder) {
    for (PublishedEntry entry = this; entry != null; entry = entry.previous) {
      if (entry.index <= target.getIndex()
          && entry.term <= target.getTerm()
          && entry.mayChangeVertex(vertexHash, decoder)) {
        return true;
      }
    }
    return false;
  }

  void markApplied() {
    previous = null;
    command = null;
  }

  private boolean mayChangeVertex(long vertexHash, ChangedVertices decoder) {
    byte[] payload = command;
    if (payload == null) {
      return false;
    }
    int[] hashes = vertexHashes;
    if (hashes == null) {
      if (EntryCompression.getExpandedLength(payload) > MAX_DECODED_BYTES) {
        return true;
      }
      hashes = decoder.decodeHashes(payload);
      vertexHashes = hashes;
    }
    return ChangedVertices.containsVertex(hashes, vertexHash);
  }
}
