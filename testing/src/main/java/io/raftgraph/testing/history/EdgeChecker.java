package io.raftgraph.testing.history;

import static java.util.Objects.requireNonNull;

import io.raftgraph.protocol.v1.Change;
import java.util.IdentityHashMap;
import java.util.Iterator;

/**
 * Checks that both halves of each edge went through the same states (P8), and pairs their changes.
 */
final class EdgeChecker {
  private final CommittedLog log;
  private final IdentityHashMap<Change, Change> mirrors = new IdentityHashMap<>();

  EdgeChecker(CommittedLog log) {
    this.log = log;
  }

  void checkEdges() {
    for (ElementId element : log.getElements()) {
      if (element.kind() != ElementId.Kind.VERTEX) {
        checkHalf(element);
      }
    }
  }

  /** Returns the change of the other half that corresponds to the edge change {@code change}. */
  Change getMirror(Change change) {
    return requireNonNull(mirrors.get(change));
  }

  private void checkHalf(ElementId half) {
    Iterator<Change> otherChanges = log.getTimeline(half.getOtherHalf()).values().iterator();
    for (Change change : log.getTimeline(half).values()) {
      Change other = otherChanges.hasNext() ? otherChanges.next() : null;
      if (other == null
          || other.hasAfter() != change.hasAfter()
          || (half.kind() == ElementId.Kind.OUT_HALF
              && change.getCause() == Change.Cause.ERASURE
              && other.hasBefore())
          || !other.getAfter().equals(change.getAfter())
          || other.getEdge().getTimestampMs() != change.getEdge().getTimestampMs()) {
        throw new PromiseViolation("P8", "the other half of", change, "is", other);
      }
      mirrors.put(change, other);
    }
    if (log.getState(half, Long.MAX_VALUE) != null
        && log.getState(ElementId.ofVertex(half.owner()), Long.MAX_VALUE) == null) {
      throw new PromiseViolation("P8", half, "remains without its vertex");
    }
  }
}
