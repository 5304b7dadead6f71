package io.raftgraph.index.dictionary;

import static io.raftgraph.index.memory.PageTable.WORDS_PER_PAGE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.memory.MemoryAccount;
import io.raftgraph.index.memory.PageTable;
import java.util.function.Consumer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from the stored ids of one shard's vertices to their {@link KeySlots}. Look-ups take
 * no lock, but need a guard of the dictionary's scope. Only adding and removing a vertex lock.
 *
 * <p>An entry has the hash in its high half, and the slot's index plus 1 in its low half.
 *
 * <p>Event loops add and remove vertices, so each such change does one page of a rehash. Look-ups
 * use the former table until the new one is complete. See journal/index-store.md.
 */
final class DictionaryShard {
  static final int ABSENT = -1;

  private static final long EMPTY = 0;
  private static final long TOMBSTONE = 0xFFFF_FFFFL;
  private static final double MAX_LOAD = 0.8;
  private static final double LOAD_AFTER_REHASH = 0.55;
  private static final double MIN_LOAD = 0.15;

  /** The successor of {@link #table}. It has the entries before {@link #copiedEntryCount}. */
  private final class Rehash {
    final PageTable target = new PageTable(account);
    final int pageCount = (int) (vertexCount / LOAD_AFTER_REHASH / WORDS_PER_PAGE) + 1;
    int copiedEntryCount;
    int insertedEntryCount;

    /** Allocates or copies one page, and returns whether {@link #target} is complete. */
    boolean runStep() {
      target.ensurePageCount(Math.min(pageCount, target.getPages().length + 1));
      if (target.getPages().length < pageCount) {
        return false;
      }
      // Positions ascend with the hashes in both tables, so the copy is nearly sequential.
      long[] pages = tablePages;
      int entryCount = pages.length * WORDS_PER_PAGE;
      int end = Math.min(entryCount, copiedEntryCount + WORDS_PER_PAGE);
      for (; copiedEntryCount < end; copiedEntryCount++) {
        long entry = readEntry(pages, copiedEntryCount);
        if (entry != EMPTY && entry != TOMBSTONE) {
          addEntry(entry);
        }
      }
      return end == entryCount;
    }

    void addEntry(long entry) {
      insertEntry(target.getPages(), entry);
      insertedEntryCount++;
    }
  }

  final KeySlots slots;

  private final MemoryAccount account;

  /** Runs its argument once no thread can read what is now unreachable. */
  private final Consumer<Runnable> retirer;

  private PageTable table;

  /** The pages of {@link #table}; empty before the first vertex. */
  private volatile long[] tablePages;

  private volatile int vertexCount;

  /** Includes tombstones. */
  private int usedEntryCount;

  private @Nullable Rehash rehash;

  DictionaryShard(MemoryAccount account, int maxVertexCount, Consumer<Runnable> retirer) {
    this.account = account;
    this.retirer = retirer;
    slots = new KeySlots(account, maxVertexCount);
    table = new PageTable(account);
    tablePages = table.getPages();
  }

  int getVertexCount() {
    return vertexCount;
  }

  /** Returns the index of {@code storedId}, or {@link #ABSENT}. */
  int findIndex(int hash, Slice storedId) {
    long[] pages = tablePages;
    if (pages.length == 0) {
      return ABSENT;
    }
    for (int position = getHome(pages, hash); ; position = getNext(pages, position)) {
      long entry = readEntry(pages, position);
      if (entry == EMPTY) {
        return ABSENT;
      }
      if (getHash(entry) == hash
          && entry != TOMBSTONE
          && slots.hasStoredId(getIndex(entry), storedId)) {
        return getIndex(entry);
      }
    }
  }

  /** Returns the address of the first entry that a look-up of {@code hash} reads, or 0. */
  long findHomeAddress(int hash) {
    long[] pages = tablePages;
    return pages.length == 0 ? 0 : PageTable.getWordAddress(pages, getHome(pages, hash));
  }

  /** Returns the first index with {@code hash}, or {@link #ABSENT}, without reading its slot. */
  int guessIndex(int hash) {
    long[] pages = tablePages;
    if (pages.length == 0) {
      return ABSENT;
    }
    for (int position = getHome(pages, hash); ; position = getNext(pages, position)) {
      long entry = readEntry(pages, position);
      if (entry == EMPTY || (getHash(entry) == hash && entry != TOMBSTONE)) {
        return getIndex(entry);
      }
    }
  }

