package io.raftgraph.testing.kafka;

import static io.raftgraph.testing.kafka.ExpectedRecords.checkSnapshotAndChanges;
import static io.raftgraph.testing.kafka.ExpectedRecords.parseValue;
import static io.raftgraph.testing.kafka.ExpectedRecords.readChanges;
import static io.raftgraph.testing.kafka.ExpectedRecords.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.testing.process.CheckedLoad;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the built plugin in two Connect workers on a real broker. */
class KafkaConnectorIT {
  private static final int SHARD_COUNT = 4;
  private static final String CONFIG_PATH = "/connectors/graph/config";

  private final List<List<JsonNode>> valuesByShard =
      Stream.<List<JsonNode>>generate(ArrayList::new).limit(SHARD_COUNT).toList();
  private final Map<Integer, Integer> partitionsByShard = new HashMap<>();

  @Test
  void topicHasEachChangeOnceAndInOrderWhileNodesAndWorkersAreKilled(@TempDir Path directory)
      throws Exception {
    try (KafkaProcesses kafka = new KafkaProcesses(directory.resolve("kafka"))) {
      kafka.startBroker();
      kafka.launchWorker(0);
      kafka.launchWorker(1);
      try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"));
          KafkaConsumer<String, String> consumer = createConsumer(kafka)) {
        kafka.awaitWorker(0);
        kafka.awaitWorker(1);
        runFaults(kafka, cluster, consumer);

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          List<JsonNode> changes = readChanges(cluster, shard);
          List<JsonNode> values = valuesByShard.get(shard);
          pollUntil(consumer, () -> values.contains(changes.getLast()));
          checkSnapshotAndChanges(values, changes);
          assertThat(selectValues(values, "snapshot_row")).isNotEmpty();
          assertThat(values.getFirst().get("shard_count").asInt()).isEqualTo(SHARD_COUNT);
        }
      }
    }
  }

  private void runFaults(
      KafkaProcesses kafka, TestCluster cluster, KafkaConsumer<String, String> consumer)
      throws Exception {
    Map<String, String> config = new HashMap<>();
    config.put("connector.class", "io.raftgraph.kafka.RaftGraphSourceConnector");
    config.put("raftgraph.addresses", String.join(",", cluster.getLauncher().getGrpcAddresses()));
    config.put("topic", "changes");
    config.put("tasks.max", "3");
    config.put("exactly.once.support", "required");
    config.put("start", "latest");
    HttpResult refusal = kafka.sendRequest(0, "PUT", CONFIG_PATH, config);
    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("must be snapshot or a time");
    config.put("start", "snapshot");

    try (CheckedLoad load = new CheckedLoad(cluster, 1)) {
      load.awaitProgress();
      // Connect refuses requests during a rebalance.
      await()
          .atMost(KafkaProcesses.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(kafka.sendRequest(0, "PUT", CONFIG_PATH, config).statusCode())
                      .isIn(200, 201));
      awaitNewChanges(consumer);

      int killedWorker = kafka.findTaskWorker(0, "graph");
      cluster.killNodes(1);
      kafka.killWorker(killedWorker);
      load.awaitProgress();
      awaitCatchUp(cluster, consumer);

      cluster.startNodes(1);
      cluster.awaitComplete();
      kafka.launchWorker(killedWorker);
      kafka.awaitWorker(killedWorker);
      cluster.killNodes(2);
      kafka.killWorker(1 - killedWorker);
      cluster.startNodes(2);
      load.awaitProgress();
      load.stopAndCheck();
    }
  }

  private void awaitNewChanges(KafkaConsumer<String, String> consumer) {
    for (List<JsonNode> values : valuesByShard) {
      pollUntil(consumer, () -> selectValues(values, "change").size() > 20);
    }
  }

  private void awaitCatchUp(TestCluster cluster, KafkaConsumer<String, String> consumer) {
    List<JsonNode> lastChanges =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> readChanges(cluster, shard).getLast())
            .toList();
    for (JsonNode change : lastChanges) {
      pollUntil(consumer, () -> valuesByShard.get(change.get("shard").asInt()).contains(change));
    }
  }

  private void pollUntil(KafkaConsumer<String, String> consumer, BooleanSupplier condition) {
    await()
        .atMost(KafkaProcesses.TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(this::addRecord);
              return condition.getAsBoolean();
            });
  }

  private void addRecord(ConsumerRecord<String, String> record) {
    int shard = Integer.parseInt(record.key());
    assertThat(partitionsByShard.computeIfAbsent(shard, _ -> record.partition()))
        .isEqualTo(record.partition());
    valuesByShard.get(shard).add(parseValue(record.value()));
  }

  private static KafkaConsumer<String, String> createConsumer(KafkaProcesses kafka) {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", kafka.getBrokerAddress(),
                "isolation.level", "read_committed",
                "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        IntStream.range(0, 3).mapToObj(index -> new TopicPartition("changes", index)).toList());
    return consumer;
  }
}
