package io.raftgraph.bench.cluster;

import io.raftgraph.protocol.v1.NodeStatus;
import io.raftgraph.protocol.v1.StatusResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Sums the growth of the nodes' counters over a series of status samples. */
public final class NodeCounters {
  public static final String CPU_TIME_NS = "process.cpu.time";
  public static final String PEER_MESSAGES = "raftgraph.peer.messages";
  public static final String PEER_BATCHES = "raftgraph.peer.batches";
  public static final String FSYNCS = "raftgraph.wal.fsyncs";

  public static final String ELECTIONS = "raftgraph.elections";

  private final Map<Integer, Map<String, Double>> latestByNode = new HashMap<>();
  private final Map<Integer, Map<String, Double>> totalsByNode = new HashMap<>();

  /** The first sample of a node is its baseline. */
  public void addSample(StatusResponse status) {
    for (NodeStatus node : status.getNodesList()) {
      Map<String, Double> current = node.getCountersMap();
      Map<String, Double> previous =
          current.isEmpty() ? null : latestByNode.put(node.getId(), current);
      if (previous != null) {
        boolean restarted =
            current.getOrDefault(CPU_TIME_NS, 0.0) < previous.getOrDefault(CPU_TIME_NS, 0.0);
        Map<String, Double> nodeTotals =
            totalsByNode.computeIfAbsent(node.getId(), _ -> new HashMap<>());
        current.forEach(
            (name, value) ->
                nodeTotals.merge(
                    name, value - (restarted ? 0 : previous.getOrDefault(name, 0.0)), Double::sum));
      }
    }
  }

  /** Returns the growth so far, summed over the nodes. */
  public Map<String, Double> getTotals() {
    Map<String, Double> totals = new TreeMap<>();
    totalsByNode
        .values()
        .forEach(node -> node.forEach((name, value) -> totals.merge(name, value, Double::sum)));
    return totals;
  }

  /** Returns a copy of the growth so far, by node. */
  public Map<Integer, Map<String, Double>> copyTotalsByNode() {
    Map<Integer, Map<String, Double>> copy = new TreeMap<>();
    totalsByNode.forEach((node, totals) -> copy.put(node, Map.copyOf(totals)));
    return copy;
  }
}
