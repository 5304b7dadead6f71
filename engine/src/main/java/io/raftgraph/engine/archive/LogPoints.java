package io.raftgraph.engine.archive;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.engine.clock.HeldBackTimes;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogPosition;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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

  /** Returns the end of a log, whose entries {@code state} has applied. */
  static LogPoint fromEnd(LogPosition end, ShardState state) {
    LogPoint.Builder point = fromPosition(end).setNextSequence(state.getNextSequence());
    for (String key :
        List.of(SystemKeys.SHARD_SCHEMA, SystemKeys.SCHEMA_STATE, SystemKeys.HELD_BACK_TIMES)) {
      applySystemValue(point, key, state.getSystemValue(key));
    }
    return point.build();
  }

  /** Updates the fields of {@code point} that {@code key} holds, and returns its schema, if any. */
  @CanIgnoreReturnValue
  public static Optional<SchemaState> applySystemValue(
      LogPoint.Builder point, String key, @Nullable SystemValue value) {
    if (key.equals(SystemKeys.HELD_BACK_TIMES)) {
      point.setHeldBackSinceMs(HeldBackTimes.getRunningStartMs(value));
    }
    ShardSchema schema;
    if (value != null && key.equals(SystemKeys.SHARD_SCHEMA)) {
      schema = ShardSchema.decode(value.bytes());
    } else if (value != null && key.equals(SystemKeys.SCHEMA_STATE)) {
      schema = ShardSchema.of(SchemaState.decode(new WireReader(value.bytes())));
    } else {
      return Optional.empty();
    }
    point.setSchemaRevision(schema.state().revision()).setIsSchemaPrepared(schema.isPrepared());
    return Optional.of(schema.state());
  }

  static LogPosition toPosition(LogPoint point) {
    return new LogPosition(point.getIndex(), point.getTerm(), point.getTimeMs(), point.getOffset());
  }

  static SnapshotId toSnapshotId(LogPoint point) {
    return new SnapshotId(point.getIndex(), point.getTerm());
  }
}
