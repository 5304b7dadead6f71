package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;

/**
 * Runs the continuations of long reads in turn, one per loop cycle. The delay that they add to
 * other work is therefore one slice per cycle, however many there are.
 */
final class SliceScheduler {
  private final EngineLoop loop;
  private final ArrayDeque<Runnable> continuations = new ArrayDeque<>();

  SliceScheduler(EngineLoop loop) {
    this.loop = loop;
  }

  void scheduleSlice(Runnable continuation) {
    if (continuations.isEmpty()) {
      loop.runNextCycle(this::runNextSlice);
    }
    continuations.add(continuation);
  }

  private void runNextSlice() {
    Runnable continuation = continuations.remove();
    if (!continuations.isEmpty()) {
      loop.runNextCycle(this::runNextSlice);
    }
    continuation.run();
  }
}
