package io.raftgraph.graph.state;

import io.raftgraph.protocol.v1.MergeSearch;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The log indexes at which merges have recently created their patterns under a later key than the
 * first; see {@link MergeSearch}. Once the elements before that key are deleted, no version shows
 * such a creation to a merge that searched earlier.
 *
 * <p>A request logs its patterns as one system value, so every replica knows them, and a new leader
 * refuses no merge in vain. They are in no snapshot.
 */
public final class LateMerges {
  public static final String KEY = "merge/late-patterns";

  /** Divided by the number of shards. A pattern takes about 100 bytes. */
  private static final int MAX_PATTERN_COUNT_PER_NODE = 1 << 18;

  private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

  private record Creation(long commitId, long index) {}

  private final int maxPatternCount;

  /** By pattern, oldest first. */
  private final LinkedHashMap<Long, Creation> creations = new LinkedHashMap<>();

  /** The commit ids of a leader's unapplied creations, by pattern. */
  private Map<Long, Long> pendingCommitIds = new HashMap<>();

  /** Creations up to this index may be missing. */
  private long forgottenThroughIndex;

  LateMerges(int shardCount) {
    maxPatternCount = Math.clamp(MAX_PATTERN_COUNT_PER_NODE / shardCount, 1 << 10, 1 << 14);
  }

  /** Records that the state starts from a snapshot that follows a late merge. */
  void forgetEarlierEntries() {
    forgottenThroughIndex = UNKNOWN_INDEX;
  }

  /**
   * Returns whether another commit may have created the pattern of {@code search} since its read.
   */
  boolean conflictsWith(MergeSearch search) {
    Long pendingCommitId = pendingCommitIds.get(search.getPattern());
    if (pendingCommitId != null && pendingCommitId != search.getCommitId()) {
      return true;
    }
    Creation creation = creations.get(search.getPattern());
    return search.hasReadIndex()
        && (search.getReadIndex() < forgottenThroughIndex
            || (creation != null
                && creation.commitId != search.getCommitId()
                && search.getReadIndex() < creation.index));
  }

  /** Returns the system value that the leader must log for {@code commitIdsByPattern}. */
  byte[] addPending(Map<Long, Long> commitIdsByPattern) {
    pendingCommitIds.putAll(commitIdsByPattern);
    WireWriter output = new WireWriter();
    commitIdsByPattern.forEach(
        (pattern, commitId) -> output.writeLong(pattern).writeLong(commitId));
    return output.toByteArray();
  }

  void discardPending() {
    pendingCommitIds = new HashMap<>();
  }

  /** {@code index} is that of the entry, or of a later one. */
  void onEntryApplied(long index) {
    if (forgottenThroughIndex == UNKNOWN_INDEX) {
      forgottenThroughIndex = index - 1;
    }
  }

  /** Follows {@link #onEntryApplied} with the same {@code index}. */
  void onValueApplied(long index, byte[] value) {
    for (WireReader input = new WireReader(value); input.hasRemaining(); ) {
      long pattern = input.readLong();
      long commitId = input.readLong();
      pendingCommitIds.remove(pattern, commitId);
      creations.putLast(pattern, new Creation(commitId, index));
      if (creations.size() > maxPatternCount) {
        forgottenThroughIndex =
            Math.max(forgottenThroughIndex, creations.pollFirstEntry().getValue().index);
      }
    }
  }
}
