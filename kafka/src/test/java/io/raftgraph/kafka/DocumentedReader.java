package io.raftgraph.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One shard's reader for a topic without exactly-once support; see docs/reference/kafka.md. */
final class DocumentedReader {
  /** The accepted rows and changes, so a repeat shows as an extra element. */
  final List<Map<?, ?>> appliedValues = new ArrayList<>();

  private final Map<Object, List<Map<?, ?>>> rowsBySnapshot = new HashMap<>();
  private Object history = "";
  private long sequence;

  long getSequence() {
    return sequence;
  }

  void readValue(Map<?, ?> value) {
    boolean hasOtherHistory = !history.equals(value.get("history"));
    switch ((String) value.get("type")) {
      case "change" -> {
        long previous = (Long) value.get("previous_sequence");
        if (hasOtherHistory
            ? previous == 0
            : previous <= sequence && sequence < (Long) value.get("sequence")) {
          appliedValues.add(value);
          savePosition(value);
        }
      }
      case "snapshot_row" -> {
        List<Map<?, ?>> rows = getRows(value);
        if ((Long) value.get("row_number") == rows.size() + 1) {
          rows.add(value);
        }
      }
      case "snapshot_end" -> {
        if ((Long) value.get("row_count") == getRows(value).size()) {
          List<Map<?, ?>> rows = rowsBySnapshot.remove(value.get("snapshot_id"));
          if (hasOtherHistory || (Long) value.get("sequence") >= sequence) {
            appliedValues.clear();
            appliedValues.addAll(rows);
            savePosition(value);
          }
        }
      }
      default -> {}
    }
  }

  private List<Map<?, ?>> getRows(Map<?, ?> value) {
    return rowsBySnapshot.computeIfAbsent(value.get("snapshot_id"), id -> new ArrayList<>());
  }

  private void savePosition(Map<?, ?> value) {
    history = value.get("history");
    sequence = (Long) value.get("sequence");
  }
}
