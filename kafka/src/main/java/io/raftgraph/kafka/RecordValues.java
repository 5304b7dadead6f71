package io.raftgraph.kafka;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.VertexId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds record values with the fields of a stream's JSON lines, except for the token. They have no
 * Connect schema, because a property's type can differ between elements.
 */
final class RecordValues {
  private RecordValues() {}

  static Map<String, @Nullable Object> createMarker(String type, int shard) {
    Map<String, @Nullable Object> value = new LinkedHashMap<>();
    value.put("type", type);
    value.put("shard", shard);
    return value;
  }

  /** {@code shardCount} tells a reader which shards of a replaced cluster no longer exist. */
  static Map<String, @Nullable Object> createSnapshotMarker(
      String type, int shard, int shardCount) {
    Map<String, @Nullable Object> value = createMarker(type, shard);
    value.put("shard_count", shardCount);
    return value;
  }

  static long getSequence(Map<String, @Nullable Object> change) {
    return (Long) requireNonNull(change.get("sequence"));
  }

  static Map<String, @Nullable Object> convertChange(int shard, Change change) {
    Map<String, @Nullable Object> value = createMarker("change", shard);
    value.put("sequence", change.getSequence());
    long version =
        switch (change.getOperation()) {
          case PUT_OUT_EDGE, DELETE_OUT_EDGE -> change.getEdge().getVersion();
          default -> change.getVersion();
        };
    if (version > change.getSequence()) {
      value.put("version", version);
    }
    value.put("operation", change.getOperation().name());
    if (change.hasVertex()) {
      value.put("vertex", convertVertex(change.getVertex()));
    } else {
      value.put("edge", convertEdge(change.getEdge()));
    }
    value.put("before", change.hasBefore() ? convertProperties(change.getBefore()) : null);
    if (change.hasBeforeTimestampMs()) {
      value.put("before_timestamp_ms", change.getBeforeTimestampMs());
    }
    value.put("after", change.hasAfter() ? convertProperties(change.getAfter()) : null);
    value.put("cause", change.getCause().name());
    value.put("commit_time_ms", change.getCommitTimeMs());
    if (!change.getPrincipal().isEmpty()) {
      value.put("principal", change.getPrincipal());
    }
    if (!change.getRequestId().isEmpty()) {
      value.put("request_id", change.getRequestId());
    }
    return value;
  }

  static Map<String, @Nullable Object> convertRow(int shard, SnapshotRow row) {
    Map<String, @Nullable Object> value = createMarker("snapshot_row", shard);
    value.put("operation", row.getOperation().name());
    if (row.hasVertex()) {
      value.put("vertex", convertVertex(row.getVertex()));
    } else {
      value.put("edge", convertEdge(row.getEdge()));
    }
    value.put("after", convertProperties(row.getAfter()));
    value.put("version", row.getVersion());
    return value;
  }

  private static Map<String, Object> convertVertex(VertexId vertex) {
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("label", vertex.getLabel());
    value.put("key", vertex.getKey());
    return value;
  }

  private static Map<String, Object> convertEdge(Edge edge) {
    Map<String, Object> value = new LinkedHashMap<>();
    value.put("source", convertVertex(edge.getSource()));
    value.put("label", edge.getLabel());
    value.put("target", convertVertex(edge.getTarget()));
    value.put("key", edge.getKey());
    value.put("timestamp_ms", edge.getTimestampMs());
    return value;
  }

  private static Map<String, Object> convertProperties(PropertyMap properties) {
    return Elements.toMap(properties.getPropertiesList());
  }
}
