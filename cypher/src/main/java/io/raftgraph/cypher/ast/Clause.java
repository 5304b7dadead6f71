package io.raftgraph.cypher.ast;

import io.raftgraph.cypher.error.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A clause of a query. */
public sealed interface Clause {
  Position position();

  record Match(
      boolean optional, List<PathPattern> patterns, @Nullable Expression where, Position position)
      implements Clause {}

  record Unwind(Expression list, String variable, Position position) implements Clause {}

  record With(Projection projection, @Nullable Expression where, Position position)
      implements Clause {}

  record Return(Projection projection, Position position) implements Clause {}

  /**
   * {@code CALL { ... }}. Without {@code imports}, a leading {@code WITH} imports variables. With
   * {@code batchSize}, it is {@code IN TRANSACTIONS} of that many rows.
   */
  record Call(
      @Nullable Imports imports, Query query, @Nullable Expression batchSize, Position position)
      implements Clause {}

  record Create(List<PathPattern> patterns, Position position) implements Clause {}

  record Merge(
      PathPattern pattern, List<SetItem> onCreate, List<SetItem> onMatch, Position position)
      implements Clause {}

  /** {@code SET}, or {@code REMOVE}, which sets properties to null. */
  record SetProperties(List<SetItem> items, Position position) implements Clause {}

  record Delete(boolean detach, List<Expression> targets, Position position) implements Clause {}

  record Imports(boolean all, List<Expression.Variable> variables) {}

  record Projection(
      boolean distinct,
      boolean allVariables,
      List<Item> items,
      List<SortItem> order,
      @Nullable Expression skip,
      @Nullable Expression limit) {}

  /** {@code name} is the alias, the variable's name, or else the expression's text. */
  record Item(Expression expression, String name, boolean aliased) {}

  record SortItem(Expression expression, boolean descending) {}

  /**
   * {@code target = properties} if {@code replace}, or else {@code +=}. {@code x.p = v} is {@code x
   * += {p: v}}.
   */
  record SetItem(Expression target, Expression properties, boolean replace) {}
}
