package io.raftgraph.server.cypher;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all statements and open transactions of a node take. Thread-safe. */
public final class StatementMemory {
  /** A running statement holds a multiple of this, so the memory also bounds their number. */
  private static final long CHUNK_BYTES = 128 << 10;

  /** Reservations above this size leave a quarter of the memory to the smaller ones. */
  private static final long SMALL_BYTES = 1 << 20;

  /** The part that one session or request holds. Not thread-safe. */
  public final class Reservation {
    private long heldBytes;

    /** Holds at least {@code bytes}, and returns the size held. Only growing can throw. */
    public long resize(long bytes) {
      long newBytes = Math.ceilDiv(bytes, CHUNK_BYTES) * CHUNK_BYTES;
      long growth = newBytes - heldBytes;
      long limit = newBytes > SMALL_BYTES ? getMaxReservationBytes() : capacityBytes;
      if (growth != 0 && usedBytes.addAndGet(growth) > limit && growth > 0) {
        usedBytes.addAndGet(-growth);
        throw new CypherException(
            ErrorKind.OVERLOADED,
            "The running statements and open transactions take all of this node's %d bytes of memory for Cypher; retry later"
                .formatted(capacityBytes));
      }
      heldBytes = newBytes;
      return newBytes;
    }
  }

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  StatementMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  long getMaxReservationBytes() {
    return capacityBytes / 4 * 3;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
