package io.raftgraph.graph.store;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Samples the entries of a large {@link VertexHeader}, so that finding a list reads about one part
 * of it. Immutable.
 */
final class HeaderIndex {
  record Sample(long entryOffset, long listOffset) {}

  private final NavigableMap<Slice, Sample> samplesByListKey = new TreeMap<>();

  /** Reads all entries of {@code header}, which has at least one. */
  HeaderIndex(VertexHeader header) {
    header.rewindLists();
    long nextSampleOffset = 0;
    for (long offset = header.getNextEntryOffset();
        header.nextList();
        offset = header.getNextEntryOffset()) {
      if (offset >= nextSampleOffset) {
        samplesByListKey.put(header.listKey.copy(), new Sample(offset, header.listOffset));
        nextSampleOffset = offset + VertexHeader.PART_BYTES / 2;
      }
    }
  }

  /** Returns the last sample that does not follow {@code listKey}, or else the first. */
  Sample findFloor(Slice listKey) {
    Map.Entry<Slice, Sample> floor = samplesByListKey.floorEntry(listKey);
    return (floor == null ? samplesByListKey.firstEntry() : floor).getValue();
  }
}
