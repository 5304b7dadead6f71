package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.HashMap;
import java.util.Map;

/** Checks that no shard lowers the watermark at or below which it refuses retries. */
final class DeduplicationChecker {
  private record History(int shard, long historyId) {}

  private final Map<History, Long> watermarksByHistory = new HashMap<>();

  /** Checks {@code entry}, which {@code replica} is the first to apply. */
  void checkCommit(Replica replica, Entry entry) {
    long watermarkMs = replica.getState().getOutcomesExpiredThroughMs();
    Long previousMs =
        watermarksByHistory.put(
            new History(replica.getShard(), replica.getHistoryId()), watermarkMs);
    if (previousMs != null && watermarkMs < previousMs) {
      throw new PromiseViolation(
          "P9", "entry", entry.index(), "of shard", replica.getShard(), "lowered the watermark");
    }
  }
}
