package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What admission and acknowledgement need to know about one shard's mutations.
 *
 * @param targetShards the other shards that hold in halves of the named edges
 * @param deletionSelectors the edges of {@code delete_vertex} and {@code delete_edges} mutations
 */
public record MutationSummary(
    BitSet targetShards, boolean hasPut, List<DeleteEdges> deletionSelectors) {
  /** Reads the remaining mutations of {@code input} through {@code view}. */
  public static MutationSummary read(WireReader input, MutationView view, ShardState state) {
    BitSet targetShards = new BitSet();
    boolean hasPut = false;
    List<DeleteEdges> selectors = new ArrayList<>();
    while (input.hasRemaining()) {
      hasPut |= view.decode(input).isPut();
      if (view.isEdge()) {
        targetShards.set(state.getShardOf(view.target));
      } else if (!view.isPut()) {
        selectors.add(view.parseSelector());
      }
    }
    targetShards.clear(state.getShard());
    return new MutationSummary(targetShards, hasPut, selectors);
  }

  public boolean hasDeletion() {
    return !deletionSelectors.isEmpty();
  }

  public Set<Slice> deletionVertices() {
    return deletionSelectors.stream()
        .map(selector -> Slice.of(selector.getVertex().toByteArray()))
        .collect(Collectors.toSet());
  }

  public boolean deletesInEdges() {
    return hasDeletion() && deletionSelectors.stream().anyMatch(MutationSummary::selectsInEdges);
  }

  public boolean erasesInEdges() {
    return deletionSelectors.stream()
        .anyMatch(selector -> selector.getErase() && selectsInEdges(selector));
  }

  private static boolean selectsInEdges(DeleteEdges selector) {
    return selector.getDirection() != DeleteEdges.Direction.OUT;
  }
}
