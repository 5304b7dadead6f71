package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.List;
import java.util.NavigableMap;

/**
 * Checks that an acknowledged erasure leaves no in edge that its source's shard had saved before
 * the erasure was sent, whether or not the write of that edge was acknowledged. A plain delete must
 * leave none whose write had been acknowledged, also with {@code wait_for: SOURCE}. Only the latter
 * spares an edge that is updated meanwhile.
 */
final class ErasureChecker {
  private final CommittedLog log;
  private final List<ShardTimeline> timelines;
  private final WriteChecker writes;

  /** {@code timelines} must have all observations. */
  ErasureChecker(CommittedLog log, List<ShardTimeline> timelines, WriteChecker writes) {
    this.log = log;
    this.timelines = timelines;
    this.writes = writes;
  }

  void checkOperation(Operation operation) {
    List<MutationResult> results = operation.getMutationResults();
    for (int index = 0; index < results.size(); index++) {
      Mutation mutation = ((WriteRequest) operation.request()).getMutations(index);
      if (results.get(index).getOutcome() != MutationResult.Outcome.FAILED
          && (mutation.hasDeleteVertex() || mutation.hasDeleteEdges())) {
        for (ElementId half : log.getElementsOf(ElementId.of(mutation).owner())) {
          if (half.kind() == ElementId.Kind.IN_HALF) {
            checkInHalf(operation, mutation, results.get(index), half);
          }
        }
      }
    }
  }

  private void checkInHalf(
      Operation operation, Mutation deletion, MutationResult result, ElementId inHalf) {
    ElementId outHalf = inHalf.getOtherHalf();
    long startNs = writes.getFirstAttempt((WriteRequest) operation.request()).startNs();
    boolean isErasure =
        deletion.getDeleteVertex().getErase() || deletion.getDeleteEdges().getErase();
    long savedSequence =
        isErasure
            ? timelines.get(log.getShard(outHalf)).getCommittedSequence(startNs)
            : writes.findLastAcknowledgedVersion(outHalf, startNs);
    NavigableMap<Long, Change> savedChanges = log.getTimeline(outHalf).headMap(savedSequence, true);
    if (savedChanges.isEmpty()) {
      return;
    }
    Change saved = savedChanges.lastEntry().getValue();
    if (!saved.hasAfter() || !MutationRules.selectsHalf(deletion, inHalf, saved)) {
      return;
    }
    long lastSequence =
        result.getOutcome() == MutationResult.Outcome.DELETED
            ? result.getVersion()
            : timelines.get(log.getShard(inHalf)).getHighestSequence(operation.endNs());
    // An update may have moved the edge out of the selection before the deletion started.
    boolean isRemoved =
        log.getTimeline(inHalf).headMap(lastSequence, true).values().stream()
            .skip(savedChanges.size())
            .anyMatch(
                change ->
                    !isErasure
                        || !change.hasAfter()
                        || !MutationRules.selectsHalf(deletion, inHalf, change));
    if (!isRemoved) {
      throw new PromiseViolation(
          isErasure ? "erasure" : "deletion", operation, "left the earlier edge", saved);
    }
  }
}
