package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;

/** What an expansion has read at one of its sources. Edges arrive newest first. */
final class EdgeRead {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** What an ended read has found, apart from the edges after its first. */
  record Summary(
      long number,
      long lastTimestampMs,
      boolean isComplete,
      long firstEdgeHash,
      long firstVersion) {}

  final Expansion expansion;
  final Expansion.Source source;
  final boolean hasInHalves;
  private final long number;
  private long edgeCount;

  /** Unless {@link #isComplete}, only the edges that are newer than this were all returned. */
  private long lastTimestampMs = Long.MAX_VALUE;

  private boolean isComplete;

  // Many reads return one edge, which then needs no entry in a table.
  private long firstEdgeHash;
  private long firstVersion = ElementHashes.MISSING;

  EdgeRead(long number, Expansion expansion, EdgeReads.Selection selection) {
    this.number = number;
    this.expansion = expansion;
    source = selection.source();
    hasInHalves = selection.hasInHalves();
  }

  EdgeRead(Summary summary, Expansion expansion, EdgeReads.Selection selection) {
    this(summary.number(), expansion, selection);
    lastTimestampMs = summary.lastTimestampMs();
    isComplete = summary.isComplete();
    firstEdgeHash = summary.firstEdgeHash();
    firstVersion = summary.firstVersion();
  }

  Summary toSummary() {
    return new Summary(number, lastTimestampMs, isComplete, firstEdgeHash, firstVersion);
  }

  /** Returns false if this read already has its first edge, or is a repeat. */
  boolean trySetFirstEdge(long edgeHash, long version) {
    if (isComplete || firstVersion != ElementHashes.MISSING) {
      return false;
    }
    firstEdgeHash = edgeHash;
    firstVersion = version;
    return true;
  }

  /** Returns {@link ElementHashes#MISSING} unless {@code edgeHash} is that of the first edge. */
  long getVersionIfFirst(long edgeHash) {
    return edgeHash == firstEdgeHash ? firstVersion : ElementHashes.MISSING;
  }

  void countEdge(Edge edge) {
    edgeCount++;
    lastTimestampMs = edge.timestampMs();
  }

  /** Records that the expansion has no further edge of this source. */
  void finish() {
    isComplete |= edgeCount < expansion.limit();
  }

  /** Returns whether the read has returned all edges of its selection. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns a hash of this read together with the edge that has {@code edgeHash}. */
  long getEntryKey(long edgeHash) {
    return edgeHash + number * ODD_MULTIPLIER;
  }

  /** Returns the timestamp below which this read says nothing. */
  long getOldestTimestampMs() {
    return isComplete ? source.window().firstMs() : lastTimestampMs;
  }

  boolean connects(EdgeId id) {
    return expansion.connects(source, id);
  }

  /** Returns whether this read would have returned {@code edge} in that state. */
  boolean selects(Edge edge) {
    return (isComplete || edge.timestampMs() > lastTimestampMs)
        && edge.timestampMs() >= source.window().firstMs()
        && edge.timestampMs() <= source.window().lastMs()
        && connects(edge.id())
        && Condition.meetsAll(edge.properties(), expansion.edgeConditions());
  }
}
