package io.raftgraph.server.cypher.store;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the halves of paths that a failed commit has left, if another merge has passed over their
 * new vertices. That merge has created an equal vertex, so a client whose own {@code MERGE} has
 * matched the deleted one loses nothing. Each delete expects the version that the commit wrote.
 */
final class OvertakenPaths {
  private static final int TIMEOUT_MS = 3000;

  private final NativeApi api;
  private final Map<Object, Long> writtenVersions;
  private final Set<Object> deletedElements = new HashSet<>();

  /** After a shard has not answered, no further request is sent. */
  private boolean hasFailed;

  /** {@code writtenVersions} has the vertices and edges that the commit has put, by identity. */
  OvertakenPaths(NativeApi api, Map<Object, Long> writtenVersions) {
    this.api = api;
    this.writtenVersions = writtenVersions;
  }

  /** Returns the identities of the elements that are deleted, or whose delete is unanswered. */
  Set<Object> deletePaths(Collection<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.LockPattern pattern && isHalfWritten(pattern)) {
        deletePath(pattern);
      }
    }
    return deletedElements;
  }

  private boolean isHalfWritten(Mutation.LockPattern pattern) {
    return !pattern.newEdges().stream().allMatch(edge -> writtenVersions.containsKey(edge.id()))
        && pattern.successors().keySet().stream().anyMatch(writtenVersions::containsKey);
  }

  private void deletePath(Mutation.LockPattern pattern) {
    List<List<io.raftgraph.protocol.v1.Mutation>> vertexDeletes = new ArrayList<>();
    List<VertexId> vertices =
        pattern.successors().keySet().stream().filter(writtenVersions::containsKey).toList();
    for (VertexId vertex : vertices) {
      var check =
          requireNonNull(pattern.successors().get(vertex)).stream()
              .map(OvertakenPaths::createExistenceCheck)
              .filter(candidate -> trySend(List.of(candidate)))
              .findFirst();
      if (check.isEmpty()) {
        return;
      }
      vertexDeletes.add(
          List.of(
              check.get(),
              MutationMessages.toMessage(
                  new Mutation.DeleteVertex(
                      vertex, false, requireNonNull(writtenVersions.get(vertex)), null),
                  null)));
    }
    for (Mutation.CheckEdge edge : pattern.newEdges()) {
      EdgeId id = edge.id();
      if (writtenVersions.containsKey(id)
          && !tryDelete(
              id,
              List.of(
                  MutationMessages.toMessage(
                      new Mutation.DeleteEdge(id, requireNonNull(writtenVersions.get(id))),
                      null)))) {
        return;
      }
    }
    for (int index = 0; index < vertices.size(); index++) {
      var _ = tryDelete(vertices.get(index), vertexDeletes.get(index));
    }
  }

  private static io.raftgraph.protocol.v1.Mutation createExistenceCheck(VertexId id) {
    var check = io.raftgraph.protocol.v1.Mutation.newBuilder();
    check.getPutVertexBuilder().setVertex(Messages.toMessage(id)).setIfExists(true);
    return check.build();
  }

  private boolean tryDelete(Object element, List<io.raftgraph.protocol.v1.Mutation> mutations) {
    boolean hadFailed = hasFailed;
    boolean isDeleted = trySend(mutations);
    if (isDeleted || hasFailed != hadFailed) {
      deletedElements.add(element);
    }
    return isDeleted;
  }

  private boolean trySend(List<io.raftgraph.protocol.v1.Mutation> mutations) {
    if (hasFailed) {
      return false;
    }
    WriteRequest request =
        WriteRequest.newBuilder()
            .setAllowPartial(true)
            .setTimeoutMs(TIMEOUT_MS)
            .addAllMutations(mutations)
            .build();
    ErrorDetail error = api.writeAll(List.of(request)).getFirst().error();
    hasFailed = error != null && !Errors.isFinalRejection(error.getCode());
    return error == null;
  }
}
