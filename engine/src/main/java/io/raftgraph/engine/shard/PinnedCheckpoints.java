package io.raftgraph.engine.shard;

import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/**
 * The checkpoints that streams read as snapshots. Every replica writes such a checkpoint even if a
 * later one is due, and keeps its file for as long as a pin names its index.
 */
public final class PinnedCheckpoints {
  private PinnedCheckpoints() {}

  public static NavigableSet<Long> listIndexes(ShardState state) {
    NavigableSet<Long> indexes = new TreeSet<>();
    if (state.hasSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX)) {
      state
          .listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX)
          .values()
          .forEach(pin -> indexes.add(readIndex(pin)));
    }
    return indexes;
  }

  /**
   * Deletes the pins whose index passes {@code filter}, and returns whether there were any.
   * Requires {@link Replica#isWritable}.
   */
  public static boolean deletePins(Replica leader, LongPredicate filter) {
    List<String> keys =
        leader.getEvaluator().listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX).entrySet().stream()
            .filter(pin -> filter.test(readIndex(pin.getValue())))
            .map(Map.Entry::getKey)
            .toList();
    keys.forEach(key -> leader.getEvaluator().setSystemValue(key, null));
    return !keys.isEmpty();
  }

  private static long readIndex(SystemValue pin) {
    return new WireReader(pin.bytes()).readLong();
  }
}
