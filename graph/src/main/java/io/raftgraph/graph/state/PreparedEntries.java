package io.raftgraph.graph.state;

import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.store.MutationBatch;
import io.raftgraph.graph.store.Slice;
import java.util.List;

/**
 * Consecutive data entries that an {@link EntryPreparer} has split into mutations of the graph and
 * other effects.
 */
public final class PreparedEntries {
  /**
   * A hidden record. The body of an outcome effect is the input of {@code OutcomeTable.addEncoded}.
   */
  record Effect(HiddenRecord kind, Slice body, long loggedTimeMs) {}

  /** Their arrays never change. */
  final List<Slice> payloads;

  /** By how much the payloads are shorter than their plain form. */
  final long savingBytes;

  /** The plain length of the payloads of bulk writes. */
  final long bulkBytes;

  final MutationBatch.Range mutations;
  final List<LinkSummary> links;
  final List<Effect> effects;

  PreparedEntries(
      List<Slice> payloads,
      long savingBytes,
      long bulkBytes,
      MutationBatch.Range mutations,
      List<LinkSummary> links,
      List<Effect> effects) {
    this.payloads = payloads;
    this.savingBytes = savingBytes;
    this.bulkBytes = bulkBytes;
    this.mutations = mutations;

    this.links = links;
    this.effects = effects;
  }

  /** See {@link GraphStore#probeBatch}. */
  public void probeMutations(GraphStore graph, MissingPages pages) {
    graph.probeBatch(mutations, pages);
  }
}
