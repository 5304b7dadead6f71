package io.raftgraph.engine.shard;

import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.raft.Entry;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link PublishedLog}. It links to its predecessor until it is applied, so the last
 * entry is a consistent view of the unapplied log, which no later truncation changes. Thread-safe.
 */
public final class PublishedEntry {
  /** A larger entry is assumed to change every vertex, so that no read decodes an import. */
  private static final int MAX_DECODED_BYTES = 64 << 10;

  private static final int[] NO_HASHES = {};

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

  /**
   * Returns the low halves of the hashes of the vertices that the unapplied entries after {@code
   * previousIndex} and up to this one change, or null if they may be more than {@code maxCount}.
   */
  public int @Nullable [] listUnappliedHashes(
      long previousIndex, int maxCount, ChangedVertices decoder) {
    IntArrayList result = new IntArrayList();
    PublishedEntry entry = this;
    for (; entry != null && entry.index > previousIndex; entry = entry.previous) {
      int[] hashes = entry.decodeHashes(decoder);
      if (hashes == null || result.size() + hashes.length + index - entry.index > maxCount) {
        return null;
      }
      Arrays.stream(hashes).forEach(result::addInt);
    }
    return result.toIntArray();
  }

  void markApplied() {
    previous = null;
    command = null;
  }

  private boolean mayChangeVertex(long vertexHash, ChangedVertices decoder) {
    int[] hashes = decodeHashes(decoder);
    return hashes == null || ChangedVertices.containsVertex(hashes, vertexHash);
  }

  /** Returns null if the entry is too large to decode. */
  private int @Nullable [] decodeHashes(ChangedVertices decoder) {
    byte[] payload = command;
    if (payload == null) {
      return NO_HASHES;
    }
    int[] hashes = vertexHashes;
    if (hashes == null && EntryCompression.getExpandedLength(payload) <= MAX_DECODED_BYTES) {
      hashes = decoder.decodeHashes(payload);
      vertexHashes = hashes;
    }
    return hashes;
  }
}
