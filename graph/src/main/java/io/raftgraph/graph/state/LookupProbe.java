package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.wire.WireReader;

/**
 * Makes the usual lookups of evaluating or applying writes, and only records their {@link
 * MissingPages}. A lookup that it leaves out merely waits for its page later. Called by the owner
 * of the state.
 */
public final class LookupProbe {
  private static final ThreadLocal<LookupProbe> INSTANCES =
      ThreadLocal.withInitial(LookupProbe::new);

  private final EdgeCursor edges = new EdgeCursor();
  private final VertexCursor vertices = new VertexCursor();
  private final MutationView mutation = new MutationView();
  private final ChangeView mirror = new ChangeView();
  private final Slice encodedMirror = new Slice();
  private final EntryDecoder entry = new EntryDecoder();

  private LookupProbe() {}

  /** Probes for {@link Evaluator#evaluate} of the rest of {@code input}. */
  public static void probeMutations(ShardState state, WireReader input, MissingPages pages) {
    LookupProbe probe = INSTANCES.get();
    while (input.hasRemaining()) {
      probe.probeMutation(state, probe.mutation.decode(input), pages);
    }
  }

  /** Probes for {@link Evaluator#acceptMirrors} of the rest of {@code input}, and for its entry. */
  public static void probeMirrors(ShardState state, WireReader input, MissingPages pages) {
    LookupProbe probe = INSTANCES.get();
    while (input.hasRemaining()) {
      input.readVarint();
      ChangeView change = probe.mirror.decode(probe.encodedMirror.readDelimited(input));
      if (isInsertion(change)) {
        probeEndpoint(state.getGraph(), change.target, pages);
      } else {
        probe.probeEdge(
            state.getGraph(),
            change.target,
            EdgeDirection.IN,
            change.label,
            change.source,
            change.key,
            pages);
      }
    }
  }

  /** Probes for {@link ShardState#apply} of {@code payload}. */
  public static void probeEntry(ShardState state, byte[] payload, MissingPages pages) {
    LookupProbe probe = INSTANCES.get();
    GraphStore graph = state.getGraph();
    for (EntryDecoder entry = probe.entry.wrap(payload); entry.nextRecord(); ) {
      if (!entry.isChange()) {
        continue;
      }
      if (entry.change().isVertex()) {
        probe.probeRow(graph, entry.completeChange().source, pages);
      } else if (!isInsertion(entry.change())) {
        ChangeView change = entry.completeChange();
        probe.probeEdge(
            graph,
            change.getOwner(),
            change.getDirection(),
            change.label,
            change.getNeighbor(),
            change.key,
            pages);
      }
    }
  }

  private static boolean isInsertion(ChangeView edge) {
    return edge.isPut() && !edge.hasBefore;
  }

  private void probeMutation(ShardState state, MutationView write, MissingPages pages) {
    GraphStore graph = state.getGraph();
    if (!write.isEdge()) {
      probeRow(graph, write.vertex, pages);
      return;
    }
    probeEdge(graph, write.vertex, EdgeDirection.OUT, write.label, write.target, write.key, pages);
    if (state.getShardOf(write.target) == state.getShard()) {
      probeEndpoint(graph, write.target, pages);
    }
  }

  private void probeRow(GraphStore graph, Slice vertex, MissingPages pages) {
    pages.tryRead(() -> vertices.find(graph, vertex) ? vertices.getStoredPropertyBytes() : 0);
  }

  private static void probeEndpoint(GraphStore graph, Slice vertex, MissingPages pages) {
    pages.tryRead(() -> graph.containsEndpoint(vertex) ? 1 : 0);
  }

  private void probeEdge(
      GraphStore graph,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      MissingPages pages) {
    pages.tryRead(() -> edges.find(graph, vertex, direction, label, neighbor, key) ? 1 : 0);
  }
}
