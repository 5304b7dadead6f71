package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.ValueType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a pipeline. It turns rows into rows, and keeps their order unless it sorts or
 * groups.
 */
public sealed interface Step {
  /** {@code conditions} only reduce what is read; a later {@link Filter} still checks them. */
  record Scan(int slot, @Nullable String label, List<PropertyPredicate> conditions)
      implements Step {}

  /**
   * Binds each pair of a label and a key. Without {@code verify}, it reads nothing, because an edge
   * of the vertex is matched next.
   */
  record LookUpKeys(int slot, Set<String> labels, Term keys, boolean verify) implements Step {}

  /** Like {@link Scan}. The first of {@code conditions} is on an indexed property. */
  record LookUpProperty(int slot, String label, List<PropertyPredicate> conditions)
      implements Step {}

  record LookUpElementIds(int slot, ValueType type, Term elementIds) implements Step {}

  /** Binds the edge between two bound vertices, without reading the source's other edges. */
  record LookUpEdgeKey(int slot, int sourceSlot, String label, int targetSlot, Term keys)
      implements Step {}

  /** Drops a row unless an earlier clause has bound {@code slot} to a vertex that still exists. */
  record RequireVertex(int slot) implements Step {}

  record Expand(
      Endpoint from, int edgeSlot, Endpoint to, EdgeAccess access, @Nullable EdgeLimit limit)
      implements Step {}

  /**
   * Matches a variable-length pattern. With a selector, {@code pathPredicates} decide which paths
   * compete.
   */
  record ExpandPaths(
      Endpoint from,
      int listSlot,
      Endpoint to,
      PathSearch search,
      PathPattern.Selector selector,
      BoundClause.@Nullable Assignment path,
      List<Term> pathPredicates)
      implements Step {}

  /** Binds or checks the endpoints of an edge, or a list of edges, that is already bound. */
  record FollowBoundEdges(
      Endpoint left, BoundClause.Link link, Endpoint right, List<Integer> otherEdgeSlots)
      implements Step {}

  record CountEdges(int vertexSlot, Direction direction, Set<String> labels, int resultSlot)
      implements Step {}

  /**
   * Reads the vertices in {@code slots} in batches, because a later step needs their properties.
   */
  record Prefetch(List<Integer> slots, PropertySelection properties) implements Step {}

  record Filter(List<Term> predicates) implements Step {}

  record Assign(List<BoundClause.Assignment> assignments) implements Step {}

  record Unwind(Term list, int slot) implements Step {}

  record Aggregate(BoundClause.Grouping grouping) implements Step {}

  record Distinct(List<Integer> slots) implements Step {}

  /** Keeps only the rows that {@code slice}, which follows it, can pass. */
  record Sort(List<BoundClause.SortKey> keys, Slice slice) implements Step {}

  record Slice(Term skip, Term limit) implements Step {}

  /**
   * Runs {@code steps} for a batch of rows. If {@code optional}, a row without a result passes
   * unchanged.
   */
  record Apply(List<Step> steps, boolean optional) implements Step {}

  record EvaluateSubquery(Term.Subquery subquery, List<Step> steps) implements Step {}

  record Union(List<List<Step>> branches) implements Step {}

  /**
   * Like the other writing steps, it reads all its input first. Each clause then applies to all
   * rows in turn.
   */
  record Write(List<List<Update>> clauses) implements Step {}

  record Merge(List<Step> match, BoundClause.Merge merge) implements Step {}

  /** {@code feedsWrites} is whether it returns rows, and a later clause writes. */
  record CallWriting(
      List<Step> steps, boolean returnsRows, boolean feedsWrites, @Nullable Term batchSize)
      implements Step {}

  /** If {@code bound}, the step checks the vertex in {@code slot} and does not assign it. */
  record Endpoint(int slot, boolean bound) {}

  /**
   * Only each row's newest {@code slice} edges are needed, and with {@code keepTies} those as new
   * as the last.
   */
  record EdgeLimit(Slice slice, boolean keepTies) {}

  /**
   * {@code reversed} is true if the search starts at the pattern's right end. {@code timeOrder} is
   * the relation of each edge's timestamp to that of the edge before it in the search.
   */
  record PathSearch(
      EdgeAccess access, HopRange hops, boolean reversed, Condition.@Nullable Relation timeOrder) {}
}
