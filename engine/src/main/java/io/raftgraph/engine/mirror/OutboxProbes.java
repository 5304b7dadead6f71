package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks source shards which of their outboxes are not saved, for all {@link InboundFlush}es of one
 * loop together. The loop has at most one such call per source, however many shards it leads.
 */
final class OutboxProbes {
  private final EngineLoop loop;
  private final Set<InboundFlush> waitingFlushes = new LinkedHashSet<>();
  private final BitSet callingSources = new BitSet();
  private long lastWaitNumber;

  OutboxProbes(EngineLoop loop) {
    this.loop = loop;
  }

  /** Returns whether all nodes answer probes. */
  boolean isAvailable() {
    return loop.getTopology().getFeatureLevel() >= MessageType.LIST_UNSAVED_OUTBOXES.featureLevel();
  }

  /** Passes the results of all probes to {@code flush}, and returns the number of its new wait. */
  long addWait(InboundFlush flush) {
    waitingFlushes.add(flush);
    return ++lastWaitNumber;
  }

  void removeFlush(InboundFlush flush) {
    waitingFlushes.remove(flush);
  }

  /** Does nothing while a probe of {@code source} runs, after which each flush may ask again. */
  void probeSource(int source) {
    if (callingSources.get(source)) {
      return;
    }
    callingSources.set(source);
    long waitNumber = lastWaitNumber;
    loop.getCalls()
        .callLeader(
            source,
            MessageType.LIST_UNSAVED_OUTBOXES,
            loop.getNowNs() + InboundFlush.TIMEOUT_NS,
            ShardCall.of(
                _ -> {},
                reply ->
                    finishProbe(
                        source, waitNumber, BitSet.valueOf(reply.readRaw(reply.remaining()))),
                _ ->
                    loop.schedule(
                        InboundFlush.RETRY_DELAY_NS, () -> finishProbe(source, 0, new BitSet()))));
  }

  /** {@code waitNumber} is that of the last wait that began before the probe, or 0 if it failed. */
  private void finishProbe(int source, long waitNumber, BitSet unsavedTargets) {
    callingSources.clear(source);
    for (InboundFlush flush : List.copyOf(waitingFlushes)) {
      flush.onSourceProbed(source, waitNumber, unsavedTargets);
    }
  }
}
