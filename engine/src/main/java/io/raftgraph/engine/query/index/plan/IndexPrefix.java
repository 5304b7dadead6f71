package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.PartialRead;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leading steps of a traversal that the index covers, if it does not cover all of it. The
 * shards continue from their neighbors.
 */
public final class IndexPrefix {
  private final TraversalPlan plan;
  private final List<IndexStep> steps;

  private IndexPrefix(TraversalPlan plan, List<IndexStep> steps) {
    this.plan = plan;
    this.steps = steps;
  }

  /** Returns null if the index covers no step, or the shards need more than the last neighbors. */
  public static @Nullable IndexPrefix compile(QueryPlan queryPlan, IndexLayout layout) {
    if (!(queryPlan instanceof TraversalPlan plan) || plan.tracksPaths || plan.returnsPaths()) {
      return null;
    }
    List<IndexStep> steps = new ArrayList<>();
    int maxStepCount = plan.request.getStepsCount() - (plan.returnsVertices() ? 0 : 1);
    for (Step step : plan.request.getStepsList().subList(0, maxStepCount)) {
      if (plan.getOptions().maxEdgesExamined() != 0 && FilteredExpansion.isNeeded(step)) {
        break;
      }
      try {
        steps.add(new IndexStep(step, layout));
      } catch (FallbackException _) {
        break;
      }
    }
    return steps.isEmpty() ? null : new IndexPrefix(plan, steps);
  }

  /** Runs the steps, and returns the rest of the request, which may run more than once. */
  public Consumer<QueryExecution> run(
      IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    LongTable starts = StepSequence.resolveStarts(session, startIds);
    IndexHop hop = StepSequence.runSteps(session, steps, windows, starts, null);
    boolean excludesStart =
        plan.request.getExcludeStart() && steps.size() == plan.request.getStepsCount();
    SliceTable neighbors =
        encodeVertices(
            session, StepSequence.collectNeighbors(session, hop, excludesStart ? starts : null));
    PartialRead partialRead = session.createPartialRead();
    return execution -> {
      execution.continueRead(partialRead);
      plan.withWindows(windows).resume(execution, startIds, steps.size(), neighbors);
    };
  }

  private static SliceTable encodeVertices(IndexSession session, LongTable vertices) {
    SliceTable encoded = new SliceTable(vertices.size());
    WireWriter id = new WireWriter();
    Slice view = new Slice();
    session.prefetchKeys(vertices);
    for (int index = 0; index < vertices.size(); index++) {
      session.getVertices().writeId(vertices.getVertex(index), id.clear());
      session.getBudget().addBytes(id.size());
      encoded.setValue(encoded.intern(view.wrap(id)), vertices.getValue(index));
    }
    return encoded;
  }
}
