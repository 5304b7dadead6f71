package io.raftgraph.engine.shard;

import com.google.common.primitives.Ints;
import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.raft.Entry;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a {@link PublishedLog}. It links to its predecessor until it is applied, so the last
 * entry is a consistent view of the unapplied log, which no later truncation changes. Thread-safe.
 */
public final class PublishedEntry {
  /** Finds the keys that a data entry changes. */
  public interface KeyDecoder {
    /** Decoders with equal ids return equal keys. */
    long getId();

    int[] decodeKeys(byte[] payload);
  }

  private record DecodedKeys(long decoderId, int[] keys) {}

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

  private volatile @Nullable DecodedKeys decodedKeys;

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
   * Returns the keys that the unapplied entries after {@code previousIndex} and up to this one
   * change, or null if they may be more than {@code maxCount}.
   */
  public int @Nullable [] listUnappliedKeys(long previousIndex, int maxCount, KeyDecoder decoder) {
    int[] result = NO_HASHES;
    PublishedEntry entry = this;
    for (; entry != null && entry.index > previousIndex; entry = entry.previous) {
      int[] keys = entry.decodeKeys(decoder);
      if (keys == null || result.length + keys.length + index - entry.index > maxCount) {
        return null;
      }
      if (keys.length > 0) {
        result = Ints.concat(result, keys);
      }
    }
    return result;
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
  private int @Nullable [] decodeKeys(KeyDecoder decoder) {
    byte[] payload = command;
    if (payload == null) {
      return NO_HASHES;
    }
    DecodedKeys decoded = decodedKeys;
    if (decoded == null || decoded.decoderId() != decoder.getId()) {
      if (EntryCompression.getExpandedLength(payload) > MAX_DECODED_BYTES) {
        return null;
      }
      decoded = new DecodedKeys(decoder.getId(), decoder.decodeKeys(payload));
      decodedKeys = decoded;
    }
    return decoded.keys();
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
