package io.raftgraph.graph.state;

import org.jspecify.annotations.Nullable;

/** Observes applied changes of system values, on the thread that applies. */
@FunctionalInterface
public interface SystemValueListener {
  /**
   * Called after the whole entry at {@code index} is applied.
   *
   * @param value null if {@code key} was removed
   */
  void onSystemValueApplied(long index, String key, @Nullable SystemValue value);
}
