package io.raftgraph.kafka;

import io.raftgraph.protocol.ResumeToken;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Links each record of a shard to its predecessor. Without exactly-once support, a topic can repeat
 * records, lack a rejected one, and interleave those of two tasks; a reader detects all three by
 * these fields. The position is part of the offset, so a resumed task repeats the same fields.
 *
 * @param history identifies the shard's history and the first filter, because a snapshot with
 *     another filter must replace a reader's state even if it is older; empty before any record
 * @param sequence that of the last published change or snapshot; 0 if none is known
 * @param snapshotId the snapshot whose rows are being published; otherwise empty
 * @param rowCount the published rows of that snapshot
 */
record RecordPosition(String history, long sequence, String snapshotId, long rowCount) {
  static final RecordPosition START = new RecordPosition("", 0, "", 0);

  private static final String HISTORY = "history";
  private static final String SEQUENCE = "sequence";
  private static final String SNAPSHOT_ID = "snapshot_id";
  private static final String ROW_COUNT = "row_count";

  /** Returns {@link #START} for an offset that an operator or release 0.4.0 has stored. */
  static RecordPosition parseOffset(Map<String, ?> offset) {
    return offset.get(HISTORY) instanceof String history
            && offset.get(SEQUENCE) instanceof Number sequence
            && offset.get(SNAPSHOT_ID) instanceof String snapshotId
            && offset.get(ROW_COUNT) instanceof Number rowCount
        ? new RecordPosition(history, sequence.longValue(), snapshotId, rowCount.longValue())
        : START;
  }

  void addToOffset(Map<String, Object> offset) {
    offset.put(HISTORY, history);
    offset.put(SEQUENCE, sequence);
    offset.put(SNAPSHOT_ID, snapshotId);
    offset.put(ROW_COUNT, rowCount);
  }

  /** Adds the position fields to the next record's {@code value}; returns the position after it. */
  RecordPosition linkValue(Map<String, @Nullable Object> value, String token, String filter) {
    String id =
        history.isEmpty()
            ? "%x-%x".formatted(ResumeToken.decode(token).historyId(), filter.hashCode())
            : history;
    switch (String.valueOf(value.get("type"))) {
      case "change" -> {
        value.put(HISTORY, id);
        value.put("previous_sequence", sequence);
        return new RecordPosition(id, RecordValues.getSequence(value), "", 0);
      }
      case "snapshot_begin" -> {
        String newId = Long.toHexString(ThreadLocalRandom.current().nextLong());
        value.put(SNAPSHOT_ID, newId);
        return new RecordPosition(id, ResumeToken.decode(token).sequence(), newId, 0);
      }
      case "snapshot_row" -> {
        value.put(SNAPSHOT_ID, snapshotId);
        value.put("row_number", rowCount + 1);
        return new RecordPosition(id, sequence, snapshotId, rowCount + 1);
      }
      case "snapshot_end" -> {
        value.put(HISTORY, id);
        value.put(SEQUENCE, sequence);
        value.put(SNAPSHOT_ID, snapshotId);
        value.put(ROW_COUNT, rowCount);
        return new RecordPosition(id, sequence, "", 0);
      }
      default -> {
        return this;
      }
    }
  }
}
