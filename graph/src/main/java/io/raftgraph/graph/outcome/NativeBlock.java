package io.raftgraph.graph.outcome;

import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** Uninitialized, reference-counted native memory. */
final class NativeBlock {
  final UnsafeBuffer buffer;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  NativeBlock(int byteCount) {
    buffer = new UnsafeBuffer(UnsafeApi.allocateMemory(byteCount), byteCount);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      UnsafeApi.freeMemory(buffer.addressOffset());
    }
  }
}
