package io.raftgraph.index.memory;

import java.util.Arrays;

/**
 * A growing sequence of zero-initialized pages. One thread at a time changes it, and any thread may
 * call {@link #getPages}.
 */
public final class PageTable {
  public static final int PAGE_BYTES = 64 << 10;
  public static final int WORDS_PER_PAGE = PAGE_BYTES / Long.BYTES;

  private final MemoryAccount account;
  private volatile long[] pages = new long[0];

  public PageTable(MemoryAccount account) {
    this.account = account;
  }

  /** Returns the address of the word {@code wordIndex} of {@code pages}. */
  public static long getWordAddress(long[] pages, int wordIndex) {
    return pages[wordIndex >>> Integer.numberOfTrailingZeros(WORDS_PER_PAGE)]
        + (long) (wordIndex & (WORDS_PER_PAGE - 1)) * Long.BYTES;
  }

  /** Returns the addresses of the present pages. The array never changes. */
  public long[] getPages() {
    return pages;
  }

  public void ensurePageCount(int pageCount) {
    long[] oldPages = pages;
    if (pageCount > oldPages.length) {
      long[] newPages = Arrays.copyOf(oldPages, pageCount);
      for (int index = oldPages.length; index < pageCount; index++) {
        newPages[index] = account.allocateZeroedBlock(PAGE_BYTES);
      }
      pages = newPages;
    }
  }

  public void freePages() {
    for (long page : pages) {
      account.freeBlock(page);
    }
    pages = new long[0];
  }
}
