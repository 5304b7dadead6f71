package io.raftgraph.cypher.execution;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matches a variable-length pattern: all its paths, or the shortest. */
final class PathOperator implements RowOperator {
  private final Step.ExpandPaths step;
  private final HopReader reader;
  private final @Nullable Evaluator path;
  private final List<Evaluator> pathPredicates;

  PathOperator(Step.ExpandPaths step, TermCompiler terms) {
    this.step = step;
    reader = new HopReader(step.search().access(), terms);
    path = step.path() == null ? null : terms.compile(step.path().value());
    pathPredicates = terms.compileAll(step.pathPredicates());
  }

  @Override
  public Sink open(Execution execution, List<Row> arguments, Sink downstream) {
    return new BatchingSink(
        execution,
        downstream,
        batch -> {
          if (step.selector() == PathPattern.Selector.ALL) {
            new TrailSearch(
                    step,
                    step.search().hops(),
                    reader,
                    execution,
                    new Emitter(execution, downstream))
                .search(batch);
          } else {
            for (Row row : batch) {
              if (downstream.needsRows(row.group())) {
                findShortest(row, execution, new Emitter(execution, downstream));
              }
            }
          }
        });
  }

  /**
   * A breadth-first search finds the shortest paths of all. Only if the predicates reject them, or
   * for an undirected cycle, are trails enumerated by rising length, which can take exponential
   * time.
   */
  private void findShortest(Row row, Execution execution, Emitter emitter) {
    VertexId start = (VertexId) row.slots()[step.from().slot()];
    VertexId end = (VertexId) row.slots()[step.to().slot()];
    HopRange hops = step.search().hops();
    int length = hops.min();
    if (!start.equals(end)
        || (hops.min() > 0 && step.search().access().direction() != Direction.BOTH)) {
      boolean findsAll =
          step.selector() == PathPattern.Selector.ALL_SHORTEST || !pathPredicates.isEmpty();
      new ShortestPathSearch(row, reader, execution, findsAll)
          .search(
              start,
              end,
              step.search().access().direction(),
              hops.max(),
              edges -> {
                emitter.visitPath(row, edges, end);
                return emitter.needsPaths(row);
              });
      if (emitter.lastLength < 0) {
        return;
      }
      length = emitter.lastLength + 1;
    }
    for (; length <= hops.max() && !emitter.emitted; length++) {
      int longestLength =
          new TrailSearch(step, new HopRange(length, length), reader, execution, emitter)
              .search(List.of(row));
      if (longestLength < length - 1) {
        return;
      }
      if (length > HopRange.MAX_HOPS) {
        throw TrailSearch.createHopLimitError();
      }
    }
  }

  private final class Emitter implements TrailSearch.Visitor {
    private final Execution execution;
    private final Sink downstream;
    private boolean emitted;

    /** The length of the last path, accepted or not; -1 before the first. */
    private int lastLength = -1;

    Emitter(Execution execution, Sink downstream) {
      this.execution = execution;
      this.downstream = downstream;
    }

    @Override
    public void visitPath(Row row, List<Edge> edges, VertexId end) {
      lastLength = edges.size();
      Row result =
          row.copyWith(step.listSlot(), step.search().reversed() ? edges.reversed() : edges);
      result.slots()[step.to().slot()] = end;
      if (path != null) {
        result.slots()[requireNonNull(step.path()).slot()] =
            path.evaluate(result.slots(), execution);
      }
      if (Evaluator.testAll(pathPredicates, result.slots(), execution)) {
        emitted = true;
        downstream.accept(result);
      }
    }

    @Override
    public boolean needsPaths(Row row) {
      return !(emitted && step.selector() == PathPattern.Selector.SHORTEST)
          && downstream.needsRows(row.group());
    }

    @Override
    public void flush() {
      downstream.flush();
    }
  }
}
