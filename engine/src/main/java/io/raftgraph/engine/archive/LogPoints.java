package io.raftgraph.engine.archive;

import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogPosition;

/** Converts between the two forms of a position in a log. */
public final class LogPoints {
  private LogPoints() {}

  public static LogPoint.Builder fromPosition(LogPosition position) {
    return LogPoint.newBuilder()
        .setIndex(position.index())
        .setTerm(position.term())
        .setTimeMs(position.timeMs())
        .setOffset(position.offset());
  }

  static LogPosition toPosition(LogPoint point) {
    return new LogPosition(point.getIndex(), point.getTerm(), point.getTimeMs(), point.getOffset());
  }

  static SnapshotId toSnapshotId(LogPoint point) {
    return new SnapshotId(point.getIndex(), point.getTerm());
  }
}
