package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Accepts the renewals that consumer groups still send. A {@link SnapshotPin} needs none. */
final class PinLease {
  private PinLease() {}

  /** Returns null if {@code token} names no pin. */
  static @Nullable PinLease fromToken(EngineLoop unusedLoop, ResumeToken token) {
    return getPinId(token) == 0 ? null : new PinLease();
  }

  void renewOnce(Runnable onDone, Consumer<ErrorDetail> unusedOnFailure) {
    onDone.run();
  }

  static long getPinId(ResumeToken token) {
    return SnapshotPin.getId(token);
  }
}
