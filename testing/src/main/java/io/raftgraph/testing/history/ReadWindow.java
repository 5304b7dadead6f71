package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/**
 * The states that one read may have seen: in each shard, those from the lowest sequence that it
 * must include to the highest that can have been committed when it ended.
 */
record ReadWindow(
    CommittedLog log, IntToLongFunction lowestSequences, IntToLongFunction highestSequences) {
  /** Returns the possible states of {@code element}; a change without an after image is absence. */
  List<Change> listStates(ElementId element) {
    int shard = log.getShard(element);
    long lowestSequence = lowestSequences.applyAsLong(shard);
    List<Change> states = new ArrayList<>();
    states.add(
        Objects.requireNonNullElse(
            log.getState(element, lowestSequence), Change.getDefaultInstance()));
    states.addAll(
        log.getTimeline(element)
            .subMap(lowestSequence, false, highestSequences.applyAsLong(shard), true)
            .values());
    return states;
  }
}
