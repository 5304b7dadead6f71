package io.raftgraph.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the record values of one shard with its stream over HTTP. */
final class ExpectedRecords {
  private ExpectedRecords() {}

  /** Returns all changes of {@code shard}, without their tokens. */
  static List<JsonNode> readChanges(TestCluster cluster, int shard) {
    String path = "/v1/shards/" + shard + "/changes?follow=false&from=earliest";
    List<JsonNode> lines =
        cluster
            .sendGet(cluster.awaitLeader(shard), path)
            .body()
            .lines()
            .<JsonNode>map(line -> ((ObjectNode) parseJson(line)).without("token"))
            .toList();
    assertThat(selectValues(lines, "end")).hasSize(1);
    return selectValues(lines, "change");
  }

  static JsonNode parseJson(String text) {
    return new HttpResult(200, text).parseJson();
  }

  /** Parses a record's value, without the fields that a stream's change lacks. */
  static JsonNode parseValue(String text) {
    return ((ObjectNode) parseJson(text)).without(List.of("history", "previous_sequence"));
  }

  static List<JsonNode> selectValues(List<JsonNode> values, String type) {
    return values.stream().filter(value -> value.get("type").asText().equals(type)).toList();
  }

  /** Checks that {@code values} are one snapshot, and then each later change exactly once. */
  static void checkSnapshotAndChanges(List<JsonNode> values, List<JsonNode> allChanges) {
    List<JsonNode> rows = selectValues(values, "snapshot_row");
    List<JsonNode> changes = selectValues(values, "change");
    List<String> types =
        values.stream()
            .map(value -> value.get("type").asText())
            .filter(type -> !type.equals("heartbeat"))
            .toList();
    assertThat(types).hasSize(rows.size() + changes.size() + 2).startsWith("snapshot_begin");
    assertThat(types.subList(1, rows.size() + 1)).allMatch("snapshot_row"::equals);
    assertThat(types.get(rows.size() + 1)).isEqualTo("snapshot_end");

    int snapshotChangeCount = allChanges.size() - changes.size();
    JsonNode end = selectValues(values, "snapshot_end").getFirst();
    assertThat(end.get("sequence").asInt()).isEqualTo(snapshotChangeCount);
    assertThat(end.get("row_count").asInt()).isEqualTo(rows.size());
    for (int index = 0; index < rows.size(); index++) {
      assertThat(rows.get(index).get("row_number").asInt()).isEqualTo(index + 1);
      assertThat(rows.get(index).get("snapshot_id")).isEqualTo(end.get("snapshot_id"));
    }
    assertThat(snapshotChangeCount).isNotNegative();
    assertThat(changes).isEqualTo(allChanges.subList(snapshotChangeCount, allChanges.size()));
    assertThat(applyValues(rows))
        .hasSize(rows.size())
        .isEqualTo(applyValues(allChanges.subList(0, snapshotChangeCount)));
  }

  private static Map<String, JsonNode> applyValues(List<JsonNode> values) {
    Map<String, JsonNode> propertiesByElement = new HashMap<>();
    for (JsonNode value : values) {
      JsonNode element =
          value.has("vertex")
              ? value.get("vertex")
              : value.withObject("/edge").deepCopy().without("timestamp_ms");
      String key = value.get("operation").asText().replaceFirst("PUT|DELETE", "") + element;
      if (value.get("after").isNull()) {
        propertiesByElement.remove(key);
      } else {
        propertiesByElement.put(key, value.get("after"));
      }
    }
    return propertiesByElement;
  }
}
