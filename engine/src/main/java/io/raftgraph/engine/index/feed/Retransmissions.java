package io.raftgraph.engine.index.feed;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which probes of one part ask for entries again. A node is asked once per round trip:
 * behind a slow link, a request in every probe would fill the link with copies. Thread-safe.
 */
final class Retransmissions {
  private final Set<Integer> dueNodeIds = new HashSet<>();

  /** The round of the last request to each node whose reports have left the part behind since. */
  private final Map<Integer, Long> requestRoundsByNode = new HashMap<>();

  /** Whether either collection has an element. Spares the usual probe and report the monitor. */
  private volatile boolean hasGap;

  /** Records whether a report was asked for entries, and still left the part behind its sender. */
  void recordReport(int nodeId, long round, boolean isBehind) {
    if (!isBehind && !hasGap) {
      return;
    }
    synchronized (this) {
      if (!isBehind) {
        dueNodeIds.remove(nodeId);
        requestRoundsByNode.remove(nodeId);
      } else if (round >= requestRoundsByNode.getOrDefault(nodeId, 0L)) {
        dueNodeIds.add(nodeId);
      }
      hasGap = !dueNodeIds.isEmpty() || !requestRoundsByNode.isEmpty();
    }
  }

  /** Returns whether the probe of {@code round} to {@code nodeId} asks for a retransmission. */
  boolean takeRequest(int nodeId, long round) {
    if (!hasGap) {
      return false;
    }
    synchronized (this) {
      boolean isDue = dueNodeIds.remove(nodeId);
      if (isDue) {
        requestRoundsByNode.put(nodeId, round);
      }
      return isDue;
    }
  }
}