  /** Adds a reference to {@code storedId}, which may be new, and returns its index. */
  int acquireIndex(int hash, Slice storedId) {
    int index = findIndex(hash, storedId);
    return index != ABSENT && tryAddReference(index) ? index : acquireWithLock(hash, storedId);
  }

  /** Removes a reference, and returns whether the caller must call {@link #removeIfUnused}. */
  boolean releaseIndex(int index) {
    return UnsafeApi.getAndAddInt(null, slots.getCountAddress(index), -1) == 1;
  }

  /** The caller has held a guard since before {@link #releaseIndex}, so the slot is not reused. */
  synchronized void removeIfUnused(int index, int hash) {
    if (!UnsafeApi.compareAndSetInt(null, slots.getCountAddress(index), 0, KeySlots.REMOVED)) {
      return;
    }
    long entry = createEntry(hash, index);
    int position = removeEntry(tablePages, entry);
    if (rehash != null && position < rehash.copiedEntryCount) {
      removeEntry(rehash.target.getPages(), entry);
    }
    vertexCount = vertexCount - 1;
    retirer.accept(() -> freeSlot(index));
    advanceRehash();
  }

  synchronized void freeMemory() {
    if (rehash != null) {
      rehash.target.freePages();
      rehash = null;
    }
    table.freePages();
    tablePages = table.getPages();
    slots.freeMemory();
  }

  private boolean tryAddReference(int index) {
    long address = slots.getCountAddress(index);
    while (true) {
      int count = UnsafeApi.getIntVolatile(null, address);
      if (count == KeySlots.REMOVED) {
        return false;
      }
      if (UnsafeApi.compareAndSetInt(null, address, count, Math.incrementExact(count))) {
        return true;
      }
    }
  }

  private synchronized int acquireWithLock(int hash, Slice storedId) {
    int index = findIndex(hash, storedId);
    if (index != ABSENT && tryAddReference(index)) {
      return index;
    }
    advanceRehash();
    index = slots.addSlot(storedId);
    long entry = createEntry(hash, index);
    int position = insertEntry(tablePages, entry);
    if (rehash != null && position < rehash.copiedEntryCount) {
      rehash.addEntry(entry);
    }
    usedEntryCount++;
    vertexCount = vertexCount + 1;
    return index;
  }

  private synchronized void freeSlot(int index) {
    slots.freeSlot(index);
  }

  /** A rehash takes a few steps per page, in which the load of neither table changes notably. */
  private void advanceRehash() {
    if (rehash == null && needsRehash()) {
      rehash = new Rehash();
    }
    if (rehash != null && rehash.runStep()) {
      PageTable oldTable = table;
      table = rehash.target;
      usedEntryCount = rehash.insertedEntryCount;
      rehash = null;
      tablePages = table.getPages();
      if (oldTable.getPages().length > 0) {
        retirer.accept(oldTable::freePages);
      }
    }
  }

  private boolean needsRehash() {
    int capacity = tablePages.length * WORDS_PER_PAGE;
    return usedEntryCount >= MAX_LOAD * capacity
        || (tablePages.length > 1 && vertexCount < MIN_LOAD * capacity);
  }

  /** Returns the position of the entry. */
  @CanIgnoreReturnValue
  private static int insertEntry(long[] pages, long entry) {
    int position = findPosition(pages, getHash(entry), EMPTY);
    UnsafeApi.putLongRelease(null, PageTable.getWordAddress(pages, position), entry);
    return position;
  }

  /** Returns the position that the entry had. */
  @CanIgnoreReturnValue
  private static int removeEntry(long[] pages, long entry) {
    int position = findPosition(pages, getHash(entry), entry);
    UnsafeApi.putLongVolatile(null, PageTable.getWordAddress(pages, position), TOMBSTONE);
    return position;
  }

  /** {@code entry} must occur at or after the home of {@code hash}. */
  private static int findPosition(long[] pages, int hash, long entry) {
    int position = getHome(pages, hash);
    while (readEntry(pages, position) != entry) {
      position = getNext(pages, position);
    }
    return position;
  }

  private static long readEntry(long[] pages, int position) {
    return UnsafeApi.getLongVolatile(null, PageTable.getWordAddress(pages, position));
  }

  private static int getHome(long[] pages, int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * pages.length * WORDS_PER_PAGE) >>> Integer.SIZE);
  }

  private static int getNext(long[] pages, int position) {
    return position + 1 == pages.length * WORDS_PER_PAGE ? 0 : position + 1;
  }

  private static long createEntry(int hash, int index) {
    return ((long) hash << Integer.SIZE) | (index + 1L);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int getIndex(long entry) {
    return (int) entry - 1;
  }
}
