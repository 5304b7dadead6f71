package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskQuery;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongHashSet;

/**
 * Searches for versions of the edge lists of a two-hop traversal, from an account to accounts, that
 * give a recorded vertex set. The answer's Bloom filter rules out nearly all wrong versions of each
 * second-hop list by itself, so few combinations remain. Not thread-safe.
 */
final class TwoHopMatcher {
  /** A hash table that has grown beyond this is replaced, because clearing it would be slow. */
  private static final int MAX_REUSED_SIZE = 32;

  private final NeighborTable firstHop;
  private final NeighborTable secondHop;
  private final boolean excludesStart;
  private final VertexUnion union = new VertexUnion();

  /** Candidate lists: a count, then as many rows of {@link #secondHop}. */
  private final IntArrayList candidates = new IntArrayList();

  /** The offsets of the candidate lists of the present first hop, shortest list first. */
  private final int[] listOffsets =
      new int[Math.max(RiskQuery.DEVICE_LIMIT, RiskQuery.TRANSFER_LIMIT)];

  private int listCount;
  private int excludedVertex;
  private Int2IntHashMap offsetsByNeighbor = new Int2IntHashMap(-1);

  /** Many choices give the same partial union, and this set skips the repeats. */
  private LongHashSet triedUnions = new LongHashSet();

  TwoHopMatcher(NeighborTable firstHop, NeighborTable secondHop, boolean excludesStart) {
    this.firstHop = firstHop;
    this.secondHop = secondHop;
    this.excludesStart = excludesStart;
  }

  boolean matchAnswer(RecordedAnswer answer, int start) {
    excludedVertex = excludesStart ? start : -1;
    candidates.clear();
    if (offsetsByNeighbor.size() > MAX_REUSED_SIZE) {
      offsetsByNeighbor = new Int2IntHashMap(-1);
    }
    offsetsByNeighbor.clear();
    return answer.findVersion(
        firstHop.lists,
        start,
        version -> matchSecondHop(answer, VersionedEdgeLists.getRow(start, version)));
  }

  private boolean matchSecondHop(RecordedAnswer answer, int firstRow) {
    listCount = 0;
    for (int i = 0; i < firstHop.getNeighborCount(firstRow); i++) {
      int offset = listCandidates(answer, firstHop.getNeighbor(firstRow, i));
      if (candidates.getInt(offset) == 0) {
        return false;
      }
      insertList(offset);
    }
    if (triedUnions.size() > MAX_REUSED_SIZE) {
      triedUnions = new LongHashSet();
    }
    triedUnions.clear();
    union.truncateTo(0);
    return findCombination(answer, 0, 0, firstHop.isTruncated(firstRow));
  }

  /** A neighbor that occurs twice in the first hop is expanded once, in one version. */
  private void insertList(int offset) {
    for (int i = 0; i < listCount; i++) {
      if (listOffsets[i] == offset) {
        return;
      }
    }
    int index = listCount++;
    for (;
        index > 0 && candidates.getInt(listOffsets[index - 1]) > candidates.getInt(offset);
        index--) {
      listOffsets[index] = listOffsets[index - 1];
    }
    listOffsets[index] = offset;
  }

  /** Returns the offset of the candidate list of {@code neighbor}. */
  private int listCandidates(RecordedAnswer answer, int neighbor) {
    int offset = candidates.size();
    int existingOffset = offsetsByNeighbor.putIfAbsent(neighbor, offset);
    if (existingOffset >= 0) {
      return existingOffset;
    }
    candidates.addInt(0);
    int oldestVersion = secondHop.lists.getOldestVersion(neighbor, answer);
    int newestVersion = secondHop.lists.getNewestVersion(neighbor, answer.receiveTick);
    for (int version = oldestVersion; version <= newestVersion && answer.consumeStep(); version++) {
      int row = VersionedEdgeLists.getRow(neighbor, version);
      if (passesFilter(answer.digest, row)) {
        candidates.addInt(row);
      }
    }
    candidates.setInt(offset, candidates.size() - offset - 1);
    return offset;
  }

  private boolean passesFilter(AnswerDigest digest, int row) {
    for (int i = 0; i < secondHop.getNeighborCount(row); i++) {
      int vertex = secondHop.getNeighbor(row, i);
      if (vertex != excludedVertex && !digest.mayContainVertex(secondHop.hashNeighbor(vertex))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Chooses a row of each list from {@code listIndex} on. {@code hashSum} covers {@link #union}.
   */
  private boolean findCombination(
      RecordedAnswer answer, int listIndex, long hashSum, boolean truncated) {
    if (listIndex == listCount) {
      return AnswerDigest.completeHash((int) hashSum, truncated) == answer.digest.hash;
    }
    int offset = listOffsets[listIndex];
    int count = candidates.getInt(offset);
    int unionSize = union.getSize();
    for (int i = 1; i <= count && answer.consumeStep(); i++) {
      int row = candidates.getInt(offset + i);
      long nextSum = hashSum + addToUnion(row);
      boolean nextTruncated = truncated || secondHop.isTruncated(row);
      if ((count == 1 || triedUnions.add(nextSum + 2L * listIndex + (nextTruncated ? 1 : 0)))
          && findCombination(answer, listIndex + 1, nextSum, nextTruncated)) {
        return true;
      }
      union.truncateTo(unionSize);
    }
    return false;
  }

  /** Returns the sum of the hashes of the vertices that {@code row} adds. */
  private long addToUnion(int row) {
    long hashSum = 0;
    for (int i = 0; i < secondHop.getNeighborCount(row); i++) {
      int vertex = secondHop.getNeighbor(row, i);
      if (vertex != excludedVertex && union.addVertex(vertex)) {
        hashSum += secondHop.hashNeighbor(vertex);
      }
    }
    return hashSum;
  }
}
