package io.raftgraph.client;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one connection, in the order of their ids. Consecutive ids share a block,
 * so that a response finds its call without the cache misses of a hash entry. Not thread-safe.
 */
final class SentCalls extends AbstractCollection<PendingCall> {
  private static final int BLOCK_SIZE = 128;

  private static final class Block {
    final @Nullable PendingCall[] calls = new PendingCall[BLOCK_SIZE];
    int callCount;

    /** All earlier calls are removed. */
    int startIndex;

    /** No later call is added yet. */
    int endIndex;
  }

  /** By call id divided by {@link #BLOCK_SIZE}. Only the block of the next id may be empty. */
  private final Map<Long, Block> blocks = new LinkedHashMap<>();

  private long nextCallId = 1;
  private int callCount;
  private int readCount;

  /** Adds {@code call} and returns its id, which is positive and never reused. */
  long addCall(PendingCall call) {
    Block block = blocks.computeIfAbsent(nextCallId / BLOCK_SIZE, number -> new Block());
    block.calls[(int) (nextCallId % BLOCK_SIZE)] = call;
    block.callCount++;
    block.endIndex = (int) (nextCallId % BLOCK_SIZE) + 1;
    callCount++;
    readCount += call.isRead() ? 1 : 0;
    return nextCallId++;
  }

  /** Removes and returns the call with {@code callId}, if there is one. */
  @Nullable PendingCall removeCall(long callId) {
    Block block = callId > 0 ? blocks.get(callId / BLOCK_SIZE) : null;
    PendingCall call = block == null ? null : block.calls[(int) (callId % BLOCK_SIZE)];
    if (block != null && call != null) {
      block.calls[(int) (callId % BLOCK_SIZE)] = null;
      while (block.startIndex < block.endIndex && block.calls[block.startIndex] == null) {
        block.startIndex++;
      }
      callCount--;
      readCount -= call.isRead() ? 1 : 0;
      if (--block.callCount == 0 && callId / BLOCK_SIZE != nextCallId / BLOCK_SIZE) {
        blocks.remove(callId / BLOCK_SIZE);
      }
    }
    return call;
  }

  boolean hasRead() {
    return readCount > 0;
  }

  @Override
  public int size() {
    return callCount;
  }

  @Override
  public Iterator<PendingCall> iterator() {
    return callCount == 0 ? Collections.emptyIterator() : new CallIterator();
  }

  private final class CallIterator implements Iterator<PendingCall> {
    private final Iterator<Long> blockNumbers = new ArrayList<>(blocks.keySet()).iterator();
    private @Nullable PendingCall[] calls = new PendingCall[0];
    private long firstCallId;
    private int index;
    private int endIndex;
    private long lastCallId;

    @Override
    public boolean hasNext() {
      while (index == endIndex || calls[index] == null) {
        if (index < endIndex) {
          index++;
        } else if (blockNumbers.hasNext()) {
          Long number = blockNumbers.next();
          Block block = requireNonNull(blocks.get(number));
          calls = block.calls;
          firstCallId = number * BLOCK_SIZE;
          index = block.startIndex;
          endIndex = block.endIndex;
        } else {
          return false;
        }
      }
      return true;
    }

    @Override
    public PendingCall next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      lastCallId = firstCallId + index;
      return requireNonNull(calls[index++]);
    }

    @Override
    public void remove() {
      removeCall(lastCallId);
    }
  }
}
