package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireReader;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * What admission and acknowledgement need to know about one shard's mutations.
 *
 * @param targetShards the other shards that hold in halves of the named edges
 * @param deletionVertices the vertices of {@code delete_vertex} and {@code delete_edges} mutations
 * @param deletesInEdges whether one of those mutations selects in halves
 */
public record MutationSummary(
    BitSet targetShards, boolean hasPut, Set<Slice> deletionVertices, boolean deletesInEdges) {
  /** Reads the remaining mutations of {@code input} through {@code view}. */
  public static MutationSummary read(WireReader input, MutationView view, ShardState state) {
    BitSet targetShards = new BitSet();
    boolean hasPut = false;
    boolean deletesInEdges = false;
    Set<Slice> deletionVertices = null;
    while (input.hasRemaining()) {
      hasPut |= view.decode(input).isPut();
      if (view.isEdge()) {
        targetShards.set(state.getShardOf(view.target));
      } else if (!view.isPut()) {
        if (deletionVertices == null) {
          deletionVertices = new HashSet<>();
        }
        deletionVertices.add(view.vertex.copy());
        deletesInEdges |=
            view.kind == Mutation.KindCase.DELETE_VERTEX
                || view.selector.parseMessage(DeleteEdges.parser()).getDirection()
                    != DeleteEdges.Direction.OUT;
      }
    }
    targetShards.clear(state.getShard());
    return new MutationSummary(
        targetShards,
        hasPut,
        deletionVertices == null ? Set.of() : deletionVertices,
        deletesInEdges);
  }

  public boolean hasDeletion() {
    return !deletionVertices.isEmpty();
  }
}
