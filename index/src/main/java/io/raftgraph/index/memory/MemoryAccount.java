package io.raftgraph.index.memory;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.memory.BlockPool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Allocates and counts the native memory of one owner, and of its parent. Thread-safe. */
public final class MemoryAccount {
  /** The blocks of the root account and all of its children. */
  final Map<Long, Long> sizesByAddress;

  private final @Nullable MemoryAccount parent;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryAccount(@Nullable MemoryAccount parent) {
    this.parent = parent;
    sizesByAddress = parent == null ? new ConcurrentHashMap<>() : parent.sizesByAddress;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns uninitialized memory. A block that {@link BlockPool} pools is aligned to its size. */
  public long allocateBlock(long byteCount) {
    long address = BlockPool.SHARED.allocateBlock(byteCount);
    sizesByAddress.put(address, byteCount);
    addBytes(byteCount);
    return address;
  }

  public long allocateZeroedBlock(long byteCount) {
    long address = allocateBlock(byteCount);
    NativeBytes.clearRange(address, byteCount);
    return address;
  }

  /** Zeroes and frees a block, so that no erased data stays in the pool. */
  public void freeBlock(long address) {
    long byteCount = requireNonNull(sizesByAddress.remove(address), "the block is not allocated");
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
