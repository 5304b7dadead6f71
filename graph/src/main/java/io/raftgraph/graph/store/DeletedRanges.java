package io.raftgraph.graph.store;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * By list, ranges of positions in which every record beneath one delta is deleted. Scans find them,
 * so that later scans skip them. A deleted record never returns to an older layer, so a range stays
 * valid as long as the delta exists. Thread-safe.
 */
final class DeletedRanges {
  private final SymbolTable labels;

  /** The last position of each range, by its first. The ranges of a list are disjoint. */
  private final Map<Slice, NavigableMap<EdgeRecord, EdgeRecord>> rangesByList = new HashMap<>();

  DeletedRanges(SymbolTable labels) {
    this.labels = labels;
  }

  /** Keeps both positions, and returns the last one of the range that now contains them. */
  synchronized EdgeRecord addRange(ListId list, EdgeRecord first, EdgeRecord last) {
    NavigableMap<EdgeRecord, EdgeRecord> ranges =
        rangesByList.computeIfAbsent(
            new Slice().wrap(list.array, list.nameOffset, list.nameBytes).copy(),
            _ -> new TreeMap<>((left, right) -> left.compare(right, labels)));
    Map.Entry<EdgeRecord, EdgeRecord> other = ranges.floorEntry(last);
    while (other != null && other.getValue().compare(first, labels) >= 0) {
      ranges.remove(other.getKey());
      first = other.getKey().compare(first, labels) < 0 ? other.getKey() : first;
      last = other.getValue().compare(last, labels) > 0 ? other.getValue() : last;
      other = ranges.floorEntry(last);
    }
    ranges.put(first, last);
    return last;
  }
}
