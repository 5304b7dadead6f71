package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.fetch.FetchReply;
import io.raftgraph.engine.stream.fetch.FetchRequest;
import io.raftgraph.engine.stream.fetch.LogScanner;
import io.raftgraph.engine.stream.fetch.SharedStreamState;
import io.raftgraph.engine.stream.fetch.SharedTail;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's access to the {@link SharedTail} of one shard, and its subscriptions that wait there
 * for a change. They share one notification from the replica's loop.
 */
final class TailReader {
  private final EngineLoop loop;
  private final int shard;
  private final SharedStreamState sharedState;
  private final List<Subscription> waitingSubscriptions = new ArrayList<>();
  private final Runnable wakeTask = this::wakeSubscriptions;
  private final Runnable tailListener;

  /** The tail that holds {@code tailListener}. */
  private @Nullable SharedTail observedTail;

  TailReader(EngineLoop loop, int shard, SharedStreamState sharedState) {
    this.loop = loop;
    this.shard = shard;
    this.sharedState = sharedState;
    this.tailListener =
        loop.getNode().getShardLoop(shard).equals(loop) ? wakeTask : () -> loop.execute(wakeTask);
  }

  /**
   * Answers {@code request}, whose position a replica must have verified, without waiting.
   *
   * @param output receives the items of the reply
   * @return null if only a replica can answer
   */
  @Nullable FetchReply readChanges(FetchRequest request, WireWriter output) {
    SharedTail tail = findTail(request);
    if (tail == null) {
      return null;
    }
    long endIndex = tail.getCache().getEndIndex();
    LogScanner scanner = new LogScanner(request);
    try {
      tail.getCache().scanEntries(scanner, output);
    } catch (RuntimeException _) {
      // The fetch that follows reports the error.

      return null;
    }
    if (!scanner.isFull()
        && scanner.getNextIndex() == request.nextIndex()
        && request.nextIndex() != endIndex) {
      return null;
    }
    tail.setReadFlag();
    return new FetchReply(
        scanner.getPosition(),
        scanner.getNextIndex(),
        scanner.isFull() || scanner.getNextIndex() < endIndex
            ? FetchReply.Progress.BEHIND
            : FetchReply.Progress.CAUGHT_UP,
        new Slice().wrap(output));
  }

  /**
   * Wakes {@code subscription} when there may be a change for {@code request}.
   *
   * @return false if the subscription has to wait on a replica instead
   */
  boolean awaitChange(FetchRequest request, Subscription subscription) {
    SharedTail tail = findTail(request);
    if (tail == null || tail.getCache().getEndIndex() < request.nextIndex()) {
      return false;
    }
    if (!tail.equals(observedTail)) {
      observedTail = tail;
      tail.addListener(tailListener);
    }
    if (tail.getCache().getEndIndex() > request.nextIndex()) {
      subscription.wake();
    } else {
      waitingSubscriptions.add(subscription);
    }
    return true;
  }

  /** Returns the index after the local replica's last applied entry, or 0 if it has no tail. */
  long getEndIndex() {
    SharedTail tail = sharedState.tailsByShard().get(shard);
    return tail == null ? 0 : tail.getCache().getEndIndex();
  }

  void wakeForHeartbeats() {
    waitingSubscriptions.stream().filter(Subscription::isHeartbeatDue).forEach(Subscription::wake);
    waitingSubscriptions.removeIf(Subscription::isHeartbeatDue);
  }

  private @Nullable SharedTail findTail(FetchRequest request) {
    SharedTail tail = sharedState.tailsByShard().get(shard);
    return tail != null && tail.canServe(request.position(), request.options(), loop.getNowNs())
        ? tail
        : null;
  }

  private void wakeSubscriptions() {
    observedTail = null;
    waitingSubscriptions.forEach(Subscription::wake);
    waitingSubscriptions.clear();
  }
}
