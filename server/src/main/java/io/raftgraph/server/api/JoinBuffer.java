package io.raftgraph.server.api;

import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The buffer in which a loop's {@link MultiRead}s join their results in turn, so that it stays in
 * the processor's cache. Completing one call can complete another, which then gets its own.
 */
final class JoinBuffer {
  private static final int CAPACITY_BYTES = 64 << 10;

  /** For a few bytes, which are copied before any other call completes. */
  final WireWriter literals = new WireWriter();

  private @Nullable WireWriter idleWriter = new WireWriter(CAPACITY_BYTES);

  WireWriter acquireWriter(int byteCount) {
    WireWriter writer = idleWriter;
    if (writer == null || byteCount > CAPACITY_BYTES) {
      return new WireWriter(byteCount);
    }
    idleWriter = null;
    return writer.clear();
  }

  void releaseWriter(WireWriter writer) {
    if (writer.array().length == CAPACITY_BYTES) {
      idleWriter = writer;
    }
  }
}
