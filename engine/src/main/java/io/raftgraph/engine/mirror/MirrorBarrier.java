package io.raftgraph.engine.mirror;

import io.raftgraph.engine.shard.Waiter;

/** Waits until several target shards have saved what their outboxes held at one moment. */
final class MirrorBarrier {
  private final Waiter waiter;
  private final long deadlineNs;

  /** Starts at 1, for the caller that is still adding targets. */
  private int remainingCount = 1;

  MirrorBarrier(Waiter waiter, long deadlineNs) {
    this.waiter = waiter;
    this.deadlineNs = deadlineNs;
  }

  void addTarget(MirrorChannel channel) {
    if (channel.awaitTail(this)) {
      remainingCount++;
    }
  }

  void onTargetSaved() {
    if (--remainingCount == 0) {
      waiter.onReady();
    }
  }

  void abort() {
    if (remainingCount > 0) {
      remainingCount = 0;
      waiter.onAborted();
    }
  }

  boolean isExpired(long nowNs) {
    return nowNs - deadlineNs > 0;
  }
}
