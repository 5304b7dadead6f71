package io.raftgraph.client.stream;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The shards that a consumer follows: a fixed set, or those that its group assigns. */
interface ShardSet {
  /**
   * Starts the subscriptions.
   *
   * @param onStarted called once every shard has its start position
   * @param onEnded called once every stream has ended
   */
  void start(Runnable onStarted, Runnable onEnded);

  /** Stops the subscriptions and calls {@code onStopped} after the last call of the handler. */
  void stop(Runnable onStopped);

  /** Runs {@code action} when the {@code future} of each of {@code items} has completed. */
  static <T> void runAfterAll(
      Collection<T> items, Function<T, CompletableFuture<?>> future, Runnable action) {
    CompletableFuture.allOf(items.stream().map(future).toArray(CompletableFuture<?>[]::new))
        .thenRun(action);
  }
}
