package io.raftgraph.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ReplicaStatus;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The changes that a cluster retains, and its graph, as its streams report them. */
record RecordedGraph(
    List<List<Change>> changesByShard, Map<List<Object>, List<Object>> valuesByElement) {
  static RecordedGraph read(TestCluster cluster) {
    RaftGraphClient client = cluster.getClient();
    List<List<Change>> changes =
        Stream.generate(() -> Collections.synchronizedList(new ArrayList<Change>()))
            .limit(client.getTopology().getShardCount())
            .toList();
    Map<List<Object>, List<Object>> values = new ConcurrentHashMap<>();
    readStream(
        client,
        StartPosition.earliest(),
        event -> changes.get(event.getShard()).add(event.getChange()));
    readStream(
        client,
        StartPosition.snapshot(),
        new ChangeHandler() {
          @Override
          public void onSnapshotRow(int shard, SnapshotRow row) {
            values.put(
                createKey(row.getOperation(), row.getVertex(), row.getEdge()),
                List.of(
                    row.getEdge().getTimestampMs(),
                    Elements.toMap(row.getAfter().getPropertiesList())));
          }

          @Override
          public void onChange(ChangeEvent event) {
            throw new AssertionError("the cluster still changes: " + event.getChange());
          }
        });
    return new RecordedGraph(changes, values);
  }

  private static void readStream(
      RaftGraphClient client, StartPosition start, ChangeHandler handler) {
    try (ChangeConsumer consumer =
        ChangeConsumer.newBuilder(client).setStart(start).setFollow(false).start(handler)) {
      consumer.getCompletion().orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
  }

  private static List<Object> createKey(Change.Operation operation, VertexId vertex, Edge edge) {
    String kind = operation.name().substring(operation.name().indexOf('_'));
    return List.of(
        kind, vertex, edge.getSource(), edge.getLabel(), edge.getTarget(), edge.getKey());
  }

  /**
   * Asserts that each shard of {@code restored} is a prefix of this history, followed by its own
   * stream, and that both halves of its edges agree. A prefix has all changes of {@code
   * requiredSequences}, and none that was committed after {@code until}.
   */
  void assertIsContinuedBy(TestCluster restored, List<Long> requiredSequences, Instant until) {
    await("the delivery of the outboxes")
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> compareWith(restored, requiredSequences, until));
    restored.runCommand("verify").requireSuccess();
  }

  private void compareWith(TestCluster restored, List<Long> requiredSequences, Instant until) {
    RecordedGraph actual = read(restored);
    List<Long> lastSequences = readLastSequences(restored);
    Map<List<Object>, List<Object>> expected = new HashMap<>();
    for (int shard = 0; shard < changesByShard.size(); shard++) {
      List<Change> newChanges = actual.changesByShard.get(shard);
      List<Change> prefix =
          changesByShard
              .get(shard)
              .subList(0, (int) (lastSequences.get(shard) - newChanges.size()));
      assertThat((long) prefix.size()).isGreaterThanOrEqualTo(requiredSequences.get(shard));
      assertThat(prefix).allMatch(change -> change.getCommitTimeMs() <= until.toEpochMilli());
      for (Change change : Iterables.concat(prefix, newChanges)) {
        List<Object> key = createKey(change.getOperation(), change.getVertex(), change.getEdge());
        if (change.getOperation().name().startsWith("PUT")) {
          expected.put(
              key,
              List.of(
                  change.getEdge().getTimestampMs(),
                  Elements.toMap(change.getAfter().getPropertiesList())));
        } else {
          expected.remove(key);
        }
      }
    }
    assertThat(actual.valuesByElement).isNotEmpty().isEqualTo(expected);
  }

  /** Returns, by shard, the sequence of a change that is committed when this returns. */
  static List<Long> readLastSequences(TestCluster cluster) {
    return cluster.getClient().getStatus().getShardsList().stream()
        .map(
            shard ->
                shard.getReplicasList().stream()
                    .mapToLong(ReplicaStatus::getSequence)
                    .max()
                    .orElseThrow())
        .toList();
  }
}
