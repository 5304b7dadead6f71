package io.raftgraph.graph.outcome;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** An off-heap byte sequence that grows at its tail and is discarded from its head. */
final class ByteQueue implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  private final List<NativeBlock> blocks = new ArrayList<>();
  private long firstBlockPosition;
  private long head;
  private long tail;

  /** Views the last block. Appending through it avoids four dependent cache misses. */
  private final UnsafeBuffer tailBuffer = new UnsafeBuffer();

  ByteQueue() {}

  /** {@code startPosition} must be a multiple of the block size. */
  ByteQueue(long startPosition) {
    firstBlockPosition = startPosition;
    head = startPosition;
    tail = startPosition;
  }

  /** Returns the position of the first byte that is not discarded. Positions are never reused. */
  long getHead() {
    return head;
  }

  long getTail() {
    return tail;
  }

  long getMemoryBytes() {
    return (long) blocks.size() * BLOCK_BYTES;
  }

  void append(byte[] source, int offset, int length) {
    while (length > 0) {
      int blockOffset = (int) (tail % BLOCK_BYTES);
      if (blockOffset == 0) {
        blocks.add(new NativeBlock(BLOCK_BYTES));
        tailBuffer.wrap(blocks.getLast().buffer);
      }
      int byteCount = Math.min(length, BLOCK_BYTES - blockOffset);
      tailBuffer.putBytes(blockOffset, source, offset, byteCount);
      tail += byteCount;
      offset += byteCount;
      length -= byteCount;
    }
  }

  byte[] read(long position, int length) {
    byte[] bytes = new byte[length];
    readInto(position, bytes);
    return bytes;
  }

  void readInto(long position, byte[] target) {
    for (int offset = 0; offset < target.length; ) {
      int blockOffset = (int) ((position + offset) % BLOCK_BYTES);
      int byteCount = Math.min(target.length - offset, BLOCK_BYTES - blockOffset);
      getBlock(position + offset).buffer.getBytes(blockOffset, target, offset, byteCount);
      offset += byteCount;
    }
  }

  void discardBefore(long position) {
    head = position;
    if (head == tail) {
      // An empty queue skips the rest of its last block, so that it holds no memory.
      tail = firstBlockPosition + getMemoryBytes();
      head = tail;
    }
    releaseBlocks((int) ((head - firstBlockPosition) / BLOCK_BYTES));
  }

  /** Returns a read-only queue over the same memory, which another thread may read and close. */
  ByteQueue freeze() {
    ByteQueue frozen = new ByteQueue();
    blocks.forEach(NativeBlock::retain);
    frozen.blocks.addAll(blocks);
    frozen.firstBlockPosition = firstBlockPosition;
    frozen.head = head;
    frozen.tail = tail;
    return frozen;
  }

  void writeTo(OutputStream output) throws IOException {
    for (long position = head; position < tail; position += BLOCK_BYTES) {
      output.write(read(position, (int) Math.min(BLOCK_BYTES, tail - position)));
    }
  }

  @Override
  public void close() {
    releaseBlocks(blocks.size());
  }

  private void releaseBlocks(int count) {
    List<NativeBlock> released = blocks.subList(0, count);
    released.forEach(NativeBlock::release);
    released.clear();
    firstBlockPosition += (long) count * BLOCK_BYTES;
  }

  private NativeBlock getBlock(long position) {
    return blocks.get((int) ((position - firstBlockPosition) / BLOCK_BYTES));
  }
}
