package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.plan.EdgeAccess;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the edges of one hop for a batch of rows. It pushes what it can, and checks the rest
 * itself.
 */
final class HopReader {
  /** A vertex to expand, and the row on which predicates are evaluated. */
  record Origin(Row row, VertexId vertex, @Nullable VertexId neighbor, TimeWindow window) {}

  private final EdgeAccess access;
  private final List<PushedPredicate> pushable;
  private final List<Evaluator> residual;

  HopReader(EdgeAccess access, TermCompiler terms) {
    this.access = access;
    pushable = PushedPredicate.compileAll(access.pushable(), terms);
    residual = terms.compileAll(access.residual());
  }

  /**
   * Visits the accepted edges of {@code origins}, after assigning the slots of the edge and the
   * neighbor in the origin's row. It may omit an origin's edges after the newest {@code limit}, but
   * with {@code keepTies} only older ones. An origin's window is only a hint.
   */
  void read(
      List<Origin> origins,
      Direction direction,
      long limit,
      boolean keepTies,
      Execution execution,
      GraphReader.EdgeVisitor visitor) {
    boolean overlaid = execution.getReader().hasWrites();
    // A write expects the version that it read, and the predicates must hold for that version.
    boolean pushesNeighbor = !overlaid && !execution.getReader().isWritingStatement();
    List<Row> rows = pushable.isEmpty() ? List.of() : origins.stream().map(Origin::row).toList();
    TimeWindow[] windows = new TimeWindow[origins.size()];
    Arrays.setAll(windows, i -> origins.get(i).window());
    List<Condition> edgeConditions = new ArrayList<>();
    List<Condition> neighborConditions = new ArrayList<>();
    List<Evaluator> checks = new ArrayList<>(residual);
    List<Evaluator> neighborChecks = new ArrayList<>();
    boolean pushesLimit = !overlaid && checks.isEmpty() && limit != Expansion.NO_LIMIT;
    for (PushedPredicate candidate : pushable) {
      boolean onEdge = candidate.predicate().slot() != access.neighborSlot();
      boolean onTimestamp =
          onEdge && candidate.predicate().property().equals(DataMapping.TIMESTAMP);
      boolean pushed =
          onTimestamp
              ? restrictWindows(candidate, rows, windows, execution)
              : ((onEdge || pushesNeighbor)
                  && addCondition(
                      candidate, rows, onEdge ? edgeConditions : neighborConditions, execution));
      pushesLimit &= pushed;
      if (!pushed || overlaid || !onEdge) {
        (onEdge ? checks : neighborChecks).add(candidate.original());
      }
    }
    List<Expansion.Source> sources = new ArrayList<>(origins.size());
    for (Origin origin : origins) {
      sources.add(
          new Expansion.Source(origin.vertex(), origin.neighbor(), windows[sources.size()]));
    }
    // One more edge than the limit shows whether there is a tie at the cut.
    long pushedLimit = pushesLimit ? Math.max(1, limit) + (keepTies ? 1 : 0) : Expansion.NO_LIMIT;
    Expansion expansion =
        new Expansion(
            sources,
            direction,
            access.labels(),
            access.neighborLabels(),
            edgeConditions,
            pushesLimit ? neighborConditions : List.of(),
            pushedLimit,
            access.properties());
    GraphReader reader = execution.getReader();
    CheckingVisitor checking =
        new CheckingVisitor(origins, checks, neighborChecks, execution, visitor);
    checking.exposesNeighbors =
        access.exposesNeighbors()
            || (direction != Direction.OUT
                && reader.isWritingStatement()
                && !reader.prepareInEdgeReads(
                    origins.stream().map(Origin::vertex).toList(),
                    origins.stream().map(origin -> origin.row().slots()).toList()));
    // A pushed predicate must hold for the state of the neighbor that the statement then reads.
    checking.checksNeighbor =
        !neighborChecks.isEmpty() && (!pushesLimit || access.rereadsNeighbor());
    GraphReader.EdgeVisitor refilled =
        pushesLimit && !neighborChecks.isEmpty()
            ? new LimitRefill(expansion, reader, checking)
            : checking;
    reader.expand(
        expansion, keepTies && pushesLimit ? new TieReader(expansion, reader, refilled) : refilled);
  }

