package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Background tasks on the files of one replica. The files of a closed replica are deleted or
 * quarantined only after these tasks have ended. Owned by the replica's loop.
 */
public final class FileTasks {
  private final EngineLoop loop;
  private int runningCount;
  private @Nullable Runnable onStopped;

  public FileTasks(EngineLoop loop) {
    this.loop = loop;
  }

  public boolean isClosed() {
    return onStopped != null;
  }

  /**
   * Like {@link EngineLoop#runInBackground}, but fails without running once the replica is closed.
   */
  public <T> void run(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    runInPool(Platform.Pool.MAINTENANCE, task, onSuccess, onFailure);
  }

  /** Like {@link #run}, in {@code pool}. */
  public <T> void runInPool(
      Platform.Pool pool, Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    if (onStopped != null) {
      loop.runNextCycle(() -> onFailure.accept(new CancellationException("the replica is closed")));
      return;
    }
    runningCount++;
    loop.runInBackground(
        pool,
        task,
        result -> {
          finishTask();
          onSuccess.accept(result);
        },
        failure -> {
          finishTask();
          onFailure.accept(failure);
        });
  }

  /** Like {@link #run}, for a task without a result. */
  public void execute(Runnable task, Runnable onSuccess, Consumer<Exception> onFailure) {
    run(Executors.callable(task, this), _ -> onSuccess.run(), onFailure);
  }

  void close(Runnable callback) {
    onStopped = callback;
    if (runningCount == 0) {
      callback.run();
    }
  }

  private void finishTask() {
    if (--runningCount == 0 && onStopped != null) {
      onStopped.run();
    }
  }
}
