package io.raftgraph.index.record;

import static io.raftgraph.index.memory.PageTable.WORDS_PER_PAGE;

import io.raftgraph.index.memory.References;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Finds the records of all shards in the versions that one reader has pinned. It copies the page
 * addresses to one array, so that a look-up follows no object reference.
 */
public final class PinnedRecords {
  private static final long[] NO_PAGES = {};
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(WORDS_PER_PAGE);

  /** A record's directory and a short row. */
  private static final int ROW_BYTES = 24;

  private final int shardBits;

  // By shard.
  private final long[][] headPages;
  private final long[] versions;

  /** By the number of a head page followed by the bits of its shard: its address, or 0. */
  private long[] pageAddresses = NO_PAGES;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** The low {@code shardBits} of a vertex id are its shard. */
  public PinnedRecords(int shardBits) {
    this.shardBits = shardBits;
    headPages = new long[1 << shardBits][];
    versions = new long[1 << shardBits];
    Arrays.fill(headPages, NO_PAGES);
  }

  @SuppressWarnings("ReferenceEquality")
  public void pinVersion(int shard, long[] pages, long version) {
    versions[shard] = version;
    if (headPages[shard] != pages) {
      replacePages(shard, pages);
    }
  }

  /** Makes all records of {@code shard} absent. */
  public void unpinShard(int shard) {
    pinVersion(shard, NO_PAGES, 0);
  }

  /** Returns the record of {@code vertex}, or NULL, as it does for a negative id. */
  public long findRecord(int vertex) {
    long address = findHeadAddress(pageAddresses, shardBits, vertex);
    return address == 0
        ? References.NULL
        : resolveHead(UnsafeApi.getLongAcquire(null, address), vertex);
  }

  /**
   * Stores {@link #findRecord} of {@code count} vertices from {@code start} on in {@code records},
   * and loads their rows. Each loop has only independent loads, so that their misses overlap.
   */
  public void loadRecords(int[] vertices, int start, int count, long[] records) {
    long[] pages = pageAddresses;
    int bits = shardBits;
    for (int item = 0; item < count; item++) {
      long address = findHeadAddress(pages, bits, vertices[start + item]);
      records[item] = address == 0 ? References.NULL : UnsafeApi.getLongAcquire(null, address);
    }
    int sum = 0;
    for (int item = 0; item < count; item++) {
      long record = resolveHead(records[item], vertices[start + item]);
      records[item] = record;
      if (record != References.NULL) {
        long address = References.getAddress(record);
        sum += UnsafeApi.getByte(address) + UnsafeApi.getByte(address + ROW_BYTES - 1);
      }
    }
    loadedSum += sum;
  }

  private long resolveHead(long head, int vertex) {
    return RecordTable.isNode(head)
        ? RecordTable.resolveHead(head, versions[vertex & ((1 << shardBits) - 1)])
        : head;
  }

  private static long findHeadAddress(long[] pages, int shardBits, int vertex) {
    int shardMask = (1 << shardBits) - 1;
    int slot = (vertex >> PAGE_BITS & ~shardMask) | (vertex & shardMask);
    long page = slot >= 0 && slot < pages.length ? pages[slot] : 0;
    return page == 0 ? 0 : page + (vertex >>> shardBits & (WORDS_PER_PAGE - 1)) * (long) Long.BYTES;
  }

  private void replacePages(int shard, long[] pages) {
    if (pages.length << shardBits > pageAddresses.length) {
      pageAddresses = Arrays.copyOf(pageAddresses, pages.length << shardBits);
    }
    for (int page = 0; page < Math.max(pages.length, headPages[shard].length); page++) {
      pageAddresses[page << shardBits | shard] = page < pages.length ? pages[page] : 0;
    }
    headPages[shard] = pages;
  }
}
