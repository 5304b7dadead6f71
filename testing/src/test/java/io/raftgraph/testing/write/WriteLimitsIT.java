package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the largest legal writes to every shard at once, and then restarts the nodes. None may run
 * out of heap. The full run sets {@code -Dlimits.shards=64 -Dlimits.heap=1g -Dlimits.all=true}.
 */
class WriteLimitsIT {
  private static final int SHARD_COUNT = Integer.getInteger("limits.shards", 12);
  private static final String HEAP = System.getProperty("limits.heap", "512m");
  private static final boolean RUNS_ALL = Boolean.getBoolean("limits.all");
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Each increment logs a large element twice, so one more exceeds the limit on changes. */
  private static final int MAX_INCREMENT_COUNT = 7;

  private static final Property INCREMENT =
      Property.newBuilder().setName("count").setIntegerValue(1).build();

  @AutoClose private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  @AutoClose private TestCluster cluster;
  private List<VertexId> accounts;
  private final List<Integer> stoppedNodes = new ArrayList<>();

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    List<String> jvmOptions =
        RUNS_ALL
            ? List.of("-Xmx" + HEAP, "-XX:-UseSerialGC", "-XX:+UseZGC", "-XX:TieredStopAtLevel=4")
            : List.of("-Xmx" + HEAP);
    cluster =
        TestCluster.start(
            directory, options -> options.setShardCount(SHARD_COUNT).addJvmOptions(jvmOptions));
    GraphFixture graph = new GraphFixture(cluster);
    accounts = IntStream.range(0, SHARD_COUNT).mapToObj(n -> graph.findAccount("a", n)).toList();
  }

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void largestWritesOfAllShardsSucceedAndNodesRestart() throws Exception {
    writeToAllShards(shard -> List.of(Mutations.putVertex(accounts.get(shard), createNote(shard))));
    writeToAllShards(shard -> repeatVertexIncrement(shard, MAX_INCREMENT_COUNT));
    assertThat(sendToAllShards(shard -> repeatVertexIncrement(shard, 100)))
        .allMatch(code -> code == ErrorCode.LIMIT_EXCEEDED);
    if (RUNS_ALL) {
      writeLargestEdges();
    }

    cluster.killNodes(1, 2, 3);
    cluster.startNodes(1, 2, 3);

    for (VertexId account : accounts) {
      GetRequest get = GetRequest.newBuilder().setVertex(account).addProperties("count").build();
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .ignoreException(RaftGraphException.class)
          .untilAsserted(
              () ->
                  assertThat(cluster.getClient().get(get).getProperties(0).getIntegerValue())
                      .isEqualTo(MAX_INCREMENT_COUNT));
    }
    assertNodesRun();
  }

  /** One node misses some of the edges, and then catches up. */
  private void writeLargestEdges() throws InterruptedException, ExecutionException {
    writeToAllShards(shard -> List.of(createEdge(shard, "", createNote(shard))));
    writeToAllShards(this::repeatEdgeIncrement);
    stoppedNodes.add(3);
    cluster.killNodes(3);
    writeToAllShards(this::repeatEdgeIncrement);
    String padding = "k".repeat(Limits.MAX_KEY_BYTES - 5);
    writeToAllShards(
        shard ->
            IntStream.range(0, 4000)
                .mapToObj(number -> createEdge(shard, number + padding, Map.of()))
                .toList());
    cluster.startNodes(3);
    stoppedNodes.clear();
    cluster.awaitComplete();
    writeToAllShards(
        shard ->
            IntStream.range(0, Limits.MAX_MUTATION_COUNT)
                .mapToObj(number -> createEdge(shard, "k" + number, Map.of()))
                .toList());
    writeToAllShards(
        shard -> List.of(Mutations.deleteEdge(accounts.get(shard), "paid", getTarget(shard), "")));
    writeToAllShards(
        shard -> {
          Mutation.Builder delete = Mutation.newBuilder();
          delete.getDeleteEdgesBuilder().setVertex(accounts.get(shard));
          return List.of(delete.build());
        });
  }

  private void writeToAllShards(IntFunction<List<Mutation>> createMutations)
      throws InterruptedException, ExecutionException {
    assertThat(sendToAllShards(createMutations))
        .allMatch(code -> code == ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  /** Returns the final error of each shard's request, or the default for a success. */
  private List<ErrorCode> sendToAllShards(IntFunction<List<Mutation>> createMutations)
      throws InterruptedException, ExecutionException {
    List<Future<ErrorCode>> futures =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> executor.submit(() -> sendUntilFinal(createMutations.apply(shard))))
            .toList();
    List<ErrorCode> codes = new ArrayList<>();
    for (Future<ErrorCode> future : futures) {
      codes.add(future.get());
    }
    return codes;
  }

  private ErrorCode sendUntilFinal(List<Mutation> mutations) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .addAllMutations(mutations)
            .build();
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofSeconds(1))
        .failFast(this::assertNodesRun)
        .until(
            () -> sendRequest(request),
            code -> code == ErrorCode.ERROR_CODE_UNSPECIFIED || code == ErrorCode.LIMIT_EXCEEDED);
  }

  private ErrorCode sendRequest(WriteRequest request) {
    try {
      cluster.getClient().write(request);
      return ErrorCode.ERROR_CODE_UNSPECIFIED;
    } catch (RaftGraphException e) {
      return e.getCode();
    }
  }

  private void assertNodesRun() {
    assertThat(List.of(1, 2, 3))
        .allMatch(id -> stoppedNodes.contains(id) || cluster.getLauncher().isRunning(id), "runs");
  }

  private List<Mutation> repeatVertexIncrement(int shard, int count) {
    Mutation.Builder put = Mutation.newBuilder();
    put.getPutVertexBuilder().setVertex(accounts.get(shard)).addIncrements(INCREMENT);
    return Collections.nCopies(count, put.build());
  }

  private List<Mutation> repeatEdgeIncrement(int shard) {
    Mutation.Builder put = createEdge(shard, "", Map.of()).toBuilder();
    put.getPutEdgeBuilder().addIncrements(INCREMENT);
    return Collections.nCopies(MAX_INCREMENT_COUNT, put.build());
  }

  private Mutation createEdge(int shard, String key, Map<String, ?> properties) {
    return Mutations.putEdge(accounts.get(shard), "paid", getTarget(shard), key, properties);
  }

  private VertexId getTarget(int shard) {
    return accounts.get((shard + 1) % SHARD_COUNT);
  }

  /** Returns the largest properties, which compress little. */
  private static Map<String, String> createNote(int seed) {
    byte[] bytes = new byte[(Limits.MAX_PROPERTIES_BYTES - 100) * 3 / 4];
    new SplittableRandom(seed).nextBytes(bytes);
    return Map.of("note", Base64.getEncoder().encodeToString(bytes));
  }
}
