package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskQuery;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * The 20 bytes that are kept of one traversal's answer: a hash of its content, and 128 bits of
 * evidence that guide the checker's search. For a vertex set the evidence is a Bloom filter, and
 * for a cycle it holds the hash of each edge. Accounts with their risks are kept exactly. Reusable;
 * not thread-safe.
 */
public final class AnswerDigest {
  static final int EVIDENCE_LENGTH = 4;
  private static final int HOP_COUNT_INDEX = RiskQuery.MAX_CYCLE_HOPS;

  int hash;
  final int[] evidence = new int[EVIDENCE_LENGTH];

  /** Each is an account's index times {@link RiskQuery#RISK_LEVEL_COUNT}, plus its risk. */
  final IntArrayList accounts = new IntArrayList();

  /** The lag that a follower read reported for each shard; see {@link ShardLags#encodeLag}. */
  final IntArrayList shardLags = new IntArrayList();

  boolean isFromIndex;

  public boolean isFromIndex() {
    return isFromIndex;
  }

  public AnswerDigest clear() {
    shardLags.clear();
    isFromIndex = false;
    accounts.clear();
    hash = 0;
    Arrays.fill(evidence, 0);
    return this;
  }

  /** Adds the next element of an ordered answer: an edge's hash or an aggregate. */
  public void addListElement(long element) {
    hash = (int) Digests.combineHashes(hash, element);
  }

  /** Adds a vertex of an unordered answer. */
  public void addVertex(long vertexHash) {
    hash += (int) vertexHash;
    evidence[(int) (vertexHash >>> 62)] |= getFilterBit(vertexHash);
  }

  /**
   * Adds an account with its {@code risk}. A value out of range makes the checker reject the
   * answer.
   */
  public void addAccount(int index, long risk) {
    if (index < 0
        || index >= Integer.MAX_VALUE / RiskQuery.RISK_LEVEL_COUNT
        || risk < 0
        || risk >= RiskQuery.RISK_LEVEL_COUNT) {
      hash = -1;
    } else {
      accounts.addInt(index * RiskQuery.RISK_LEVEL_COUNT + (int) risk);
    }
  }

  /** Adds the next edge of the cycle that a search found. */
  public void addCycleEdge(long edgeHash) {
    int hopCount = evidence[HOP_COUNT_INDEX]++;
    if (hopCount < RiskQuery.MAX_CYCLE_HOPS) {
      evidence[hopCount] = (int) edgeHash;
    }
  }

  /** Completes the digest. The flag replaces the lowest bit of the hash. */
  public AnswerDigest setTruncated(boolean truncated) {
    hash = completeHash(hash, truncated);
    return this;
  }

  static int completeHash(int hash, boolean truncated) {
    return (hash & ~1) | (truncated ? 1 : 0);
  }

  boolean isTruncated() {
    return (hash & 1) != 0;
  }

  boolean mayContainVertex(long vertexHash) {
    return (evidence[(int) (vertexHash >>> 62)] & getFilterBit(vertexHash)) != 0;
  }

  int getCycleHopCount() {
    return evidence[HOP_COUNT_INDEX];
  }

  private static int getFilterBit(long vertexHash) {
    return 1 << ((int) (vertexHash >>> 57) & 31);
  }
}
