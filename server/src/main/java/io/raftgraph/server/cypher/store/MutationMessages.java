package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.UnchangedEdges;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts Cypher's mutations. A check becomes a put or a delete that changes nothing. */
final class MutationMessages {
  private MutationMessages() {}

  /** {@code lock} applies only to a put, and to the check of an edge. */
  static io.raftgraph.protocol.v1.Mutation toMessage(Mutation mutation, @Nullable MergeLock lock) {
    var message = io.raftgraph.protocol.v1.Mutation.newBuilder();
    switch (mutation) {
      case Mutation.PutVertex put -> {
        PutVertex.Builder vertex =
            createPut(put, put.expectedVersion())
                .addAllProperties(Messages.toProperties(put.properties()))
                .setReplace(true);
        message.setPutVertex(lock == null ? vertex : vertex.setLock(lock));
      }
      case Mutation.PutEdge put -> {
        PutEdge.Builder edge =
            createPut(put.id(), put.expectedVersion(), lock)
                .addAllProperties(Messages.toProperties(put.properties()))
                .setReplace(true);
        message.setPutEdge(
            put.timestampMs() == null ? edge : edge.setTimestampMs(put.timestampMs()));
      }
      case Mutation.DeleteEdge delete ->
          message.setDeleteEdge(createDelete(delete.id(), delete.expectedVersion(), null));
      case Mutation.DeleteVertex delete -> {
        DeleteVertex.Builder vertex =
            createDelete(delete, delete.expectedVersion()).setIfNoEdges(!delete.detach());
        if (delete.unchangedEdges() != null) {
          vertex.setIfEdgesUnchanged(toMessage(delete.unchangedEdges()));
        } else if (delete.detach()) {
          vertex.getIfEdgesUnchangedBuilder().setSelectsNoEdge(true);
        }
        message.setDeleteVertex(vertex);
      }
      case Mutation.CheckVertex check when isAbsent(check.expected()) ->
          message.setDeleteVertex(createDelete(check, 0));
      case Mutation.CheckVertex check -> {
        PutVertex.Builder put = createPut(check, check.expected().version());
        Condition condition = check.expected().condition();
        message.setPutVertex(
            condition == null
                ? put
                : put.clearExpectedVersion()
                    .setIfExists(true)
                    .setIfMatch(Messages.toFilter(List.of(condition))));
      }
      case Mutation.CheckEdge check when isAbsent(check.expected()) ->
          message.setDeleteEdge(createDelete(check.id(), 0, lock));
      case Mutation.CheckEdge check -> {
        PutEdge.Builder put = createPut(check.id(), check.expected().version(), lock);
        Condition condition = check.expected().condition();
        message.setPutEdge(
            condition == null
                ? put
                : put.clearExpectedVersion()
                    .setIfExists(true)
                    .setIfMatch(Messages.toFilter(List.of(condition))));
      }
      case Mutation.LockPattern _, Mutation.CheckSearch _ ->
          throw new IllegalArgumentException("a lock or a search is part of other mutations");
    }
    return message.build();
  }

  private static boolean isAbsent(Mutation.ExpectedState state) {
    return state.version() == 0 && state.condition() == null;
  }

  private static PutVertex.Builder createPut(Mutation mutation, long expectedVersion) {
    return PutVertex.newBuilder()
        .setVertex(Messages.toMessage(mutation.getDecidingVertex()))
        .setExpectedVersion(expectedVersion);
  }

  private static DeleteVertex.Builder createDelete(Mutation mutation, long expectedVersion) {
    return DeleteVertex.newBuilder()
        .setVertex(Messages.toMessage(mutation.getDecidingVertex()))
        .setExpectedVersion(expectedVersion);
  }

  private static PutEdge.Builder createPut(
      EdgeId id, long expectedVersion, @Nullable MergeLock lock) {
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setSource(Messages.toMessage(id.source()))
            .setLabel(id.label())
            .setTarget(Messages.toMessage(id.target()))
            .setKey(id.key())
            .setExpectedVersion(expectedVersion);
    return lock == null ? put : put.setLock(lock);
  }

  private static DeleteEdge.Builder createDelete(
      EdgeId id, long expectedVersion, @Nullable MergeLock lock) {
    DeleteEdge.Builder delete =
        DeleteEdge.newBuilder()
            .setSource(Messages.toMessage(id.source()))
            .setLabel(id.label())
            .setTarget(Messages.toMessage(id.target()))
            .setKey(id.key())
            .setExpectedVersion(expectedVersion);
    return lock == null ? delete : delete.setLock(lock);
  }

  private static UnchangedEdges toMessage(io.raftgraph.cypher.graph.UnchangedEdges condition) {
    UnchangedEdges.Builder message =
        UnchangedEdges.newBuilder()
            .setDirection(DeleteEdges.Direction.valueOf(condition.direction().name()))
            .setMinEdgeCount(condition.minEdgeCount())
            .addAllLabels(
                condition.labels().stream().filter(Messages::isStorableLabel).sorted().toList());
    new TreeMap<>(condition.maxVersionsByShard())
        .forEach(
            (shard, version) ->
                message.addMaxVersionsBuilder().setShard(shard).setVersion(version));
    return message.build();
  }
}
