package io.raftgraph.testing.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Interleaves blocking tasks deterministically. Each has a thread, but only one thread runs at any
 * time, and it yields only in {@link #tryYieldUntil}.
 */
final class Coroutines {
  private static final class Coroutine {
    final Semaphore resumption = new Semaphore(0);
    final Semaphore suspension = new Semaphore(0);
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    BooleanSupplier condition = () -> true;
  }

  private static final ScopedValue<Coroutine> CURRENT = ScopedValue.newInstance();

  private Coroutines() {}

  /** Runs {@code tasks} to their ends. {@code runUntil} advances time while all of them wait. */
  static void runAll(List<Runnable> tasks, Consumer<BooleanSupplier> runUntil) {
    List<Coroutine> all = tasks.stream().map(Coroutines::startCoroutine).toList();
    List<Coroutine> pending = new ArrayList<>(all);
    while (!pending.isEmpty()) {
      runUntil.accept(() -> pending.stream().anyMatch(next -> next.condition.getAsBoolean()));
      for (Coroutine next : pending) {
        if (next.condition.getAsBoolean()) {
          next.resumption.release();
          next.suspension.acquireUninterruptibly();
        }
      }
      pending.removeIf(coroutine -> coroutine.result.isDone());
    }
    all.forEach(coroutine -> coroutine.result.join());
  }

  /** Returns false at once unless the caller is a task of {@link #runAll}. */
  static boolean tryYieldUntil(BooleanSupplier condition) {
    if (!CURRENT.isBound()) {
      return false;
    }
    Coroutine current = CURRENT.get();
    current.condition = condition;
    current.suspension.release();
    current.resumption.acquireUninterruptibly();
    return true;
  }

  private static Coroutine startCoroutine(Runnable task) {
    Coroutine coroutine = new Coroutine();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              coroutine.resumption.acquireUninterruptibly();
              try {
                ScopedValue.where(CURRENT, coroutine).run(task);
                coroutine.result.complete(true);
              } catch (RuntimeException | Error e) {
                coroutine.result.completeExceptionally(e);
              } finally {
                coroutine.suspension.release();
              }
            });
    return coroutine;
  }
}
