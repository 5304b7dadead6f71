package io.raftgraph.index;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.RowCursor;

/** Fills a new part from its shard's graph, in steps. Lists that the layout lacks are not read. */
public final class SnapshotLoader {
  private final PartLoader loader;
  private final RowCursor rows;

  /** {@code graph} must stay open and unchanged until the load has ended. */
  public SnapshotLoader(PartWriter part, GraphView graph) {
    IndexLayout layout = part.index.getLayout();
    loader = new PartLoader(part);
    rows =
        new RowCursor(
            graph,
            new byte[0],
            list -> {
              IndexedLabel label = layout.findEdgeLabel(list.label());
              return label != null && label.hasDirection(list.direction());
            });
  }

  public LoadStatus loadRows(int maxRowCount) {
    if (loader.isIndexFull()) {
      return LoadStatus.MEMORY_LIMIT;
    }
    for (int count = 0; count < maxRowCount; count++) {
      if (!rows.next()) {
        loader.finish();
        return LoadStatus.COMPLETE;
      }
      if (rows.isVertex()) {
        loader.addVertex(rows.vertex(), rows.version(), rows.properties());
      } else {
        loader.addEdge(
            rows.vertex(),
            rows.direction(),
            rows.label(),
            rows.neighbor(),
            rows.key(),
            rows.timestampMs(),
            rows.version(),
            rows.properties());
      }
    }
    return LoadStatus.IN_PROGRESS;
  }
}
