package io.raftgraph.graph.state;

import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.store.FrozenGraph;
import io.raftgraph.graph.store.SnapshotSection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A shard's state at one log index: the input of a checkpoint, usable from another thread. */
public final class FrozenState implements AutoCloseable {
  static final String STATE_SECTION = "state";
  static final String OUTCOMES_SECTION = "outcomes";

  final List<MirrorLinks.OutboxHead> outboxHeads;

  private final FrozenGraph graph;
  private final byte[] encodedState;
  private final OutcomeTable.Frozen outcomes;

  FrozenState(
      FrozenGraph graph,
      byte[] encodedState,
      OutcomeTable.Frozen outcomes,
      List<MirrorLinks.OutboxHead> outboxHeads) {
    this.graph = graph;
    this.encodedState = encodedState;
    this.outcomes = outcomes;
    this.outboxHeads = outboxHeads;
  }

  public FrozenGraph graph() {
    return graph;
  }

  /** Returns everything except the graph. Replicas at the same index write the same bytes. */
  public Map<String, SnapshotSection> sections() {
    Map<String, SnapshotSection> sections = new TreeMap<>();
    sections.put(STATE_SECTION, output -> output.write(encodedState));
    sections.put(OUTCOMES_SECTION, outcomes);
    return sections;
  }

  @Override
  public void close() {
    graph.close();
    outcomes.close();
  }
}
