package io.raftgraph.testing.stream;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Helpers of the stream tests. */
final class StreamFixtures {
  static final int SHARD_COUNT = 4;

  private StreamFixtures() {}

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    waitUntilAsserted(TestCluster.TIMEOUT, assertion);
  }

  static void waitUntilAsserted(Duration timeout, ThrowingRunnable assertion) {
    Awaitility.await().atMost(timeout).pollInterval(Duration.ofMillis(30)).untilAsserted(assertion);
  }

  /** Returns {@code count} vertex ids of {@code shard}. */
  static List<VertexId> createVertexIds(String label, int shard, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Elements.createVertexId(label, "k" + index))
        .filter(vertex -> ShardRouting.getShard(vertex, SHARD_COUNT) == shard)
        .limit(count)
        .toList();
  }

  /** Writes the vertices numbered {@code first} to {@code end} - 1, and returns their keys. */
  static List<String> writeVertices(TestCluster cluster, String label, int first, int end) {
    List<String> keys = IntStream.range(first, end).mapToObj(index -> "k" + index).toList();
    cluster
        .getClient()
        .write(
            keys.stream()
                .map(key -> Mutations.putVertex(Elements.createVertexId(label, key), Map.of()))
                .toArray(Mutation[]::new));
    return keys;
  }

  static double sumCounter(TestCluster cluster, String name) {
    return cluster.getClient().getStatus().getNodesList().stream()
        .mapToDouble(node -> node.getCountersOrDefault(name, 0))
        .sum();
  }

  /** Reads a stream of shard 0 that does not follow. */
  static List<JsonNode> readLines(TestCluster cluster, int nodeId, String query) {
    return parseLines(cluster.sendGet(nodeId, "/v1/shards/0/changes?follow=false&" + query).body());
  }

  static List<JsonNode> parseLines(String text) {
    return text.lines().map(line -> new HttpResult(200, line).parseJson()).toList();
  }

  static List<JsonNode> selectLines(List<JsonNode> lines, String type) {
    return lines.stream().filter(line -> line.get("type").asText().equals(type)).toList();
  }

  static List<String> extractValues(List<JsonNode> lines, String pointer) {
    return lines.stream()
        .map(line -> line.at(pointer))
        .filter(value -> !value.isMissingNode())
        .map(JsonNode::asText)
        .toList();
  }
}
