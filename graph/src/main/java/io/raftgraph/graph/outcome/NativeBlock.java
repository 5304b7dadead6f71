package io.raftgraph.graph.outcome;

import io.raftgraph.graph.memory.BlockPool;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;

/** Uninitialized, reference-counted native memory. */
final class NativeBlock {
  final UnsafeBuffer buffer;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  NativeBlock(int byteCount) {
    buffer = new UnsafeBuffer(BlockPool.SHARED.allocateBlock(byteCount), byteCount);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      BlockPool.SHARED.freeBlock(buffer.addressOffset(), buffer.capacity());
    }
  }
}
