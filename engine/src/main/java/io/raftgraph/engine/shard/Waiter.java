package io.raftgraph.engine.shard;

/**
 * Waits for a condition of a replica. Exactly one method is called, on the replica's loop, possibly
 * at once.
 */
public interface Waiter {
  void onReady();

  /** Called if the replica lost its role, closed, or did not reach the condition in time. */
  void onAborted();

  static Waiter of(Runnable onReady, Runnable onAborted) {
    return new Waiter() {
      @Override
      public void onReady() {
        onReady.run();
      }

      @Override
      public void onAborted() {
        onAborted.run();
      }
    };
  }
}
