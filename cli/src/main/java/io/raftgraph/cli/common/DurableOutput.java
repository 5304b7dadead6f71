package io.raftgraph.cli.common;

import java.util.concurrent.CompletableFuture;

/** An output that can still lose bytes after their write has returned. */
public interface DurableOutput {
  /** Returns a future that completes once the bytes flushed so far are safe. Does not block. */
  CompletableFuture<?> syncOutput();
}
