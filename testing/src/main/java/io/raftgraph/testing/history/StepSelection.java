package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a step selects at one vertex during a {@link ReadWindow}. The bounds are equal unless
 * a write of a relevant element is concurrent with the read.
 */
final class StepSelection {
  /** One state of an edge, with its properties, as seen from one of its ends. */
  record Half(boolean isIncoming, Edge edge) {
    static final Comparator<Half> EDGE_ORDER =
        Comparator.comparingLong((Half half) -> -half.edge.getTimestampMs())
            .thenComparing(Half::isIncoming)
            .thenComparing(half -> half.edge.getLabel())
            .thenComparing(half -> half.getNeighbor().getLabel())
            .thenComparing(half -> half.getNeighbor().getKey())
            .thenComparing(half -> half.edge.getKey());

    VertexId getNeighbor() {
      return isIncoming ? edge.getSource() : edge.getTarget();
    }
  }

  /** The matching states of one edge half in edge order; {@code isCertain} if it has no others. */
  private record Candidate(List<Half> states, boolean isCertain) {}

  /** One state of each edge that is selected whichever states the read saw. */
  final List<Half> required = new ArrayList<>();

  /** Every state that may be selected. */
  final List<Half> possible = new ArrayList<>();

  final boolean mustBeTruncated;
  final boolean mayBeTruncated;

  /** Selects at most {@code limit} matches, of those after {@code pageStart} unless it is null. */
  StepSelection(
      ReadWindow window, VertexId vertex, Step step, int limit, @Nullable Half pageStart) {
    List<Candidate> candidates =
        window.log().getElementsOf(vertex).stream()
            .filter(element -> matchesIdentity(element, step))
            .map(element -> createCandidate(window, element, step, pageStart))
            .filter(candidate -> !candidate.states.isEmpty())
            .toList();
    List<Half> earliestStates =
        candidates.stream()
            .map(candidate -> candidate.states.getFirst())
            .sorted(Half.EDGE_ORDER)
            .toList();
    List<Half> latestCertainStates =
        candidates.stream()
            .filter(Candidate::isCertain)
            .map(candidate -> candidate.states.getLast())
            .sorted(Half.EDGE_ORDER)
            .toList();
    mustBeTruncated = latestCertainStates.size() > limit;
    mayBeTruncated = candidates.size() > limit;
    latestCertainStates.stream()
        .filter(
            half -> !mayBeTruncated || Half.EDGE_ORDER.compare(half, earliestStates.get(limit)) < 0)
        .forEach(required::add);
    candidates.stream()
        .flatMap(candidate -> candidate.states.stream())
        .filter(
            half ->
                latestCertainStates.size() < limit
                    || Half.EDGE_ORDER.compare(half, latestCertainStates.get(limit - 1)) <= 0)
        .forEach(possible::add);
  }

  /**
   * Returns whether {@code step} accepts the direction, label and neighbor's label of {@code
   * element}.
   */
  static boolean matchesIdentity(ElementId element, Step step) {
    boolean hasDirection =
        switch (element.kind()) {
          case VERTEX -> false;
          case OUT_HALF -> step.getDirection() != Direction.IN;
          case IN_HALF ->
              step.getDirection() == Direction.IN
                  || (step.getDirection() == Direction.BOTH
                      && !element.neighbor().equals(element.owner()));
        };
    return hasDirection
        && (step.getLabelsCount() == 0 || step.getLabelsList().contains(element.label()))
        && (step.getVertexLabelsCount() == 0
            || step.getVertexLabelsList().contains(element.neighbor().getLabel()));
  }

  private static Candidate createCandidate(
      ReadWindow window, ElementId element, Step step, @Nullable Half pageStart) {
    List<Boolean> neighborMatches =
        !step.hasVertexFilter()
            ? List.of(true)
            : window.listStates(ElementId.ofVertex(element.neighbor())).stream()
                .map(state -> WorkloadFilters.matchesState(step.getVertexFilter(), state))
                .toList();
    List<Change> states = window.listStates(element);
    List<Half> matches =
        states.stream()
            .filter(state -> neighborMatches.contains(true) && matchesState(state, step))
            .map(
                state ->
                    new Half(
                        element.kind() == ElementId.Kind.IN_HALF,
                        state.getEdge().toBuilder()
                            .addAllProperties(state.getAfter().getPropertiesList())
                            .build()))
            .filter(half -> pageStart == null || Half.EDGE_ORDER.compare(half, pageStart) > 0)
            .sorted(Half.EDGE_ORDER)
            .toList();
    return new Candidate(
        matches, matches.size() == states.size() && !neighborMatches.contains(false));
  }

  private static boolean matchesState(Change state, Step step) {
    long timestampMs = state.getEdge().getTimestampMs();
    return state.hasAfter()
        && (!step.hasFromMs() || timestampMs >= step.getFromMs())
        && (!step.hasToMs() || timestampMs < step.getToMs())
        && WorkloadFilters.matchesState(step.getEdgeFilter(), state);
  }
}
