package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Waits, during one term of leadership, until a shard has saved the mirrors that the other shards
 * hold for it. Concurrent waits share their calls. From feature level 2 on, it calls only the
 * sources in which {@link OutboxProbes} have found such mirrors.
 */
public final class InboundFlush {
  /** Outlasts an election. A shard without a majority must not block the others. */
  public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** The wait for an outbox whose shard has answered. Outlasts the retransmission of a batch. */
  public static final long BACKLOG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);

  /** A call to a shard that has long lacked a leader fails at once. */
  static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final class Wait {
    final long number;
    final long deadlineNs;
    final Consumer<BitSet> onEnded;

    /** All earlier sources are flushed. */
    int nextSource;

    Wait(long number, long deadlineNs, Consumer<BitSet> onEnded) {
      this.number = number;
      this.deadlineNs = deadlineNs;
      this.onEnded = onEnded;
    }
  }

  private final EngineLoop loop;
  private final int shard;
  private final OutboxProbes probes;

  /** By source shard: the last wait that began before an answered call. */
  private final long[] flushedNumbers;

  private final BitSet callingSources = new BitSet();
  private final BitSet backloggedSources = new BitSet();

  private final SequencedSet<Wait> waits = new LinkedHashSet<>();

  private long lastNumber;

  InboundFlush(Replica leader, OutboxProbes probes) {
    this.probes = probes;
    loop = leader.getLoop();
    shard = leader.getShard();

    flushedNumbers = new long[leader.getState().getShardCount()];
    flushedNumbers[shard] = Long.MAX_VALUE;
  }

  /**
   * Passes to {@code onEnded} the source shards that did not confirm that the mirrors of all their
   * saved changes are saved here. A source must answer within {@code timeoutNs}. The wait for its
   * backlog ends at the first check after {@code deadlineNs}. The term may have ended by then.
   */
  public void awaitMirrors(long timeoutNs, long deadlineNs, Consumer<BitSet> onEnded) {
    lastNumber = probes.addWait(this);
    Wait wait = new Wait(lastNumber, deadlineNs, onEnded);
    waits.add(wait);
    loop.schedule(flushedNumbers.length == 1 ? 0 : timeoutNs, () -> expireWait(wait));
    for (int source = 0; source < flushedNumbers.length; source++) {
      callSource(source);
    }
  }

  /** The probe began after the wait with {@code number}. */
  void onSourceProbed(int source, long number, BitSet unsavedTargets) {
    if (!needsCall(source)) {
      return;
    }
    if (unsavedTargets.get(shard)) {
      sendCall(source, lastNumber, true);
    } else {
      onCallEnded(source, Math.max(number, flushedNumbers[source]));
    }
  }

  private boolean needsCall(int source) {
    return !waits.isEmpty() && !callingSources.get(source) && flushedNumbers[source] < lastNumber;
  }

  private void callSource(int source) {
    if (!needsCall(source)) {
      return;
    }
    if (probes.isAvailable()) {
      probes.probeSource(source);
    } else {
      sendCall(source, lastNumber, false);
    }
  }

  private void sendCall(int source, long number, boolean awaitsBacklog) {
    callingSources.set(source);
    backloggedSources.set(source, awaitsBacklog);
    ShardCall call =
        ShardCall.of(
            request -> request.writeVarint(shard).writeBoolean(awaitsBacklog),
            reply -> {
              if (reply.readBoolean()) {
                onCallEnded(source, number);
              } else {
                sendCall(source, number, true);
              }
            },
            _ -> loop.schedule(RETRY_DELAY_NS, () -> onCallEnded(source, flushedNumbers[source])));
    long deadlineNs = loop.getNowNs() + (awaitsBacklog ? BACKLOG_TIMEOUT_NS : TIMEOUT_NS);
    loop.getCalls().callLeader(source, MessageType.FLUSH_MIRRORS, deadlineNs, call);
  }

  private void onCallEnded(int source, long flushedNumber) {
    callingSources.clear(source);
    backloggedSources.clear(source);
    flushedNumbers[source] = flushedNumber;
    while (!waits.isEmpty() && isComplete(waits.getFirst())) {
      endWait(waits.getFirst());
    }
    callSource(source);
  }

  private void expireWait(Wait wait) {
    if (waits.contains(wait)
        && loop.getNowNs() - wait.deadlineNs <= 0
        && findUnflushedSources(wait).intersects(backloggedSources)) {
      loop.schedule(TIMEOUT_NS, () -> expireWait(wait));
    } else {
      endWait(wait);
    }
  }

  private void endWait(Wait wait) {
    if (waits.remove(wait)) {
      if (waits.isEmpty()) {
        probes.removeFlush(this);
      }
      wait.onEnded.accept(findUnflushedSources(wait));
    }
  }

  private boolean isComplete(Wait wait) {
    while (wait.nextSource < flushedNumbers.length
        && flushedNumbers[wait.nextSource] >= wait.number) {
      wait.nextSource++;
    }
    return wait.nextSource == flushedNumbers.length;
  }

  private BitSet findUnflushedSources(Wait wait) {
    BitSet sources = new BitSet();
    for (int source = 0; source < flushedNumbers.length; source++) {
      sources.set(source, flushedNumbers[source] < wait.number);
    }
    return sources;
  }
}
