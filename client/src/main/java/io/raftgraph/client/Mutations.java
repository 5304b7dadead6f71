package io.raftgraph.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates the common mutations. Conditions and increments need the generated builders. */
public final class Mutations {
  private Mutations() {}

  /** Merges {@code properties}, whose values are those of {@link Elements}, into {@code vertex}. */
  public static Mutation putVertex(
      VertexId vertex, Map<String, ? extends @Nullable Object> properties) {
    return Mutation.newBuilder()
        .setPutVertex(
            PutVertex.newBuilder()
                .setVertex(vertex)
                .addAllProperties(Elements.createProperties(properties)))
        .build();
  }

  /** A new edge gets the commit time as its timestamp. */
  public static Mutation putEdge(
      VertexId source,
      String label,
      VertexId target,
      String key,
      Map<String, ? extends @Nullable Object> properties) {
    return Mutation.newBuilder()
        .setPutEdge(
            PutEdge.newBuilder()
                .setSource(source)
                .setLabel(label)
                .setTarget(target)
                .setKey(key)
                .addAllProperties(Elements.createProperties(properties)))
        .build();
  }

  public static Mutation putEdge(
      VertexId source,
      String label,
      VertexId target,
      String key,
      long timestampMs,
      Map<String, ? extends @Nullable Object> properties) {
    Mutation.Builder mutation = putEdge(source, label, target, key, properties).toBuilder();
    mutation.getPutEdgeBuilder().setTimestampMs(timestampMs);
    return mutation.build();
  }

  public static Mutation deleteVertex(VertexId vertex) {
    return Mutation.newBuilder()
        .setDeleteVertex(DeleteVertex.newBuilder().setVertex(vertex))
        .build();
  }

  public static Mutation deleteEdge(VertexId source, String label, VertexId target, String key) {
    return Mutation.newBuilder()
        .setDeleteEdge(
            DeleteEdge.newBuilder().setSource(source).setLabel(label).setTarget(target).setKey(key))
        .build();
  }

  /**
   * Deletes the edges of {@code vertex} that have one of {@code labels}, or any label if it is
   * empty.
   */
  public static Mutation deleteEdges(
      VertexId vertex, DeleteEdges.Direction direction, List<String> labels) {
    return Mutation.newBuilder()
        .setDeleteEdges(
            DeleteEdges.newBuilder().setVertex(vertex).setDirection(direction).addAllLabels(labels))
        .build();
  }

  /**
   * Returns a copy of {@code delete} that leaves the deleted properties out of the change stream.
   */
  public static Mutation withErasure(Mutation delete) {
    Mutation.Builder erasure = delete.toBuilder();
    switch (delete.getKindCase()) {
      case DELETE_VERTEX -> erasure.getDeleteVertexBuilder().setErase(true);
      case DELETE_EDGE -> erasure.getDeleteEdgeBuilder().setErase(true);
      case DELETE_EDGES -> erasure.getDeleteEdgesBuilder().setErase(true);
      default ->
          throw new IllegalArgumentException(
              "delete must be a delete mutation, but is " + delete.getKindCase());
    }
    return erasure.build();
  }

  /** Returns {@code mutation} with the condition that its vertex or edge exists. */
  public static Mutation withIfExists(Mutation mutation) {
    return setCondition(mutation, "if_exists", true);
  }

  /**
   * Returns {@code mutation} with the condition that its element's properties match {@code filter}.
   */
  public static Mutation withIfMatch(Mutation mutation, Filter filter) {
    return setCondition(mutation, "if_match", filter);
  }

  /**
   * Returns {@code putEdge} with the condition that {@code property} sums to at most {@code maxSum}
   * over the source's edges of that label in {@code window}, including this one.
   */
  public static Mutation withMaxSum(
      Mutation putEdge, Duration window, String property, Number maxSum) {
    return withIfWithin(
        putEdge,
        WindowLimit.newBuilder()
            .setWindowMs(window.toMillis())
            .setProperty(property)
            .setMaxSum(Elements.createValue(maxSum))
            .build());
  }

  /** Like {@link #withMaxSum}, for the number of those edges. */
  public static Mutation withMaxCount(Mutation putEdge, Duration window, long maxCount) {
    return withIfWithin(
        putEdge,
        WindowLimit.newBuilder().setWindowMs(window.toMillis()).setMaxCount(maxCount).build());
  }

  /** Returns {@code putEdge} with {@code limit} in addition to its other conditions. */
  public static Mutation withIfWithin(Mutation putEdge, WindowLimit limit) {
    if (!putEdge.hasPutEdge()) {
      throw new IllegalArgumentException(
          "if_within applies only to put_edge, but the mutation is " + putEdge.getKindCase());
    }
    return putEdge.toBuilder()
        .setPutEdge(putEdge.getPutEdge().toBuilder().addIfWithin(limit))
        .build();
  }

  public static WriteRequest createRequest(Mutation... mutations) {
    return WriteRequest.newBuilder().addAllMutations(Arrays.asList(mutations)).build();
  }

  /** Returns the vertex in whose shard {@code mutation} is decided. */
  public static VertexId getDecidingVertex(Mutation mutation) {
    return switch (mutation.getKindCase()) {
      case PUT_VERTEX -> mutation.getPutVertex().getVertex();
      case PUT_EDGE -> mutation.getPutEdge().getSource();
      case DELETE_VERTEX -> mutation.getDeleteVertex().getVertex();
      case DELETE_EDGE -> mutation.getDeleteEdge().getSource();
      case DELETE_EDGES -> mutation.getDeleteEdges().getVertex();
      case KIND_NOT_SET -> VertexId.getDefaultInstance();
    };
  }

  private static Mutation setCondition(Mutation mutation, String fieldName, Object value) {
    if (mutation.hasDeleteEdges() || mutation.getKindCase() == Mutation.KindCase.KIND_NOT_SET) {
      throw new IllegalArgumentException(
          fieldName + " does not apply to " + mutation.getKindCase());
    }
    FieldDescriptor kindField =
        Mutation.getDescriptor().findFieldByNumber(mutation.getKindCase().getNumber());
    Message.Builder kind = ((Message) mutation.getField(kindField)).toBuilder();
    kind.setField(kindField.getMessageType().findFieldByName(fieldName), value);
    return mutation.toBuilder().setField(kindField, kind.build()).build();
  }
}
