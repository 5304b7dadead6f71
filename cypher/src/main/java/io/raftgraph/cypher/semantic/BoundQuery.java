package io.raftgraph.cypher.semantic;

import java.util.List;

/** A checked query. Each branch ends by assigning the slots of {@code columns}. */
public record BoundQuery(
    List<List<BoundClause>> branches, boolean distinct, List<Column> columns, boolean writes) {
  public record Column(String name, int slot) {}

  public List<Integer> getColumnSlots() {
    return columns.stream().map(Column::slot).toList();
  }
}
