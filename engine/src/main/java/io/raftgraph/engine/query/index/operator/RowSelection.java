package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.traversal.IntegerRange;
import io.raftgraph.graph.traversal.PropertyFilter;
import io.raftgraph.protocol.v1.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The properties that an operator reads from vertices. The label of a vertex is known only when the
 * read reaches it, so a label that lacks one of them ends the read on the index then.
 */
public final class RowSelection {
  /** By the ordinal of a vertex label. */
  private final boolean[] areLabelsCovered;

  private final @Nullable PropertyFilter filter;
  private final IndexProjection projection;

  /** Present if it tells whether {@link #filter} accepts an integer. */
  final @Nullable IntegerRange range;

  /** By the ordinal of a vertex label: the index of the property of {@link #range}, or -1. */
  final int[] rangeProperties;

  private RowSelection(
      RequiredProperties names,
      @Nullable PropertyFilter filter,
      List<String> returnedNames,
      IndexLayout layout) {
    this.filter = filter;
    this.projection = new IndexProjection(returnedNames, layout.getVertexLabels());
    this.range = filter == null ? null : filter.findIntegerRange();
    this.rangeProperties = new int[layout.getVertexLabels().size()];
    this.areLabelsCovered = new boolean[layout.getVertexLabels().size()];
    boolean isAnyLabelCovered = false;
    for (IndexedLabel label : layout.getVertexLabels()) {
      areLabelsCovered[label.getOrdinal()] = names.areStored(label);
      rangeProperties[label.getOrdinal()] =
          range == null || !names.areStored(label) ? -1 : label.findProperty(range.property());
      isAnyLabelCovered |= areLabelsCovered[label.getOrdinal()];
    }
    FallbackException.requireCovered(isAnyLabelCovered);
  }

  public static RowSelection forFilter(Filter filter, IndexLayout layout) {
    return new RowSelection(
        RequiredProperties.of(filter), new PropertyFilter(filter), List.of(), layout);
  }

  public static RowSelection forNames(List<String> names, IndexLayout layout) {
    return new RowSelection(new RequiredProperties(names), null, names, layout);
  }

  /** Returns the selection of a response's vertex properties, or null if it has none. */
  public static @Nullable RowSelection forProjection(
      boolean includesProperties, List<String> names, IndexLayout layout) {
    // The index never knows that it has all properties of a vertex.
    FallbackException.requireCovered(!includesProperties || !names.isEmpty());
    return names.isEmpty() ? null : forNames(names, layout);
  }

  /** Returns the bit set of the returned properties, by the ordinal of a vertex label. */
  public int[] getListedMasks() {
    return projection.getListedMasks();
  }

  int getFilterCost() {
    return filter == null ? 0 : filter.getCost();
  }

  boolean isCovered(IndexedLabel label) {
    return areLabelsCovered[label.getOrdinal()];
  }

  boolean acceptsRow(PropertySource row) {
    return filter == null || filter.matches(row);
  }

  IndexProjection getProjection() {
    return projection;
  }
}
