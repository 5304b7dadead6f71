package io.raftgraph.graph.state;

import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.store.Slice;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a leader has evaluated but not yet applied: a ring indexed by sequence, with
 * hash chains by element that run from newer to older changes.
 *
 * <p>It refers to the entries' own bytes. A chain ends at the first sequence that is no longer
 * pending, so applying an entry needs no removal from the hash table.
 */
final class PendingChanges {
  /** Returned for a sequence when there is none. */
  static final long NONE = 0;

  private static final int MIN_CAPACITY = 16;
  private static final int MAX_IDLE_CAPACITY = 1 << 15;

  private static final class Slot {
    long elementHash;
    long edgeOwnerHash;
    long olderSequence;
    int offset;
    int length;

    /** Null while the change is in the open entry. */
    byte @Nullable [] payload;
  }

  private final EntryWriter openEntry;
  private final Slice encoded = new Slice();
  private Slot[] slots = new Slot[0];
  private long[] newestSequenceByBucket = new long[0];
  private long firstSequence;
  private long firstOpenSequence;
  private long nextSequence;

  PendingChanges(EntryWriter openEntry, long nextSequence) {
    this.openEntry = openEntry;
    this.firstSequence = nextSequence;
    this.firstOpenSequence = nextSequence;
    this.nextSequence = nextSequence;
    resize(MIN_CAPACITY);
  }

  long getNextSequence() {
    return nextSequence;
  }

  /**
   * Adds the change that was just appended to the open entry.
   *
   * @param edgeOwnerHash for a put of an edge half, the hash of its owner; otherwise 0
   */
  void add(Slice change, long elementHash, long edgeOwnerHash) {
    if (nextSequence - firstSequence == slots.length) {
      resize(2 * slots.length);
    }
    Slot slot = getSlot(nextSequence);
    slot.elementHash = elementHash;
    slot.edgeOwnerHash = edgeOwnerHash;
    slot.offset = change.offset();
    slot.length = change.length();
    linkSlot(nextSequence++);
  }

  /** Returns the sequence of the newest change with {@code elementHash}, or {@link #NONE}. */
  long findNewest(long elementHash) {
    return followChain(newestSequenceByBucket[getBucket(elementHash)], elementHash);
  }

  /** Returns the next older change with the element hash of {@code sequence}, or {@link #NONE}. */
  long findOlder(long sequence) {
    Slot slot = getSlot(sequence);
    return followChain(slot.olderSequence, slot.elementHash);
  }

  /** Scans for the newest edge put before {@code sequence} that has {@code edgeOwnerHash}. */
  long findEdgePutBefore(long sequence, long edgeOwnerHash) {
    for (long candidate = sequence - 1; candidate >= firstSequence; candidate--) {
      if (getSlot(candidate).edgeOwnerHash == edgeOwnerHash) {
        return candidate;
      }
    }
    return NONE;
  }

  /** Returns the encoded change, valid until the next call. */
  Slice getChange(long sequence) {
    Slot slot = getSlot(sequence);
    return encoded.wrap(
        slot.payload == null ? openEntry.array() : slot.payload, slot.offset, slot.length);
  }

  /** Removes the changes from {@code sequence} on, which are all in the open entry. */
  void rollBack(long sequence) {
    while (nextSequence > sequence) {
      Slot slot = getSlot(--nextSequence);
      newestSequenceByBucket[getBucket(slot.elementHash)] = slot.olderSequence;
    }
  }

  void onEntryClosed(byte[] payload) {
    while (firstOpenSequence < nextSequence) {
      getSlot(firstOpenSequence++).payload = payload;
    }
  }

  void discardBefore(long sequence) {
    while (firstSequence < sequence) {
      getSlot(firstSequence++).payload = null;
    }
    if (firstSequence == nextSequence && slots.length > MAX_IDLE_CAPACITY) {
      resize(MIN_CAPACITY);
    }
  }

  private long followChain(long sequence, long elementHash) {
    while (sequence >= firstSequence) {
      Slot slot = getSlot(sequence);
      if (slot.elementHash == elementHash) {
        return sequence;
      }
      sequence = slot.olderSequence;
    }
    return NONE;
  }

  private void resize(int capacity) {
    Slot[] resized = new Slot[capacity];
    for (long sequence = firstSequence; sequence < firstSequence + capacity; sequence++) {
      resized[(int) sequence & (capacity - 1)] =
          sequence < nextSequence ? getSlot(sequence) : new Slot();
    }
    slots = resized;
    newestSequenceByBucket = new long[capacity];
    for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
      linkSlot(sequence);
    }
  }

  private void linkSlot(long sequence) {
    Slot slot = getSlot(sequence);
    int bucket = getBucket(slot.elementHash);
    slot.olderSequence = newestSequenceByBucket[bucket];
    newestSequenceByBucket[bucket] = sequence;
  }

  private Slot getSlot(long sequence) {
    return slots[(int) sequence & (slots.length - 1)];
  }

  private int getBucket(long elementHash) {
    return (int) elementHash & (newestSequenceByBucket.length - 1);
  }
}
