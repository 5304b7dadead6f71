package io.raftgraph.bolt.connection;

import io.netty.channel.Channel;
import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.bolt.codec.MemoryPool;
import io.raftgraph.bolt.codec.MemoryReservation;
import io.raftgraph.bolt.codec.Request;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The messages that the event loop has received and the connection's thread has not yet taken.
 * While they exceed a limit, the socket is not read. Thread-safe.
 */
final class Inbox {
  private static final int MAX_QUEUED_BYTES = 64 << 10;
  private static final int BYTES_PER_ENTRY = 64;

  /** {@code refusal} replaces a message that was skipped. */
  record Entry(byte[] message, @Nullable BoltFailure refusal) {
    int getTag() {
      return Request.peekTag(message);
    }
  }

  private final Channel channel;
  private final MemoryReservation memory;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final AtomicInteger queuedResetCount = new AtomicInteger();
  private volatile boolean isFull;
  private volatile boolean isClosed;
  private volatile boolean isReaderWaiting;

  Inbox(Channel channel, MemoryPool pool) {
    this.channel = channel;
    this.memory = new MemoryReservation(pool);
  }

  /**
   * Queues {@code entry}. For a {@code RESET}, runs {@code onReset} after {@link #isInterrupted}
   * has become true, and before the entry can be taken.
   */
  void addEntry(Entry entry, Runnable onReset) {
    lock.lock();
    try {
      if (isClosed) {
        return;
      }
      if (entry.getTag() == Request.RESET_TAG) {
        queuedResetCount.incrementAndGet();
        onReset.run();
      }
      entries.add(entry);
      resizeQueue(entry.message.length + BYTES_PER_ENTRY);
    } finally {
      lock.unlock();
    }
  }

  /** Separate from {@link #addEntry}, so that pipelined messages cost one wake-up and one write. */
  void wakeReader() {
    lock.lock();
    try {
      changed.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Returns the next entry without removing it, or null after the timeout or {@link #close}. */
  @Nullable Entry awaitEntry(long timeoutNs) throws InterruptedException {
    lock.lock();
    try {
      long remainingNs = timeoutNs;
      while (entries.isEmpty() && !isClosed && remainingNs > 0) {
        isReaderWaiting = true;
        remainingNs = changed.awaitNanos(remainingNs);
      }
      return entries.peek();
    } finally {
      isReaderWaiting = false;
      lock.unlock();
    }
  }

  /** Removes the entry that {@link #awaitEntry} returned. */
  void removeEntry() {
    lock.lock();
    try {
      Entry entry = entries.poll();
      if (entry != null) {
        if (entry.getTag() == Request.RESET_TAG) {
          queuedResetCount.decrementAndGet();
        }
        resizeQueue(-entry.message.length - BYTES_PER_ENTRY);
      }
    } finally {
      lock.unlock();
    }
  }

  void close() {
    lock.lock();
    try {
      isClosed = true;
      entries.clear();
      memory.releaseAll();
      changed.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether the requests up to a {@code RESET} or the connection's end must not run. */
  boolean isInterrupted() {
    return queuedResetCount.get() > 0 || isClosed;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isReaderWaiting() {
    return isReaderWaiting;
  }

  /** A complete message is never refused: its memory is in use, and now counts against others. */
  private void resizeQueue(long deltaBytes) {
    memory.addBytes(deltaBytes);
    if (isFull != (memory.getByteCount() > MAX_QUEUED_BYTES)) {
      isFull = memory.getByteCount() > MAX_QUEUED_BYTES;
      if (channel.eventLoop().inEventLoop()) {
        updateAutoRead();
      } else {
        channel.eventLoop().execute(this::updateAutoRead);
      }
    }
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(!isFull);
  }
}
