package io.raftgraph.server.api;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of responses that clients have not yet read, per connection and per node.
 * Admission control releases a request as soon as it is answered. Thread-safe.
 */
public final class SendBudget {
  /** Smaller responses are not counted, so they cost no atomic operation and are never refused. */
  static final int FREE_BYTES_PER_RESPONSE = 4 << 10;

  /** One connection gets this fraction of the node's budget, so it cannot block the others. */
  private static final int CONNECTION_DIVISOR = 8;

  private final @Nullable SendBudget nodeBudget;
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile boolean hasProgressed = true;

  /** Creates the budget of a node. */
  public SendBudget(long maxBytes) {
    this(null, maxBytes);
  }

  private SendBudget(@Nullable SendBudget nodeBudget, long maxBytes) {
    this.nodeBudget = nodeBudget;
    this.maxBytes = maxBytes;
  }

  /** Returns a budget for one connection or batch stream, whose bytes also count against this. */
  public SendBudget createConnectionBudget() {
    return new SendBudget(this, maxBytes / CONNECTION_DIVISOR);
  }

  /** Returns a budget with the same limit, which sums the budgets that are created from it. */
  public SendBudget createSubtotal() {
    return new SendBudget(this, maxBytes);
  }

  /** Returns whether bytes were reserved at the previous call, and none were released since. */
  public boolean pollStalled() {
    boolean isStalled = !hasProgressed && !isUnused();
    hasProgressed = isUnused();
    return isStalled;
  }

  public boolean isHalfUsed() {
    return usedBytes.get() >= maxBytes / 2;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean isUnused() {
    return usedBytes.get() == 0;
  }

  public boolean isExhausted() {
    return usedBytes.get() >= maxBytes || (nodeBudget != null && nodeBudget.isExhausted());
  }

  /** Counts an unsent response of {@code size} bytes, and returns the argument for release. */
  public int reserve(int size) {
    int reservedBytes = size > FREE_BYTES_PER_RESPONSE ? size : 0;
    addBytes(reservedBytes);
    return reservedBytes;
  }

  public void release(long reservedBytes) {
    addBytes(-reservedBytes);
  }

  private void addBytes(long byteCount) {
    if (byteCount != 0) {
      usedBytes.addAndGet(byteCount);
      if (byteCount < 0 && !hasProgressed) {
        hasProgressed = true;
      }
      if (nodeBudget != null) {
        nodeBudget.addBytes(byteCount);
      }
    }
  }
}
