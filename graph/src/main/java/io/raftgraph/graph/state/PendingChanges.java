package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.store.Slice;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a leader has evaluated but not yet applied: a ring indexed by sequence, with
 * hash chains by element and by the owner of an edge half, which run from newer to older changes.
 *
 * <p>It refers to the entries' own bytes. A chain ends at the first sequence that is no longer
 * pending, so applying an entry needs no removal from the hash table.
 */
final class PendingChanges {
  /** Returned for a sequence when there is none. */
  static final long NONE = 0;

  /** The element hash of a change that no look-up finds. */
  static final long UNINDEXED = 0;

  private static final int MIN_CAPACITY = 16;

  /** A ring that is mostly empty for this many entries is halved, so that it stays in the cache. */
  private static final int SHRINK_ENTRY_COUNT = 256;

  private static final int ELEMENT_HASH = 0;
  private static final int EDGE_OWNER_HASH = 1;
  private static final int OLDER_SEQUENCE = 2;

  /** The sequence of the first change of the entry. */
  private static final int ENTRY_SEQUENCE = 3;

  /** The offset in the entry's payload in the high half, and the length in the low half. */
  private static final int EXTENT = 4;

  private static final int OLDER_OWNER_SEQUENCE = 5;
  private static final int SLOT_LONGS = 6;

  private final EntryWriter openEntry;
  private final int maxIdleCapacity;
  private final Slice encoded = new Slice();
  private int capacity = MIN_CAPACITY;
  private long[] slots = new long[MIN_CAPACITY * SLOT_LONGS];
  private long[] newestSequenceByBucket = new long[MIN_CAPACITY];
  private long[] newestSequenceByOwnerBucket = new long[MIN_CAPACITY];

  /** The payload of each closed entry, at the ring index of its first change. */
  private byte[] @Nullable [] payloads = new byte[MIN_CAPACITY][];

  private long firstSequence;
  private long firstOpenSequence;
  private long nextSequence;
  private int sparseEntryCount;

  PendingChanges(EntryWriter openEntry, long nextSequence, int maxIdleCapacity) {
    this.maxIdleCapacity = maxIdleCapacity;
    this.openEntry = openEntry;
    this.firstSequence = nextSequence;
    this.firstOpenSequence = nextSequence;
    this.nextSequence = nextSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /**
   * Adds the change that was just appended to the open entry.
   *
   * @param edgeOwnerHash for a change of an edge half, the hash of its owner; otherwise 0
   */
  void add(Slice change, long elementHash, long edgeOwnerHash) {
    if (nextSequence - firstSequence == capacity) {
      resize(2 * capacity);
    }
    int slot = getSlot(nextSequence);
    slots[slot + ELEMENT_HASH] = elementHash;
    slots[slot + EDGE_OWNER_HASH] = edgeOwnerHash;
    slots[slot + ENTRY_SEQUENCE] = firstOpenSequence;
    slots[slot + EXTENT] = ((long) change.offset() << Integer.SIZE) | change.length();
    linkSlot(nextSequence++);
  }

  /** Returns the sequence of the newest change with {@code elementHash}, or {@link #NONE}. */
  long findNewest(long elementHash) {
    return followChain(newestSequenceByBucket[getIndex(elementHash)], elementHash);
  }

  /** Returns the next older change with the element hash of {@code sequence}, or {@link #NONE}. */
  long findOlder(long sequence) {
    int slot = getSlot(sequence);
    return followChain(slots[slot + OLDER_SEQUENCE], slots[slot + ELEMENT_HASH]);
  }

  /** Returns whether no later change has the element hash of {@code sequence}. */
  boolean isNewest(long sequence) {
    return findNewest(slots[getSlot(sequence) + ELEMENT_HASH]) == sequence;
  }

  /** Returns the newest change of an edge half whose owner has {@code ownerHash}, or none. */
  long findNewestOfOwner(long ownerHash) {
    return followOwnerChain(newestSequenceByOwnerBucket[getIndex(ownerHash)], ownerHash);
  }

  /** Returns the next older change with the owner hash of {@code sequence}, or {@link #NONE}. */
  long findOlderOfOwner(long sequence) {
    int slot = getSlot(sequence);
    return followOwnerChain(slots[slot + OLDER_OWNER_SEQUENCE], slots[slot + EDGE_OWNER_HASH]);
  }

  /** Returns the encoded change, valid until the next call. */
  Slice getChange(long sequence) {
    Objects.checkIndex(sequence - firstSequence, nextSequence - firstSequence);
    int slot = getSlot(sequence);
    byte[] payload =
        sequence >= firstOpenSequence
            ? openEntry.array()
            : requireNonNull(payloads[getIndex(slots[slot + ENTRY_SEQUENCE])]);
    long extent = slots[slot + EXTENT];
    return encoded.wrap(payload, (int) (extent >>> Integer.SIZE), (int) extent);
  }

  /** Removes the changes from {@code sequence} on, which are all in the open entry. */
  void rollBack(long sequence) {
    while (nextSequence > sequence) {
      int slot = getSlot(--nextSequence);
      if (slots[slot + EDGE_OWNER_HASH] != 0) {
        newestSequenceByOwnerBucket[getIndex(slots[slot + EDGE_OWNER_HASH])] =
            slots[slot + OLDER_OWNER_SEQUENCE];
      }
      if (slots[slot + ELEMENT_HASH] != UNINDEXED) {
        newestSequenceByBucket[getIndex(slots[slot + ELEMENT_HASH])] = slots[slot + OLDER_SEQUENCE];
      }
    }
  }

  /**
   * Replaces each {@link #UNINDEXED} element hash by the result of {@code hasher} for the encoded
   * change.
   */
  void indexAllChanges(ToLongFunction<Slice> hasher) {
    for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
      if (slots[getSlot(sequence) + ELEMENT_HASH] == UNINDEXED) {
        slots[getSlot(sequence) + ELEMENT_HASH] = hasher.applyAsLong(getChange(sequence));
      }
    }
    resize(capacity);
  }

