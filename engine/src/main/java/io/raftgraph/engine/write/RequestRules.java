package io.raftgraph.engine.write;

import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the rules that concern a write request as a whole, as its mutations pass in order. */
final class RequestRules {
  private final boolean allowsPartial;
  private @Nullable Slice firstVertex;
  private boolean hasSeveralVertices;
  private boolean hasCondition;
  private final Set<Slice> deletedVertices = new HashSet<>();
  private final Set<Slice> verticesWithDeletedEdges = new HashSet<>();

  RequestRules(boolean allowsPartial) {
    this.allowsPartial = allowsPartial;
  }

  void checkMutation(MutationView mutation, int index) {
    checkCondition(mutation);
    switch (mutation.kind) {
      case DELETE_VERTEX -> {
        deletedVertices.add(mutation.vertex.copy());
        verticesWithDeletedEdges.add(mutation.vertex.copy());
      }
      case DELETE_EDGES -> verticesWithDeletedEdges.add(mutation.vertex.copy());
      case PUT_VERTEX -> checkNotDeleted(deletedVertices, mutation.vertex, index);
      default -> {
        checkNotDeleted(verticesWithDeletedEdges, mutation.vertex, index);
        checkNotDeleted(verticesWithDeletedEdges, mutation.target, index);
      }
    }
  }

  private void checkCondition(MutationView mutation) {
    if (firstVertex == null) {
      firstVertex = mutation.vertex.copy();
    }
    hasSeveralVertices = hasSeveralVertices || !firstVertex.equals(mutation.vertex);
    hasCondition |= mutation.hasCondition();
    if (hasCondition && hasSeveralVertices && !allowsPartial) {
      throw createInvalidError(
          "a request with expected_version, if_exists, if_match or if_within",
          "needs all mutations to have the same vertex or source, because a failed condition stops"
              + " only one shard's mutations; split the request or set allow_partial");
    }
  }

  /** Such a deletion runs after the request's other mutations, so their order could not be kept. */
  private static void checkNotDeleted(Set<Slice> deleted, Slice vertex, int index) {
    if (!deleted.isEmpty() && deleted.contains(vertex)) {
      throw createInvalidError(
          "mutations[" + index + "]",
          "names a vertex after its delete_vertex or delete_edges; send it in a later request");
    }
  }
}
