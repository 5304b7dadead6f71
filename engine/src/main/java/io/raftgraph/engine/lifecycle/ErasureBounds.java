package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.SystemValue;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Logs, during one term, the version bound of each source shard that did not answer at the start of
 * an erasure, as soon as it answers. Later edges from that shard then survive.
 */
final class ErasureBounds {
  private final Replica leader;
  private final Mirrors mirrors;
  private final long term;

  /** The versions of the system values of the erasures that lack a bound. */
  private final Map<String, Long> versionsByKey = new TreeMap<>();

  private boolean isFlushing;

  ErasureBounds(Replica leader, Mirrors mirrors) {
    this.leader = leader;
    this.mirrors = mirrors;
    this.term = leader.getTerm();
  }

  void updateDeletion(String key, @Nullable SystemValue value) {
    if (value == null || Deletion.decode(value.bytes()).getUnflushedShards().findAny().isEmpty()) {
      versionsByKey.remove(key);
      return;
    }
    versionsByKey.put(key, value.version());
    if (!isFlushing) {
      isFlushing = true;
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    leader.getLoop().runNextCycle(this::startFlush);
  }

  private void startFlush() {
    isFlushing = isLeading() && !versionsByKey.isEmpty();
    if (!isFlushing) {
      return;
    }
    Map<String, Long> earlierErasures = new TreeMap<>(versionsByKey);
    mirrors
        .getInboundFlush(leader)
        .awaitMirrors(
            InboundFlush.TIMEOUT_NS,
            leader.getLoop().getNowNs() + InboundFlush.BACKLOG_TIMEOUT_NS,
            unflushedShards ->
                leader.awaitWritable(
                    Waiter.of(
                        () -> logBounds(earlierErasures, unflushedShards), this::scheduleFlush)));
  }

  private void logBounds(Map<String, Long> erasures, BitSet unflushedShards) {
    if (!isLeading()) {
      return;
    }
    erasures.forEach(
        (key, version) -> leader.getEvaluator().boundErasure(key, version, unflushedShards));
    leader.awaitCommit(Waiter.of(this::scheduleFlush, this::scheduleFlush));
  }

  private boolean isLeading() {
    return leader.isLeader() && leader.getTerm() == term;
  }
}
