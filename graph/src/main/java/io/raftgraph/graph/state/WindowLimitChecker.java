package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.WindowTotal;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.WindowLimit;
import java.math.BigDecimal;
import java.util.List;

/** Evaluates the {@code if_within} of a put against the applied and the pending edges. */
final class WindowLimitChecker {
  /** Per thread and not per shard, because its buffers grow to the largest edge that it passes. */
  private static final ThreadLocal<WindowTotal> TOTALS = ThreadLocal.withInitial(WindowTotal::new);

  private final GraphStore applied;
  private final PendingGraph graph;
  private final DeletionEvaluator deletions;
  private final PropertyReader properties = new PropertyReader();
  private Slice lastEncodedLimits = new Slice();
  private List<WindowLimit> lastLimits = List.of();

  WindowLimitChecker(GraphStore applied, PendingGraph graph, DeletionEvaluator deletions) {
    this.deletions = deletions;
    this.applied = applied;
    this.graph = graph;
  }

  /**
   * Checks the limits of {@code put}, whose change is already pending with the properties {@code
   * after} and {@code timestampMs}.
   *
   * <p>A window has no upper bound. So the last write to any period of {@code window_ms} has seen
   * all of that period, in whatever order the timestamps arrive.
   *
   * @throws RejectedException if the caller must roll back the request
   */
  void checkLimits(MutationView put, Slice after, long timestampMs) {
    if (!put.windowLimits.equals(lastEncodedLimits)) {
      lastLimits = put.parseWindowLimits();
      lastEncodedLimits = put.windowLimits.copy();
    }
    WindowTotal total = TOTALS.get();
    for (int index = 0; index < lastLimits.size(); index++) {
      WindowLimit limit = lastLimits.get(index);
      long lengthMs = limit.getWindowMs() - 1;
      long fromMs =
          timestampMs < Long.MIN_VALUE + lengthMs ? Long.MIN_VALUE : timestampMs - lengthMs;
      Slice property = Slice.of(limit.getProperty());
      // A misspelled name would otherwise disable the limit.
      if (limit.hasMaxSum() && !properties.wrap(after).find(property)) {
        throw new RejectedException(
            Rejection.WINDOW_NOT_NUMERIC,
            ": this edge has no property with the name in if_within[" + index + "].property");
      }
      loadTotal(total, put, fromMs, limit.hasMaxSum() ? List.of(property) : List.of());
      if (limit.hasMaxCount() && total.getEdgeCount() > limit.getMaxCount()) {
        throw createRefusal(index, "max_count");
      }
      if (limit.hasMaxSum() && total.hasNonNumber(property)) {
        throw new RejectedException(Rejection.WINDOW_NOT_NUMERIC);
      }
      if (limit.hasMaxSum() && exceedsMaxSum(total.getSum(property), limit.getMaxSum())) {
        throw createRefusal(index, "max_sum");
      }
    }
  }

  private void loadTotal(
      WindowTotal total, MutationView put, long fromMs, List<Slice> propertyNames) {
    graph.readBytes +=
        switch (total.loadWindow(applied, put.vertex, put.label, fromMs, propertyNames)) {
          case LOADED -> total.getReadBytes();
          case TOO_MANY_EDGES -> throw new RejectedException(Rejection.WINDOW_TOO_LARGE);
          // Logs no outcome, so the coordinator retries, and each attempt continues the summaries.
          case INCOMPLETE_SUMMARIES -> throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
        };
    graph.addPendingOutEdges(put.vertex, put.label, fromMs, total);
    deletions.subtractStagedEdges(put.vertex, put.label, fromMs, total);
  }

  /** A sum with a fraction is first rounded to a double, as a query would report it. */
  private static boolean exceedsMaxSum(BigDecimal sum, Value maxSum) {
    BigDecimal limit =
        maxSum.hasIntegerValue()
            ? BigDecimal.valueOf(maxSum.getIntegerValue())
            : new BigDecimal(maxSum.getDoubleValue());
    return sum.compareTo(limit) > 0
        && (sum.stripTrailingZeros().scale() <= 0 || sum.doubleValue() > limit.doubleValue());
  }

  private static RejectedException createRefusal(int limitIndex, String field) {
    return new RejectedException(
        Rejection.WINDOW_LIMIT_EXCEEDED, "if_within[" + limitIndex + "]." + field);
  }
}
