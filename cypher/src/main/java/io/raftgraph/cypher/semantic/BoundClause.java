package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.function.AggregateFunction;
import io.raftgraph.cypher.value.Direction;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A checked clause. */
public sealed interface BoundClause {
  default boolean commitsBatches() {
    return this instanceof Call call && call.batchSize() != null;
  }

  /** Labels and property maps of the patterns are among {@code predicates}, which must all hold. */
  record Match(boolean optional, List<Chain> chains, List<Term> predicates)
      implements BoundClause {}

  record Unwind(Term list, int slot) implements BoundClause {}

  /** {@code WITH} or {@code RETURN}. Its parts apply in the order of the components. */
  record Projection(
      @Nullable Grouping grouping,
      List<Assignment> assignments,
      @Nullable List<Integer> distinctSlots,
      List<SortKey> order,
      @Nullable Term skip,
      @Nullable Term limit,
      List<Term> predicates)
      implements BoundClause {
    static Projection of(List<Assignment> assignments) {
      return new Projection(null, assignments, null, List.of(), null, null, List.of());
    }
  }

  /** With {@code batchSize}, the writes are committed after that many rows each. */
  record Call(BoundQuery query, @Nullable Term batchSize) implements BoundClause {}

  record Merge(Match match, List<Update> creation, List<Update> onCreate, List<Update> onMatch)
      implements BoundClause {}

  /** {@code CREATE}, {@code SET}, {@code REMOVE} or {@code DELETE}. */
  record Write(List<Update> updates) implements BoundClause {}

  /** A path pattern. {@code path} assigns its variable, if it has one. */
  record Chain(
      PathPattern.Selector selector,
      List<Integer> vertexSlots,
      List<Link> links,
      @Nullable Assignment path) {}

  /** An edge pattern. With {@code hops}, its slot holds a list. Empty {@code labels} accept any. */
  record Link(int slot, Direction direction, Set<String> labels, @Nullable HopRange hops) {}

  record Assignment(int slot, Term value) {}

  record SortKey(Term value, boolean descending) {}

  record Grouping(List<Assignment> keys, List<Aggregate> aggregates) {}

  record Aggregate(int slot, AggregateFunction function, boolean distinct, List<Term> arguments) {}
}
