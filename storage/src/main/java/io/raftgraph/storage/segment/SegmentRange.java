package io.raftgraph.storage.segment;

/** The extent of a segment: the entries after {@code start} through {@code end}. */
public record SegmentRange(LogPosition start, LogPosition end) {
  public long getSizeBytes() {
    return end.offset() - start.offset();
  }
}
