package io.raftgraph.graph.store;

/** The reusable result of finding one list in a snapshot. */
final class ListLocation {
  static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  long listOffset;
  long recordBytes;

  /** 0 if the snapshot does not have the list. */
  int recordCount;

  /** An upper bound of the timestamps of the records. */
  long newestMs;

  private final VertexHeader header = new VertexHeader();

  void find(GraphView view, ListId list) {
    ListLocationCache cache = view.locationCache;
    if (cache != null && cache.readLocation(list, this)) {
      return;
    }
    boolean exists =
        header.find(view.getSnapshot(), list.vertex(), list.vertexHash)
            && header.findList(list.listKey());
    listOffset = exists ? header.listOffset : 0;
    recordBytes = exists ? header.recordBytes : 0;
    recordCount = exists ? header.recordCount : 0;
    newestMs = UNKNOWN_TIMESTAMP;
    if (cache != null) {
      cache.writeLocation(list, this);
    }
  }

  /** Returns the estimated size of the first {@code count} records. */
  int estimateBytes(int count) {
    long byteCount = count >= recordCount ? recordBytes : recordBytes * count / recordCount + count;
    return (int) Math.min(byteCount, SnapshotRecordReader.MAX_BATCH_BYTES);
  }

  /** Adds the memory that a search for {@code identityHash} touches first. */
  void addIdentityTargets(SnapshotContent content, long identityHash, CacheLineLoader loader) {
    content.addRange(getIdentityTargetOffset(identityHash), getIdentityTargetBytes(), loader);
  }

  /** Like {@link #addIdentityTargets}, for the page cache. */
  void awaitIdentityTargets(SnapshotContent content, long identityHash) {
    content.awaitRange(getIdentityTargetOffset(identityHash), getIdentityTargetBytes());
  }

  private long getIdentityTargetOffset(long identityHash) {
    if (!ListIndex.isPresent(recordCount)) {
      return listOffset;
    }
    int slot = ListIndex.getHomeSlot(identityHash, ListIndex.getSlotCount(recordCount));
    return PackedArrays.getElementOffset(
        getIdentityTableOffset(), slot, ListIndex.getEntryBits(recordCount));
  }

  private int getIdentityTargetBytes() {
    return ListIndex.isPresent(recordCount) ? 4 * Long.BYTES : estimateBytes(recordCount);
  }

  /** Returns the offset of the identity table of the list's {@link ListIndex}. */
  long getIdentityTableOffset() {
    return listOffset + recordBytes + ListIndex.getBlockOffsetBytes(recordCount, recordBytes);
  }
}
