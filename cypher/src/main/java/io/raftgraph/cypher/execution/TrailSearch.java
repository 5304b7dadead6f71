package io.raftgraph.cypher.execution;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the paths that repeat no edge, depth first, but a batch of paths at a time. Results
 * keep the order of the input rows.
 */
final class TrailSearch {
  /** Receives each path that has an allowed length and end. */
  interface Visitor {
    /** {@code edges} are in the order of the search. */
    void visitPath(Row row, List<Edge> edges, VertexId end);

    boolean needsPaths(Row row);

    default void flush() {}
  }

  /** A path as a list that is linked backwards. */
  private record Trail(
      Row row, @Nullable Trail previous, @Nullable Edge edge, VertexId end, int length) {
    List<Edge> getEdges() {
      Edge[] edges = new Edge[length];
      for (Trail trail = this; trail.previous != null; trail = trail.previous) {
        edges[trail.length - 1] = requireNonNull(trail.edge);
      }
      return Arrays.asList(edges);
    }

    boolean containsEdge(Edge other) {
      for (Trail trail = this; trail.previous != null; trail = trail.previous) {
        if (other.equals(trail.edge)) {
          return true;
        }
      }
      return false;
    }
  }

  /** A trail that is not extensible only waits for the results before it. */
  private record Task(Trail trail, boolean extensible) {}

  private final Step.ExpandPaths step;
  private final HopRange hops;
  private final HopReader reader;
  private final Execution execution;
  private final Visitor visitor;
  private int longestLength;

  TrailSearch(
      Step.ExpandPaths step,
      HopRange hops,
      HopReader reader,
      Execution execution,
      Visitor visitor) {
    this.step = step;
    this.hops = hops;
    this.reader = reader;
    this.execution = execution;
    this.visitor = visitor;
  }

  /** Returns the length of the longest trail that was tried. */
  int search(List<Row> rows) {
    process(
        rows.stream()
            .map(
                row ->
                    new Task(
                        new Trail(row, null, null, (VertexId) row.slots()[step.from().slot()], 0),
                        hops.max() > 0))
            .toList());
    return longestLength;
  }

  static CypherException createHopLimitError() {
    return new CypherException(
        ErrorKind.LIMIT_EXCEEDED,
        "A variable-length relationship reached more than "
            + HopRange.MAX_HOPS
            + " hops; give it an upper bound");
  }

  private void process(List<Task> tasks) {
    Level level = new Level(tasks);
    level.passTasksThrough(0);
    List<HopReader.Origin> origins = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      Trail trail = tasks.get(i).trail();
      if (tasks.get(i).extensible() && visitor.needsPaths(trail.row())) {
        level.taskIndexes.add(i);
        origins.add(toOrigin(trail));
      }
    }
    if (!origins.isEmpty()) {
      reader.read(
          origins, step.search().access().direction(), Expansion.NO_LIMIT, false, execution, level);
    }
    level.passTasksThrough(tasks.size() - 1);
    level.processChildren();
  }

  private HopReader.Origin toOrigin(Trail trail) {
    Condition.Relation timeOrder = step.search().timeOrder();
    Edge edge = trail.edge();
    TimeWindow window =
        timeOrder == null || edge == null
            ? TimeWindow.ALL
            : TimeWindow.ALL.restrict(timeOrder, edge.timestampMs());
    VertexId target =
        step.to().bound() && trail.length() + 1 == hops.max()
            ? (VertexId) trail.row().slots()[step.to().slot()]
            : null;
    return new HopReader.Origin(trail.row(), trail.end(), target, window);
  }

  private boolean isResult(Trail trail) {
    return trail.length() > HopRange.MAX_HOPS
        || (trail.length() >= hops.min()
            && (!step.to().bound() || trail.end().equals(trail.row().slots()[step.to().slot()])));
  }

  /** One batch of tasks, and the tasks that follow from them. */
  private final class Level implements GraphReader.EdgeVisitor {
    private final List<Task> tasks;

    /** The index of the task of each origin. */
    private final List<Integer> taskIndexes = new ArrayList<>();

    private final List<Task> children = new ArrayList<>();
    private final RowBuffer memory = new RowBuffer(execution.getBudget());
    private int passedCount;

    Level(List<Task> tasks) {
      this.tasks = tasks;
    }

    /**
     * Reports the results up to the task at {@code lastIndex}, or queues them behind earlier
     * children.
     */
    void passTasksThrough(int lastIndex) {
      for (; passedCount <= lastIndex; passedCount++) {
        Trail trail = tasks.get(passedCount).trail();
        if (isResult(trail) && visitor.needsPaths(trail.row())) {
          if (!children.isEmpty()) {
            children.add(new Task(trail, false));
          } else if (trail.length() > HopRange.MAX_HOPS) {
            visitor.flush();
            if (visitor.needsPaths(trail.row())) {
              throw createHopLimitError();
            }
          } else {
            visitor.visitPath(trail.row(), trail.getEdges(), trail.end());
          }
        }
      }
    }

    @Override
    public void visitEdge(int sourceIndex, Edge edge) {
      passTasksThrough(taskIndexes.get(sourceIndex));
      Trail parent = tasks.get(taskIndexes.get(sourceIndex)).trail();
      if (!parent.containsEdge(edge)) {
        Trail child =
            new Trail(
                parent.row(),
                parent,
                edge,
                edge.id().getNeighbor(parent.end()),
                parent.length() + 1);
        longestLength = Math.max(longestLength, child.length());
        children.add(
            new Task(child, child.length() < hops.max() && child.length() <= HopRange.MAX_HOPS));
        memory.retain(execution.getBudget().estimateBytes(edge));
        if (children.size() >= BatchingSink.BATCH_SIZE) {
          endPage();
        }
      }
    }

    @Override
    public boolean needsEdges(int sourceIndex) {
      return visitor.needsPaths(tasks.get(taskIndexes.get(sourceIndex)).trail().row());
    }

    @Override
    public void endPage() {
      processChildren();
      visitor.flush();
    }

    void processChildren() {
      if (!children.isEmpty()) {
        process(children);
      }
      children.clear();
      memory.clear();
    }
  }
}