  private static boolean restrictWindows(
      PushedPredicate candidate, List<Row> rows, TimeWindow[] windows, Execution execution) {
    boolean exact = true;
    for (int i = 0; i < windows.length; i++) {
      if (candidate.evaluateValue(rows.get(i), execution) instanceof Long boundMs) {
        windows[i] = windows[i].restrict(candidate.predicate().relation(), boundMs);
      } else {
        exact = false;
      }
    }
    return exact;
  }

  private static boolean addCondition(
      PushedPredicate candidate, List<Row> rows, List<Condition> conditions, Execution execution) {
    Condition condition =
        conditions.size() < PushedPredicate.MAX_CONDITIONS
            ? candidate.toCondition(rows, execution)
            : null;
    return condition != null && conditions.add(condition);
  }

  /** Returns whether one of {@code edgeSlots} holds {@code edge}, or a list with it. */
  static boolean isUsed(Edge edge, List<Integer> edgeSlots, Row row) {
    for (int slot : edgeSlots) {
      if (row.slots()[slot] instanceof List<?> edges
          ? edges.contains(edge)
          : edge.equals(row.slots()[slot])) {
        return true;
      }
    }
    return false;
  }

  private final class CheckingVisitor implements LimitRefill.EdgeFilter {
    private final List<Origin> origins;
    private final List<Evaluator> checks;
    private final List<Evaluator> neighborChecks;
    private final Execution execution;
    private final GraphReader.EdgeVisitor visitor;
    boolean checksNeighbor;
    boolean exposesNeighbors;

    CheckingVisitor(
        List<Origin> origins,
        List<Evaluator> checks,
        List<Evaluator> neighborChecks,
        Execution execution,
        GraphReader.EdgeVisitor visitor) {
      this.origins = origins;
      this.checks = checks;
      this.neighborChecks = neighborChecks;
      this.execution = execution;
      this.visitor = visitor;
    }

    @Override
    public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
      checksNeighbor |= !matches.isEmpty() && matches.getLast().isUnfiltered();
      if (checksNeighbor) {
        execution.prefetchVertices(
            matches.stream()
                .map(
                    match ->
                        match
                            .edge()
                            .id()
                            .getNeighbor(
                                origins.get(firstSourceIndex + match.sourceIndex()).vertex()))
                .toList(),
            access.neighborProperties());
      }
    }

    @Override
    public void visitEdge(int sourceIndex, Edge edge) {
      var _ = tryVisitEdge(sourceIndex, edge);
    }

    @Override
    public boolean tryVisitEdge(int sourceIndex, Edge edge) {
      Origin origin = origins.get(sourceIndex);
      execution.getBudget().countSteps(1);
      if (!visitor.needsEdges(sourceIndex) || isUsed(edge, access.otherEdgeSlots(), origin.row())) {
        return false;
      }
      Object[] slots = origin.row().slots();
      for (int slot : access.edgeSlots()) {
        slots[slot] = edge;
      }
      if (access.neighborSlot() >= 0) {
        slots[access.neighborSlot()] = edge.id().getNeighbor(origin.vertex());
      }
      boolean isAccepted =
          Evaluator.testAll(checks, slots, execution)
              && (!checksNeighbor || Evaluator.testAll(neighborChecks, slots, execution));
      if (isAccepted) {
        visitor.visitEdge(sourceIndex, edge);
      }
      return isAccepted;
    }

    @Override
    public boolean exposesNeighbors() {
      return exposesNeighbors;
    }

    @Override
    public boolean needsEdges(int sourceIndex) {
      return visitor.needsEdges(sourceIndex);
    }

    @Override
    public void endPage() {
      visitor.endPage();
    }
  }
}
