package io.raftgraph.engine.write;

import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteRequest;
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

  RequestRules(WriteRequest request) {
    allowsPartial = request.getAllowPartial();
  }

  static void checkEnvelope(WriteRequest request) {
    FieldChecks.checkKnownFields("the request", request);
    if (request.getMutationsCount() == 0) {
      throw createInvalidError("mutations", "must hold at least one mutation");
    }
    if (request.getMutationsCount() > Limits.MAX_MUTATION_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "mutations has %d elements; split the request into parts of at most %d"
              .formatted(request.getMutationsCount(), Limits.MAX_MUTATION_COUNT));
    }
    if (request.getFirstAttemptTimeMs() < 0) {
      throw createInvalidError("first_attempt_time_ms", "must not be negative");
    }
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
    hasCondition |= mutation.isConditional;
    if (hasCondition && hasSeveralVertices && !allowsPartial) {
      throw createInvalidError(
          "expected_version",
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
