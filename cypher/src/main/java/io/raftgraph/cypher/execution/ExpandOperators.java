package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators for single edges, and for edges that are already bound. */
final class ExpandOperators {
  private ExpandOperators() {}

  static RowOperator createExpand(Step.Expand expand, TermCompiler terms) {
    HopReader reader = new HopReader(expand.access(), terms);
    Step.EdgeLimit limit = expand.limit();
    RowRange range = limit == null ? null : new RowRange(limit.slice(), terms);
    boolean keepTies = limit != null && limit.keepTies();
    return RowOperators.createPerBatch(
        (batch, execution, downstream) -> {
          List<HopReader.Origin> origins = new ArrayList<>(batch.size());
          for (Row row : batch) {
            origins.add(
                new HopReader.Origin(
                    row,
                    (VertexId) row.slots()[expand.from().slot()],
                    expand.to().bound() ? (VertexId) row.slots()[expand.to().slot()] : null,
                    TimeWindow.ALL));
          }
          reader.read(
              origins,
              expand.access().direction(),
              range == null ? Expansion.NO_LIMIT : range.getEnd(batch.getFirst(), execution),
              keepTies,
              execution,
              new GraphReader.EdgeVisitor() {
                @Override
                public void visitEdge(int sourceIndex, Edge edge) {
                  downstream.accept(batch.get(sourceIndex).copy());
                }

                @Override
                public boolean needsEdges(int sourceIndex) {
                  return downstream.needsRows(batch.get(sourceIndex).group());
                }

                @Override
                public void endPage() {
                  downstream.flush();
                }
              });
        });
  }

  static RowOperator createEdgeCount(Step.CountEdges count) {
    return RowOperators.createPerBatch(
        (batch, execution, downstream) -> {
          List<Object[]> rows =
              batch.stream()
                  .map(Row::slots)
                  .filter(slots -> isLiveVertex(slots[count.vertexSlot()], execution))
                  .toList();
          List<VertexId> vertices =
              rows.stream().map(slots -> Operations.asVertex(slots[count.vertexSlot()])).toList();
          long[] counts =
              vertices.isEmpty()
                  ? new long[0]
                  : execution
                      .getReader()
                      .countEdges(vertices, rows, count.direction(), count.labels());
          int index = 0;
          for (Row row : batch) {
            row.slots()[count.resultSlot()] =
                isLiveVertex(row.slots()[count.vertexSlot()], execution) ? counts[index++] : 0L;
            downstream.accept(row);
          }
        });
  }

  /** Returns false for null and for a vertex that this transaction has deleted. */
  static boolean isLiveVertex(Object value, Execution execution) {
    return value != NULL && !execution.getReader().isDeleted(Operations.asVertex(value));
  }

  static RowOperator createBoundEdgeCheck(Step.FollowBoundEdges step) {
    BoundClause.Link link = step.link();
    HopRange hops = Objects.requireNonNullElse(link.hops(), new HopRange(1, 1));
    return RowOperators.createPerRow(
        (row, execution, downstream) -> {
          Object value = row.slots()[link.slot()];
          if (value == NULL) {
            return;
          }
          StaticType expected = link.hops() == null ? StaticType.EDGE : StaticType.LIST;
          if (!expected.accepts(value)) {
            throw Values.createTypeError(expected, value);
          }
          List<Edge> edges = Operations.toEdges(value);
          if (edges.size() < hops.min()
              || edges.size() > hops.max()
              || new HashSet<>(edges).size() < edges.size()) {
            return;
          }
          for (Edge edge : edges) {
            if ((!link.labels().isEmpty() && !link.labels().contains(edge.id().label()))
                || HopReader.isUsed(edge, step.otherEdgeSlots(), row)
                || !execution.getReader().containsEdge(edge)) {
              return;
            }
          }
          for (VertexId start : findStartCandidates(step, edges, row)) {
            VertexId end = followEdges(start, edges, link.direction());
            Row result = row.copy();
            if (end != null
                && bindEndpoint(result, step.left(), start)
                && bindEndpoint(result, step.right(), end)) {
              downstream.accept(result);
            }
          }
        });
  }

  private static List<VertexId> findStartCandidates(
      Step.FollowBoundEdges step, List<Edge> edges, Row row) {
    if (!edges.isEmpty()) {
      return Stream.of(edges.getFirst().id().source(), edges.getFirst().id().target())
          .distinct()
          .toList();
    }
    if (row.slots()[(step.left().bound() ? step.left() : step.right()).slot()]
        instanceof VertexId vertex) {
      return List.of(vertex);
    }
    throw CypherException.createUnsupported(
        "Matching an empty list of relationships between unbound nodes", null);
  }

  /**
   * Returns the vertex at which {@code edges} end, or null if they are not a path from {@code
   * start}.
   */
  private static @Nullable VertexId followEdges(
      VertexId start, List<Edge> edges, Direction direction) {
    VertexId current = start;
    for (Edge edge : edges) {
      if (!edge.id().isIncidentTo(current, direction)) {
        return null;
      }
      current = edge.id().getNeighbor(current);
    }
    return current;
  }

  private static boolean bindEndpoint(Row row, Step.Endpoint endpoint, VertexId vertex) {
    if (!endpoint.bound()) {
      row.slots()[endpoint.slot()] = vertex;
    }
    return vertex.equals(row.slots()[endpoint.slot()]);
  }
}
