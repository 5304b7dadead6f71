package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * By list, ranges of positions in which every record beneath one delta is deleted. Scans find them,
 * so that later scans skip them. A deleted record never returns to an older layer, so a range stays
 * valid as long as the delta exists. Thread-safe.
 */
final class DeletedRanges {
  /** By list: the first and the last position of each range, in order. The ranges are disjoint. */
  private final Map<Slice, Ranges> rangesByList = new HashMap<>();

  private record Ranges(PositionArray firstPositions, List<EdgeRecord> lastPositions) {}

  /** Keeps both positions, and returns the last one of the range that now contains them. */
  synchronized EdgeRecord addRange(
      ListId list, EdgeRecord first, EdgeRecord last, SymbolTable labels) {
    Ranges ranges =
        rangesByList.computeIfAbsent(
            new Slice().wrap(list.array, list.nameOffset, list.nameBytes).copy(),
            _ -> new Ranges(new PositionArray(), new ArrayList<>()));
    int index = ranges.firstPositions.findFloor(last, labels);
    for (; index >= 0 && ranges.lastPositions.get(index).compare(first, labels) >= 0; index--) {
      EdgeRecord otherFirst = ranges.firstPositions.getPosition(index);
      EdgeRecord otherLast = ranges.lastPositions.remove(index);
      ranges.firstPositions.removeEntry(index);
      first = otherFirst.compare(first, labels) < 0 ? otherFirst : first;
      last = otherLast.compare(last, labels) > 0 ? otherLast : last;
    }
    ranges.firstPositions.insertEntry(index + 1, first);
    ranges.lastPositions.add(index + 1, last);
    return last;
  }
}
