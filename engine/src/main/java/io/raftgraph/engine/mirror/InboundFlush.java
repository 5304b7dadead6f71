package io.raftgraph.engine.mirror;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Waits, during one term of leadership, until a shard has saved the mirrors that the other shards
 * hold for it. Concurrent waits share their calls.
 */
public final class InboundFlush {
  /** Outlasts an election. A shard without a majority must not block the others. */
  public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** The wait for an outbox whose shard has answered. Outlasts the retransmission of a batch. */
  public static final long BACKLOG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);

  /** A call to a shard that has long lacked a leader fails at once. */
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Wait(long number, long deadlineNs, Consumer<BitSet> onEnded) {}

  /** Runs once the waits through {@code lastNumber} have ended. */
  private record Barrier(long lastNumber, Runnable onReached) {}

  private final EngineLoop loop;
  private final int shard;
  private final int epoch;
  private final PeerHistories histories;

  /** By source shard: the last wait that began before an answered call. */
  private final long[] flushedNumbers;

  private final BitSet callingSources = new BitSet();
  private final BitSet backloggedSources = new BitSet();
  private final BitSet repairingSources = new BitSet();
  private final BitSet unrepairedSources = new BitSet();
  private final SequencedSet<Wait> waits = new LinkedHashSet<>();
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private long lastNumber;
  private boolean isClosed;

  public InboundFlush(Replica leader, PeerHistories histories) {
    this.histories = histories;
    loop = leader.getLoop();
    shard = leader.getShard();
    epoch = leader.getEvaluator().getOverrideState().getEpoch();
    flushedNumbers = new long[leader.getState().getShardCount()];
    flushedNumbers[shard] = Long.MAX_VALUE;
  }

  /**
   * Passes to {@code onEnded} the source shards that did not confirm that the mirrors of all their
   * saved changes are saved here. A source must answer within {@code timeoutNs}. The wait for its
   * backlog ends at the first check after {@code deadlineNs}. The term may have ended by then.
   */
  public void awaitMirrors(long timeoutNs, long deadlineNs, Consumer<BitSet> onEnded) {
    Wait wait = new Wait(++lastNumber, deadlineNs, onEnded);
    waits.add(wait);
    loop.schedule(flushedNumbers.length == 1 ? 0 : timeoutNs, () -> expireWait(wait));
    for (int source = 0; source < flushedNumbers.length; source++) {
      callSource(source);
    }
  }

  /**
   * Runs {@code onFlushed} once {@code source} has confirmed that its mirrors are saved here, and
   * all waits that began before that have ended. Has no timeout; the end of the term may drop it.
   */
  public void awaitSource(int source, Runnable onFlushed) {
    if (isClosed) {
      return;
    }
    callFlush(
        source,
        true,
        _ -> {
          barriers.add(new Barrier(lastNumber, onFlushed));
          runReachedBarriers();
        },
        () -> loop.schedule(TIMEOUT_NS, () -> awaitSource(source, onFlushed)));
  }

  void close() {
    isClosed = true;
  }

  /**
   * Returns whether a source has answered that it may still restore in halves that an override
   * lost.
   */
  public boolean hasRepairingSource() {
    return !repairingSources.isEmpty();
  }

  /**
   * Returns the sources that have answered, and whose in halves may be of writes that they have
   * lost.
   */
  public BitSet getUnrepairedSources() {
    return (BitSet) unrepairedSources.clone();
  }

  /**
   * Updates {@link PeerHistories} with the history of the leader of {@code source}, if it answers.
   */
  public void queryHistory(int source) {
    callFlush(source, false, _ -> {}, () -> {});
  }

  private void callSource(int source) {
    long number = lastNumber;
    if (waits.isEmpty() || callingSources.get(source) || flushedNumbers[source] >= number) {
      return;
    }
    callingSources.set(source);
    sendCall(source, number, false);
  }

  private void sendCall(int source, long number, boolean awaitsBacklog) {
    backloggedSources.set(source, awaitsBacklog);
    callFlush(
        source,
        awaitsBacklog,
        reply -> {
          unrepairedSources.set(source, !isClosed && histories.isRepairPending(source));
          repairingSources.set(
              source,
              HistoryEpochs.needsRepair(epoch, reply.readVarint32())
                  || (unrepairedSources.get(source) && histories.hasSwitched(source)));
          if (reply.readBoolean()) {
            onCallEnded(source, number);
          } else {
            sendCall(source, number, true);
          }
        },
        () -> {
          repairingSources.clear(source);
          unrepairedSources.clear(source);
          loop.schedule(RETRY_DELAY_NS, () -> onCallEnded(source, flushedNumbers[source]));
        });
  }

  private void callFlush(
      int source, boolean awaitsBacklog, Consumer<WireReader> onReply, Runnable onFailure) {
    ShardCall call =
        ShardCall.of(
            request -> request.writeVarint(shard).writeBoolean(awaitsBacklog),
            reply -> {
              histories.observeLeader(source, reply.readVarint(), reply.readVarint());
              onReply.accept(reply);
            },
            _ -> onFailure.run());
    long deadlineNs = loop.getNowNs() + (awaitsBacklog ? BACKLOG_TIMEOUT_NS : TIMEOUT_NS);
    loop.getCalls().callLeader(source, Mirrors.FLUSH_MIRRORS, deadlineNs, call);
  }

  private void onCallEnded(int source, long flushedNumber) {
    callingSources.clear(source);
    backloggedSources.clear(source);
    flushedNumbers[source] = flushedNumber;
    while (!waits.isEmpty() && findUnflushedSources(waits.getFirst()).isEmpty()) {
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
      wait.onEnded.accept(findUnflushedSources(wait));
      runReachedBarriers();
    }
  }

  private void runReachedBarriers() {
    while (!barriers.isEmpty()
        && (waits.isEmpty() || waits.getFirst().number > barriers.getFirst().lastNumber)) {
      barriers.removeFirst().onReached.run();
    }
  }

  private BitSet findUnflushedSources(Wait wait) {
    BitSet sources = new BitSet();
    for (int source = 0; source < flushedNumbers.length; source++) {
      sources.set(source, flushedNumbers[source] < wait.number);
    }
    return sources;
  }
}
