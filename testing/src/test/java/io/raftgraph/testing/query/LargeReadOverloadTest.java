package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends many more large reads at once than the memory of one loop holds. */
final class LargeReadOverloadTest {
  private static final int NEIGHBOR_COUNT = 10_000;
  private static final int READ_COUNT = 60;

  @AutoClose
  private static final BlockingCluster CLUSTER =
      new BlockingCluster(1, Map.of("query.loop_memory", "8MiB"));

  @BeforeAll
  static void writeHub() {
    CLUSTER.write(
        IntStream.rangeClosed(1, NEIGHBOR_COUNT)
            .mapToObj(
                key ->
                    Mutations.putEdge(createAccount(0), "paid", createAccount(key), "", Map.of()))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'steps': [{}], 'result': 'EDGES'",
        "'steps': [{}], 'result': 'AGGREGATES'",
        "'steps': [{}], 'include_vertex_properties': true",
        "'steps': [{'limit': 1}, {'direction': 'IN'}, {}, {'direction': 'IN'}]",
        "'steps': [{}, {'direction': 'IN'}], 'consistency': 'FOLLOWER'"
      })
  void allReadsWithEnoughTimeSucceed(String fields) {
    assertThat(sendReads(fields + ", 'timeout_ms': 60000"))
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isEmpty();
  }

  @Test
  void readsWithoutEnoughTimeAreRefusedBeforeTheyStart() {
    String fields = "'steps': [{}" + ", {'direction': 'IN'}, {}".repeat(3) + "], 'timeout_ms': ";
    EngineLoop loop = CLUSTER.getReplica(1, 0).getLoop().getNode().getLoops().getLast();
    sendReads(fields + 60_000);
    long startNs = loop.getNowNs();
    sendReads(fields + 60_000);
    long requiredMs = TimeUnit.NANOSECONDS.toMillis(loop.getNowNs() - startNs);

    List<CompletableFuture<byte[]>> reads = sendReads(fields + requiredMs / 2);

    assertThat(reads).anyMatch(read -> !read.isCompletedExceptionally());
    assertThat(reads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allSatisfy(
            read ->
                assertThat(read.exceptionNow())
                    .hasMessageStartingWith("OVERLOADED: the node has too many large reads"));
  }

  private static List<CompletableFuture<byte[]>> sendReads(String fields) {
    List<CompletableFuture<byte[]>> reads =
        Stream.generate(() -> CLUSTER.send(1, parseTraversal(fields))).limit(READ_COUNT).toList();
    CLUSTER.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));
    return reads;
  }
}
