package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that no legal write leaves a replica with heap that follows the size of its data. */
final class RetainedHeapTest {
  private static final long MAX_PATH_BYTES = 600_000;
  private static final String EDGE = "source <a> label: 'paid' target <b> timestamp_ms: 5";

  @AutoClose private final TestShard shard = new TestShard(0, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void largeElementsLeaveNoLargeBuffer(int seed) throws Exception {
    declareSchema();
    putEdges(2000, 8);
    String note = "properties {name: 'note' string_value: '%s'}".formatted("x".repeat(1 << 20));
    String increment = "increments {name: 'amount' integer_value: 1}";
    List<Mutation> mutations =
        List.of(
                "put_vertex {vertex <a> %s}".formatted(note),
                "put_vertex {vertex <a> %s}".formatted(increment),
                "put_vertex {vertex <a> if_match {property: 'note' exists: false}}",
                "put_edge {%s %s}".formatted(EDGE, note),
                "put_edge {%s %s}".formatted(EDGE, increment),
                "put_edge {%s key: 'k' %s if_within {window_ms: 2 max_count: 9999}}"
                    .formatted(EDGE, increment),
                "delete_edge {source <a> label: 'paid' target <b> erase: true}",
                "put_vertex {vertex <c> %s}".formatted(note),
                "delete_vertex {vertex <c> erase: true}")
            .stream()
            .map(TestMutations::parseMutation)
            .toList();
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 40; step++) {
      Mutation mutation = mutations.get(random.nextInt(mutations.size()));
      shard.evaluate(Collections.nCopies(random.nextInt(1, 4) * random.nextInt(1, 4), mutation));
      if (random.nextBoolean()) {
        shard.commitAll();
        Collections.fill(shard.stream, Change.getDefaultInstance());
        assertSmallFootprint();
      }
      if (random.nextInt(10) == 0) {
        shard.commitAll();
        shard.restartLeader();
      }
    }
  }

  @Test
  void longKeysStayOffTheHeap() throws Exception {
    putEdges(4000, 1024);
    assertSmallFootprint();
  }

  @Test
  void summariesOfLargeEdgesWithLongKeysAreSmall() throws Exception {
    declareSchema();
    String note = "properties {name: 'note' string_value: '%s'}".formatted("x".repeat(16 << 10));
    for (int key = 0; key < 2000; key++) {
      shard.write("put_edge {%s key: '%s%04d' %s}".formatted(EDGE, "é".repeat(510), key, note));
      shard.commitAll();
      Collections.fill(shard.stream, Change.getDefaultInstance());
    }
    assertThat(shard.leader.getGraph().getWindowSummaries().getCoveredEdgeCount())
        .isGreaterThan(1000);
    assertSmallFootprint();
  }

  private void putEdges(int edgeCount, int keyLength) throws IOException {
    for (int first = 0; first < edgeCount; first += 100) {
      shard.write(
          IntStream.range(first, first + 100)
              .mapToObj(
                  key ->
                      "put_edge {%s key: '%s%04d'}".formatted(EDGE, "~".repeat(keyLength - 4), key))
              .toArray(String[]::new));
      shard.commitAll();
    }
  }

  private void declareSchema() throws IOException {
    Schema.Builder schema = Schema.newBuilder();
    schema.putEdgesBuilderIfAbsent("paid").addWindowAggregates("amount");
    schema.putVerticesBuilderIfAbsent("account").addIndexes("amount");
    shard.evaluator.setSchema(
        ShardSchema.of(SchemaState.INITIAL.acceptSchema(new CompiledSchema(schema.build()), 0)));
    shard.commitAll();
    for (ShardState state : List.of(shard.leader, shard.follower)) {
      state.getGraph().getPropertyIndexes().extendIndexes(Integer.MAX_VALUE);
    }
  }

  private void assertSmallFootprint() throws IllegalAccessException {
    for (ShardState state : List.of(shard.leader, shard.follower)) {
      Map<String, Long> bytesByPath = HeapFootprint.measurePaths(state, PendingGraph.CURSORS.get());
      bytesByPath.values().removeIf(byteCount -> byteCount <= MAX_PATH_BYTES);
      assertThat(bytesByPath).isEmpty();
    }
  }
}
