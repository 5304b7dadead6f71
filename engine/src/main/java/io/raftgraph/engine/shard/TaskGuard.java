package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.protocol.v1.ErrorDetail;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a task on a replica's graph, so that an exception fails the task and not the
 * process. A step that throws must leave the replicated and the pending state unchanged.
 *
 * @param name a noun phrase for {@code status}, such as "the expiry"
 */
public record TaskGuard(Replica replica, String name) {
  /** Returns false if {@code step} threw. */
  public boolean runStep(Runnable step) {
    return runStep(step, null);
  }

  /** Returns false if {@code step} threw; {@code caller} has then been answered. */
  public boolean runStep(Runnable step, @Nullable Caller caller) {
    try {
      if (replica.runOrQuarantine(step)) {
        return true;
      }
      if (caller != null) {
        caller.redirectAmbiguous();
      }
    } catch (RuntimeException e) {
      ErrorDetail error = recordFailure(e);
      if (caller != null) {
        caller.fail(error);
      }
    }
    return false;
  }

  /** Records that {@code cause} ended the task, and returns the error for its client. */
  public ErrorDetail recordFailure(Exception cause) {
    return replica
        .getLoop()
        .getNode()
        .getFailures()
        .recordFailure(name + " of shard " + replica.getShard(), cause);
  }
}
