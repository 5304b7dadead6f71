package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import java.util.ArrayList;
import java.util.List;

/** The properties that a part of a request reads from edges or from vertices. */
public final class RequiredProperties {

  private final List<Slice> names;

  public RequiredProperties(List<String> names) {
    this.names = names.stream().distinct().map(Slice::of).toList();
  }

  static RequiredProperties of(Filter filter) {
    List<String> names = new ArrayList<>();
    collectNames(filter, names);
    return new RequiredProperties(names);
  }

  /** Returns whether the index has all of these properties of the elements with {@code label}. */
  boolean areStored(IndexedLabel label) {
    return label.isWhole() || names.stream().allMatch(name -> label.findProperty(name) >= 0);
  }

  private static void collectNames(Filter filter, List<String> names) {
    if (!filter.getProperty().isEmpty()) {
      names.add(filter.getProperty());
    }
    filter.getAndList().forEach(operand -> collectNames(operand, names));
    filter.getOr().getFiltersList().forEach(operand -> collectNames(operand, names));
    if (filter.hasNot()) {
      collectNames(filter.getNot(), names);
    }
  }
}