  /** Drops the reference to the entry of the last {@link #getChange}. */
  void releaseBuffers() {
    encoded.release();
  }

  boolean isPending(long sequence) {
    return sequence >= firstSequence;
  }

  void onEntryClosed(byte[] payload) {
    if (firstOpenSequence < nextSequence) {
      payloads[getIndex(firstOpenSequence)] = payload;
      firstOpenSequence = nextSequence;
    }
  }

  /** Removes the oldest closed entry, which ends before {@code endSequence}. */
  void onEntryApplied(long endSequence) {
    sparseEntryCount = nextSequence - firstSequence < capacity / 8 ? sparseEntryCount + 1 : 0;
    if (firstSequence < endSequence) {
      payloads[getIndex(firstSequence)] = null;
      firstSequence = endSequence;
    }
    if (firstSequence == nextSequence && capacity > maxIdleCapacity) {
      resize(MIN_CAPACITY);
    } else if (sparseEntryCount >= SHRINK_ENTRY_COUNT && capacity > MIN_CAPACITY) {
      resize(capacity / 2);
    }
  }

  private long followChain(long sequence, long elementHash) {
    return followChain(sequence, ELEMENT_HASH, elementHash, OLDER_SEQUENCE);
  }

  private long followOwnerChain(long sequence, long ownerHash) {
    return followChain(sequence, EDGE_OWNER_HASH, ownerHash, OLDER_OWNER_SEQUENCE);
  }

  private long followChain(long sequence, int hashField, long hash, int olderField) {
    while (sequence >= firstSequence) {
      int slot = getSlot(sequence);
      if (slots[slot + hashField] == hash) {
        return sequence;
      }
      sequence = slots[slot + olderField];
    }
    return NONE;
  }

  private void resize(int newCapacity) {
    long[] oldSlots = slots;
    byte[] @Nullable [] oldPayloads = payloads;
    capacity = newCapacity;
    sparseEntryCount = 0;
    slots = new long[capacity * SLOT_LONGS];
    payloads = new byte[capacity][];
    newestSequenceByBucket = new long[capacity];
    newestSequenceByOwnerBucket = new long[capacity];
    for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
      int oldIndex = (int) sequence & (oldPayloads.length - 1);
      System.arraycopy(oldSlots, oldIndex * SLOT_LONGS, slots, getSlot(sequence), SLOT_LONGS);
      payloads[getIndex(sequence)] = oldPayloads[oldIndex];
      linkSlot(sequence);
    }
  }

  private void linkSlot(long sequence) {
    int slot = getSlot(sequence);
    if (slots[slot + EDGE_OWNER_HASH] != 0) {
      int ownerBucket = getIndex(slots[slot + EDGE_OWNER_HASH]);
      slots[slot + OLDER_OWNER_SEQUENCE] = newestSequenceByOwnerBucket[ownerBucket];
      newestSequenceByOwnerBucket[ownerBucket] = sequence;
    }
    if (slots[slot + ELEMENT_HASH] == UNINDEXED) {
      return;
    }
    int bucket = getIndex(slots[slot + ELEMENT_HASH]);
    slots[slot + OLDER_SEQUENCE] = newestSequenceByBucket[bucket];
    newestSequenceByBucket[bucket] = sequence;
  }

  private int getSlot(long sequence) {
    return getIndex(sequence) * SLOT_LONGS;
  }

  /** Returns the ring index of a sequence, or the bucket of a hash. */
  private int getIndex(long sequenceOrHash) {
    return (int) sequenceOrHash & (capacity - 1);
  }
}
