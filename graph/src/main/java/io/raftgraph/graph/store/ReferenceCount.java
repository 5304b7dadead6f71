package io.raftgraph.graph.store;

import java.util.concurrent.atomic.AtomicInteger;

/** A thread-safe count that starts at 1 and runs a cleanup action when it reaches 0. */
final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable cleanup;

  ReferenceCount(Runnable cleanup) {
    this.cleanup = cleanup;
  }

  void retain() {
    addReferences(1);
  }

  void release() {
    if (addReferences(-1) == 0) {
      cleanup.run();
    }
  }

  private int addReferences(int change) {
    int previous = count.getAndUpdate(current -> current == 0 ? 0 : current + change);
    if (previous == 0) {
      throw new IllegalStateException("the last reference was already released");
    }
    return previous + change;
  }
}
