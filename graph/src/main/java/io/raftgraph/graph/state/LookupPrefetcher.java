package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgePrefetcher;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;

/**
 * Reads ahead in a batch of mutations or mirrors, and prefetches the look-ups of their evaluation
 * together, so that the cache misses overlap.
 */
final class LookupPrefetcher {
  /** A prefetcher keeps no state between calls. Sharing it among shards keeps it in the cache. */
  private static final ThreadLocal<LookupPrefetcher> INSTANCES =
      ThreadLocal.withInitial(LookupPrefetcher::new);

  /** A shorter batch has too few look-ups to overlap. */
  private static final int MIN_BATCH_BYTES = 400;

  private final EdgePrefetcher prefetcher = new EdgePrefetcher();
  private final WireReader lookahead = new WireReader();
  private final MutationView mutation = new MutationView();
  private final ChangeView mirror = new ChangeView();
  private final Slice encodedMirror = new Slice();

  private LookupPrefetcher() {}

  /** Prefetches for the next mutations of {@code input}, and returns the position after them. */
  static int prefetchMutations(GraphStore graph, WireReader input) {
    return input.remaining() < MIN_BATCH_BYTES
        ? input.position() + input.remaining()
        : INSTANCES.get().addMutations(graph, input);
  }

  /** Prefetches for the next mirrors of {@code input}, and returns the position after them. */
  static int prefetchMirrors(GraphStore graph, WireReader input) {
    return input.remaining() < MIN_BATCH_BYTES
        ? input.position() + input.remaining()
        : INSTANCES.get().addMirrors(graph, input);
  }

  private int addMutations(GraphStore graph, WireReader input) {
    lookahead.wrap(input.array(), input.position(), input.remaining());
    while (lookahead.hasRemaining() && !prefetcher.isFull()) {
      if (mutation.decode(lookahead).isEdge()) {
        prefetcher.addEdgeLookup(
            graph,
            mutation.vertex,
            EdgeDirection.OUT,
            mutation.label,
            mutation.target,
            mutation.key);
      } else if (mutation.isPut()) {
        prefetcher.addVertexLookup(graph, mutation.vertex);
      }
    }
    prefetcher.loadLists();
    return lookahead.position();
  }

  private int addMirrors(GraphStore graph, WireReader input) {
    lookahead.wrap(input.array(), input.position(), input.remaining());
    while (lookahead.hasRemaining() && !prefetcher.isFull()) {
      lookahead.readVarint();
      prefetcher.addVertexLookup(
          graph, mirror.decode(encodedMirror.readDelimited(lookahead)).target);
    }
    prefetcher.loadLists();
    return lookahead.position();
  }
}
