package io.raftgraph.engine.stream;

import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for a number of concurrent steps, then reports success or the first error. */
public final class CompletionCounter {
  private final Runnable onSuccess;
  private final Consumer<ErrorDetail> onFailure;
  private int remainingCount;
  private @Nullable ErrorDetail firstError;

  public CompletionCounter(int stepCount, Runnable onSuccess, Consumer<ErrorDetail> onFailure) {
    this.remainingCount = stepCount;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  public void succeed() {
    finishStep();
  }

  public void fail(ErrorDetail error) {
    if (firstError == null) {
      firstError = error;
    }
    finishStep();
  }

  private void finishStep() {
    if (--remainingCount > 0) {
      return;
    }
    if (firstError == null) {
      onSuccess.run();
    } else {
      onFailure.accept(firstError);
    }
  }
}
