package io.raftgraph.engine.admission;

import org.jspecify.annotations.Nullable;

/** A read or write as a {@link RequestScheduler} sees it. Confined to the scheduler's loop. */
public abstract class ScheduledRequest {
  RequestPriority priority = RequestPriority.LIVE;
  int rank;
  boolean isWrite;

  /** When the request arrived, and from its start on when it started. */
  long timeNs;

  /** The count that includes this request while it is active. */
  @Nullable ActiveCount activeCount;

  /**
   * Sets how the request is scheduled.
   *
   * @param rank as {@code BatchCall.rank}; 0 lets the scheduler choose
   */
  public final void setPriority(RequestPriority priority, int rank) {
    this.priority = priority;
    this.rank = rank;
  }

  /** Gives this request the priority and the rank of {@code parent}. */
  public final void inheritPriority(ScheduledRequest parent) {
    setPriority(parent.priority, parent.rank);
  }

  public final RequestPriority getPriority() {
    return priority;
  }

  /** Runs the request after it was queued. {@link RequestScheduler#finishRequest} must follow. */
  protected abstract void startQueued();

  /** Fails the queued request with {@code OVERLOADED}. */
  protected abstract void refuseQueued();
}
