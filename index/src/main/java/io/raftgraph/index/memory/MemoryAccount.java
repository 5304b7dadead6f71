package io.raftgraph.index.memory;

import io.raftgraph.graph.memory.BlockPool;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Allocates and counts the native memory of one owner, and of its parent. Thread-safe. */
public final class MemoryAccount {
  private final @Nullable MemoryAccount parent;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryAccount(@Nullable MemoryAccount parent) {
    this.parent = parent;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns uninitialized memory. A block that {@link BlockPool} pools is aligned to its size. */
  public long allocateBlock(long byteCount) {
    long address = BlockPool.SHARED.allocateBlock(byteCount);
    addBytes(byteCount);
    return address;
  }

  public long allocateZeroedBlock(long byteCount) {
    long address = allocateBlock(byteCount);
    NativeBytes.clearRange(address, byteCount);
    return address;
  }

  /** Zeroes and frees a block, so that no erased data stays in the pool. */
  public void freeBlock(long address, long byteCount) {
    NativeBytes.clearRange(address, byteCount);
    BlockPool.SHARED.freeBlock(address, byteCount);
    addBytes(-byteCount);
  }

  private void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (parent != null) {
      parent.addBytes(byteCount);
    }
  }
}
