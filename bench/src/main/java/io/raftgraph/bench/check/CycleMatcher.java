package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/**
 * Searches for versions of the transfer lists under which a cycle search gives a recorded answer:
 * the reported cycle is among the selected edges, no shorter one is, and truncation agrees. Without
 * a reported cycle, none may be among the selected edges. Not thread-safe.
 */
final class CycleMatcher {
  private final GraphModel model;

  /** Indexed by hop, from 0. */
  private final EdgeSelection[] selections = new EdgeSelection[RiskQuery.MAX_CYCLE_HOPS];

  /** The best explanation of a subtree of the search. */
  private enum Explanation {
    NONE,
    COMPLETE,
    TRUNCATED
  }

  /** A vertex to expand, and whether the path to it is a prefix of the reported cycle. */
  private record Expansion(int hop, int previousVertex, int vertex, long fromMs, boolean onCycle) {}

  CycleMatcher(GraphModel model) {
    this.model = model;
    Arrays.setAll(
        selections,
        _ -> new EdgeSelection(model.keys, VertexLabel.ACCOUNT, RiskQuery.TRANSFER_LIMIT));
  }

  boolean matchAnswer(RecordedAnswer answer, int start) {
    int hopCount = answer.digest.getCycleHopCount();
    return answer.digest.hash >>> 1 == 0
        && hopCount <= RiskQuery.MAX_CYCLE_HOPS
        && explainSubtree(
                answer,
                start,
                new Expansion(0, start, start, Long.MIN_VALUE, hopCount > 0),
                answer.digest.isTruncated())
            == (answer.digest.isTruncated() ? Explanation.TRUNCATED : Explanation.COMPLETE);
  }

  /** {@code needsTruncation} is true while no list accounts for the answer's truncation. */
  private Explanation explainSubtree(
      RecordedAnswer answer, int start, Expansion expansion, boolean needsTruncation) {
    Set<Explanation> found = EnumSet.noneOf(Explanation.class);
    answer.findVersion(
        model.accountTransfers,
        expansion.vertex(),
        expansion.fromMs(),
        selections[expansion.hop()],
        () -> {
          Explanation explanation = explainSelection(answer, start, expansion, needsTruncation);
          found.add(explanation);
          return switch (explanation) {
            case NONE -> false;
            case COMPLETE -> !needsTruncation;
            case TRUNCATED -> answer.digest.isTruncated();
          };
        });
    if (answer.digest.isTruncated() && found.contains(Explanation.TRUNCATED)) {
      return Explanation.TRUNCATED;
    }
    // Another subtree may still account for the truncation.
    return found.contains(Explanation.COMPLETE) ? Explanation.COMPLETE : Explanation.NONE;
  }

  private Explanation explainSelection(
      RecordedAnswer answer, int start, Expansion expansion, boolean needsTruncation) {
    EdgeSelection selection = selections[expansion.hop()];
    int cycleEdge = expansion.onCycle() ? findCycleEdge(answer, expansion) : -1;
    if (expansion.onCycle() && cycleEdge < 0) {
      return Explanation.NONE;
    }
    int nextHop = expansion.hop() + 1;
    boolean closesCycle = nextHop == answer.digest.getCycleHopCount();
    boolean isLastHop = closesCycle || nextHop == RiskQuery.MAX_CYCLE_HOPS;
    boolean truncated = selection.isTruncated();
    for (int i = 0; i < selection.getCount(); i++) {
      int neighbor = selection.neighbors[i];
      Explanation explanation;
      if (neighbor == start) {
        explanation = closesCycle ? Explanation.COMPLETE : Explanation.NONE;
      } else if (isLastHop
          || neighbor == expansion.vertex()
          || neighbor == expansion.previousVertex()) {
        explanation = i == cycleEdge ? Explanation.NONE : Explanation.COMPLETE;
      } else {
        explanation =
            explainSubtree(
                answer,
                start,
                new Expansion(
                    nextHop,
                    expansion.vertex(),
                    neighbor,
                    selection.timestampsMs[i] + 1,
                    i == cycleEdge),
                needsTruncation && !truncated);
      }
      if (explanation == Explanation.NONE) {
        return explanation;
      }
      truncated |= explanation == Explanation.TRUNCATED;
    }
    return truncated ? Explanation.TRUNCATED : Explanation.COMPLETE;
  }

  private int findCycleEdge(RecordedAnswer answer, Expansion expansion) {
    EdgeSelection selection = selections[expansion.hop()];
    for (int i = 0; i < selection.getCount(); i++) {
      if ((int) selection.hashPayment(EdgeLabel.TRANSFER, expansion.vertex(), i)
          == answer.digest.evidence[expansion.hop()]) {
        return i;
      }
    }
    return -1;
  }
}
