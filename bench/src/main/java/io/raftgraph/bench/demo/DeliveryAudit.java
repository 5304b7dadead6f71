package io.raftgraph.bench.demo;

import io.raftgraph.protocol.v1.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the changes that a consumer received with the writes that were acknowledged.
 * Thread-safe.
 */
final class DeliveryAudit {
  private record EdgeHalf(String key, Change.Operation operation) {}

  private final Set<String> acknowledgedKeys = new HashSet<>();
  private final Set<EdgeHalf> deliveredHalves = new HashSet<>();
  private final Map<Integer, Long> lastSequences = new HashMap<>();
  private final List<String> streamProblems = new ArrayList<>();

  synchronized void recordAcknowledgement(String edgeKey) {
    acknowledgedKeys.add(edgeKey);
  }

  synchronized void recordChange(int shard, Change change) {
    long previous = lastSequences.getOrDefault(shard, 0L);
    lastSequences.put(shard, change.getSequence());
    if (change.getSequence() != previous + 1) {
      streamProblems.add(
          "shard " + shard + " delivered sequence " + change.getSequence() + " after " + previous);
    }
    if (change.hasEdge()
        && !deliveredHalves.add(new EdgeHalf(change.getEdge().getKey(), change.getOperation()))) {
      streamProblems.add(change.getEdge().getKey() + " was delivered twice");
    }
  }

  synchronized int getAcknowledgedCount() {
    return acknowledgedKeys.size();
  }

  synchronized long getChangeCount() {
    return lastSequences.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns the gaps and repeats so far, and the acknowledged edge halves that have not arrived.
   */
  synchronized List<String> listProblems() {
    List<String> problems = new ArrayList<>(streamProblems);
    for (String key : acknowledgedKeys) {
      for (Change.Operation operation :
          List.of(Change.Operation.PUT_OUT_EDGE, Change.Operation.PUT_IN_EDGE)) {
        if (!deliveredHalves.contains(new EdgeHalf(key, operation))) {
          problems.add(operation + " of " + key + " was not delivered");
        }
      }
    }
    return problems;
  }
}
