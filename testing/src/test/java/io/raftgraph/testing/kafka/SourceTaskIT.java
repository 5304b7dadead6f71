package io.raftgraph.testing.kafka;

import static io.raftgraph.testing.kafka.ExpectedRecords.checkSnapshotAndChanges;
import static io.raftgraph.testing.kafka.ExpectedRecords.parseValue;
import static io.raftgraph.testing.kafka.ExpectedRecords.readChanges;
import static io.raftgraph.testing.kafka.ExpectedRecords.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.kafka.RaftGraphSourceConnector;
import io.raftgraph.kafka.RaftGraphSourceTask;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the task on a real cluster, and chooses the record at which its worker crashes. */
class SourceTaskIT {
  private static final VertexId CARD = Elements.createVertexId("card", "c1");
  private static final VertexId MERCHANT = Elements.createVertexId("merchant", "m1");

  private final Map<Map<String, ?>, Map<String, ?>> storedOffsets = new HashMap<>();
  private final List<JsonNode> values = new ArrayList<>();
  private final Map<String, String> config = new HashMap<>();
  private TestCluster cluster;
  private RaftGraphSourceTask task;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(1)
                    .setShardCount(1)
                    .putSetting("log.retention.size", "256KiB")
                    .putSetting("log.segment.size", "64KiB"));
    config.put("raftgraph.addresses", cluster.getLauncher().getGrpcAddresses().getFirst());
    config.put("topic", "changes");
    config.put("value.format", "text");
    config.put("start", Instant.now().minusSeconds(3600).toString());
  }

  @AfterEach
  void stopCluster() {
    task.stop();
    cluster.close();
  }

  @Test
  void offsetOfEveryRecordResumesDirectlyAfterIt() throws Exception {
    writePayments("before");
    config.put("start", "snapshot");
    copyOneRecordPerTask("snapshot_begin", 1);
    writePayments("after");
    cluster.getClient().write(Mutations.deleteVertex(CARD));
    List<JsonNode> changes = readChanges(cluster, 0);

    copyOneRecordPerTask("snapshot_end", 1);
    copyOneRecordPerTask("change", changes.size() - 6);

    assertThat(selectValues(values, "snapshot_row")).hasSize(6);
    checkSnapshotAndChanges(values, changes);
  }

  @Test
  void offsetInsideASnapshotWithoutARowCountBeginsANewSnapshot() throws Exception {
    writePayments("before");
    config.put("start", "snapshot");
    copyOneRecordPerTask("snapshot_row", 2);
    storedOffsets.replaceAll((_, offset) -> Map.of("token", offset.get("token")));
    values.clear();

    copyOneRecordPerTask("snapshot_end", 1);

    checkSnapshotAndChanges(values, readChanges(cluster, 0));
  }

  @Test
  void restartBeforeTheFirstOffsetSkipsNothing() throws Exception {
    restartTask();
    pollRecords();
    task.stop();
    writePayments("while stopped");

    copyOneRecordPerTask("change", 6);

    assertThat(selectValues(values, "change")).isEqualTo(readChanges(cluster, 0));
  }

  @Test
  void otherFilterIsRefusedUntilItIsAllowed() throws Exception {
    writePayments("first");
    config.put("labels", "paid");
    config.put("operations", "put_in_edge");
    copyOneRecordPerTask("change", 2);
    assertThat(selectValues(values, "change"))
        .allMatch(value -> value.get("operation").asText().equals("PUT_IN_EDGE"));

    config.put("operations", "");
    restartTask();
    assertThatThrownBy(task::poll).hasMessageContaining("filter.change.allowed=true");

    config.put("filter.change.allowed", "true");
    writePayments("second");
    copyOneRecordPerTask("change", 6);
    assertThat(values.getLast()).isEqualTo(readChanges(cluster, 0).getLast());
  }

  @Test
  void expiredTokenFailsTheTask() throws Exception {
    writePayments("first");
    copyOneRecordPerTask("change", 1);
    Object token = storedOffsets.get(Map.of("shard", 0)).get("token");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              String padding = " ".repeat(50_000) + System.nanoTime();
              cluster.getClient().write(Mutations.putVertex(CARD, Map.of("padding", padding)));
              return cluster
                  .sendGet(1, "/v1/shards/0/changes?follow=false&labels=none&token=" + token)
                  .body()
                  .contains("TOKEN_EXPIRED");
            });

    restartTask();

    assertThatThrownBy(this::pollRecords)
        .isExactlyInstanceOf(ConnectException.class)
        .hasMessageContainingAll("TOKEN_EXPIRED", "start=snapshot");
  }

  @Test
  void taskThatStartsDuringAnOutageWaitsForTheCluster() throws Exception {
    writePayments("first");
    cluster.stopNodes(1);
    restartTask();
    assertThatThrownBy(task::poll).isInstanceOf(RetriableException.class);
    assertThat(new RaftGraphSourceConnector().validate(config).configValues())
        .anyMatch(value -> value.errorMessages().toString().contains("cannot connect"));

    cluster.startNodes(1);

    assertThat(pollRecords()).isNotEmpty();
  }

  /** Makes six changes on an empty shard. */
  private void writePayments(String key) {
    Map<String, Object> properties =
        Map.of("amount", 1L << 60, "rate", 2.0, "tags", List.of("é", "\"\n"), "online", true);
    cluster.getClient().write(Mutations.putEdge(CARD, "paid", MERCHANT, key + 1, properties));
    cluster.getClient().write(Mutations.putEdge(CARD, "paid", MERCHANT, key + 2, Map.of()));
  }

  /** Copies records until there are {@code count} of {@code type}. */
  private void copyOneRecordPerTask(String type, int count) throws Exception {
    while (selectValues(values, type).size() < count) {
      restartTask();
      SourceRecord record = pollRecords().getFirst();
      values.add(parseValue((String) record.value()));
      storedOffsets.put(record.sourcePartition(), record.sourceOffset());
    }
    task.stop();
  }

  private List<SourceRecord> pollRecords() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(task::poll, Objects::nonNull);
  }

  private void restartTask() {
    if (task != null) {
      task.stop();
    }
    RaftGraphSourceConnector connector = new RaftGraphSourceConnector();
    connector.start(config);
    task = new RaftGraphSourceTask();
    task.initialize(new Context());
    task.start(connector.taskConfigs(1).getFirst());
  }

  private final class Context implements SourceTaskContext, OffsetStorageReader {
    @Override
    public Map<String, String> configs() {
      return config;
    }

    @Override
    public OffsetStorageReader offsetStorageReader() {
      return this;
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <T> Map<String, Object> offset(Map<String, T> partition) {
      return storedOffsets.containsKey(partition) ? Map.copyOf(storedOffsets.get(partition)) : null;
    }

    @Override
    public <T> Map<Map<String, T>, Map<String, Object>> offsets(
        Collection<Map<String, T>> partitions) {
      Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
      partitions.forEach(partition -> offsets.put(partition, offset(partition)));
      return offsets;
    }
  }
}
