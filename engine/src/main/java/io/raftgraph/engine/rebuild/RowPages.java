package io.raftgraph.engine.rebuild;

import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.RowCursor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Scans a shard in pages that are short enough for an event loop. */
final class RowPages {
  static final byte[] START = {};

  private static final int PAGE_ROWS = 8192;
  private static final int PAGE_BYTES = 512 << 10;

  private RowPages() {}

  /**
   * Passes the selected rows of the page after {@code position} to {@code onRow}, which must not
   * change the graph. Returns the position of the next page, which is empty after the last.
   */
  static byte[] readPage(
      ShardState state,
      byte[] position,
      Predicate<RowCursor> isSelected,
      Consumer<RowCursor> onRow) {
    RowCursor row = new RowCursor(state.getGraph(), position);
    int byteCount = 0;
    for (int rowCount = 1; row.next(); rowCount++) {
      if (isSelected.test(row)) {
        onRow.accept(row);
        byteCount +=
            row.vertex().length()
                + row.properties().length()
                + (row.isVertex() ? 0 : row.neighbor().length() + row.key().length());
      }
      if (rowCount == PAGE_ROWS || byteCount >= PAGE_BYTES) {
        return row.getPosition();
      }
    }
    return START;
  }
}
