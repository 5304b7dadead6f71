package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.index.IndexedElement;
import io.raftgraph.index.result.CompactWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the properties that a result contains, of the vertices or of the edges of an index. */
public final class IndexProjection {
  private final @Nullable Predicate<Slice> nameFilter;

  /** By the ordinal of a label. */
  private final int[] listedMasks;

  /** {@code names} is null for all properties. */
  public IndexProjection(@Nullable List<String> names, List<IndexedLabel> labels) {
    Predicate<Slice> filter = Projection.of(names).getNameFilter();
    this.nameFilter = filter;
    this.listedMasks = labels.stream().mapToInt(label -> label.selectProperties(filter)).toArray();
  }

  /** Returns the bit set of the selected listed properties, by the ordinal of a label. */
  int[] getListedMasks() {
    return listedMasks;
  }

  /** Makes {@code element} select the properties of this projection. */
  public void selectProperties(IndexedElement element, IndexedLabel label) {
    element.selectProperties(listedMasks[label.getOrdinal()], nameFilter);
  }

  /** Appends each selected property of {@code element} as field {@code fieldNumber}. */
  public void writeProperties(
      IndexedElement element, IndexedLabel label, int fieldNumber, CompactWriter output) {
    selectProperties(element, label);
    element.writeSelected(fieldNumber, output);
  }
}
