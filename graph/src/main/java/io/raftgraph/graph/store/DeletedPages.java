package io.raftgraph.graph.store;

/**
 * Counts the bytes of deleted records in each page of a snapshot, so that a cursor can jump over a
 * long run of them. It may lack deletions, which cursors then skip one by one. Not thread-safe.
 */
final class DeletedPages {
  static final int PAGE_BYTES = 8 << 10;

  private final short[] deletedBytes;

  DeletedPages(long snapshotBytes) {
    deletedBytes = new short[Math.toIntExact(snapshotBytes / PAGE_BYTES + 1)];
  }

  /** Adds the range of one record, which must not have been added before. */
  void addRecord(long offset, int length) {
    long end = offset + length;
    while (offset < end) {
      int page = (int) (offset / PAGE_BYTES);
      int byteCount = (int) Math.min(end - offset, PAGE_BYTES - offset % PAGE_BYTES);
      deletedBytes[page] = (short) (deletedBytes[page] + byteCount);
      offset += byteCount;
    }
  }

  /**
   * Returns the start of the first page, from that of {@code offset} on, that has any other byte.
   */
  long findLivePage(long offset) {
    int page = (int) (offset / PAGE_BYTES);
    while (deletedBytes[page] == PAGE_BYTES) {
      page++;
    }
    return (long) page * PAGE_BYTES;
  }
}
