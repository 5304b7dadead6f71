package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has a leader but commits nothing, while the calls to it are repeated. */
class StalledShardTest {
  private static final int STALLED_SHARD = 0;
  private static final VertexId TARGET = BlockingCluster.findVertex("account", STALLED_SHARD);

  /** In halves bypass these limits; with these values, writes do so too. */
  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(
          1, 1, Map.of("write.uncommitted.size", "256MiB", "write.inflight.size", "1GiB"));

  private final Random random = new Random(1);
  private int stalledNode;
  private int sourceNode;
  private VertexId source = TARGET;

  @BeforeEach
  void stallShard() {
    cluster.write(List.of(Mutations.putVertex(TARGET, Map.of())));
    cluster.runFor(Duration.ofSeconds(1));
    stalledNode = findLeader(STALLED_SHARD);
    int sourceShard =
        IntStream.range(0, BlockingCluster.SHARD_COUNT)
            .filter(shard -> findLeader(shard) != stalledNode)
            .findFirst()
            .orElseThrow();
    sourceNode = findLeader(sourceShard);
    source = BlockingCluster.findVertex("card", sourceShard);
    cluster.write(List.of(createEdge("first", 10)));
    cluster.stallWalSyncs(stalledNode, true);
  }

  @Test
  void backlogOfInHalvesIsNotRepeatedAndArrivesAfterTheStall() {
    int edgeCount = 500;
    for (int index = 0; index < edgeCount; index++) {
      var _ = cluster.send(sourceNode, Mutations.createRequest(createEdge("e" + index, 1000)));
    }
    cluster.runFor(Duration.ofSeconds(15));

    AtomicLong callBytes = new AtomicLong();
    cluster.cluster.network.observer =
        (senderId, typeId, body) -> {
          if (senderId == sourceNode && typeId == MessageType.CALL.id()) {
            callBytes.addAndGet(body.remaining());
          }
        };
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(callBytes.get()).isBetween(1_000L, 50_000L);

    cluster.stallWalSyncs(stalledNode, false);
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(cluster.getChanges(STALLED_SHARD)).hasSizeGreaterThan(edgeCount + 1);
  }

  @Test
  void leaderRefusesCallsOnceTooManyWaitAndAcceptsThemAfterTheStall() {
    List<CompletableFuture<byte[]>> responses = sendLargePuts(140);

    assertThat(responses.getFirst()).isNotDone();
    assertThat(responses.getLast()).isCompletedExceptionally();
    assertThat(responses.getLast().exceptionNow()).hasMessageContaining("commits too slowly");

    cluster.stallWalSyncs(stalledNode, false);
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.stallWalSyncs(stalledNode, true);
    List<CompletableFuture<byte[]>> laterResponses = sendLargePuts(50);
    cluster.stallWalSyncs(stalledNode, false);
    cluster.runUntil(() -> laterResponses.stream().allMatch(CompletableFuture::isDone));
    assertThat(laterResponses).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void writesToAnotherShardSkipTheClaimsThatTheStalledShardRefuses() {
    assertThat(sendLargePuts(140).getLast()).isCompletedExceptionally();

    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      WriteRequest request =
          WriteRequest.newBuilder()
              .addMutations(Mutations.putVertex(source, Map.of("index", index)))
              .setRequestId("request-" + index)
              .setTimeoutMs(20_000)
              .build();
      responses.add(cluster.send(sourceNode, request));
    }
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));

    assertThat(responses)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .map(CompletableFuture::exceptionNow)
        .isEmpty();
  }

  /** The leader holds the first attempt of some puts, and refuses their second one. */
  @Test
  void putIsReportedAsRefusedOnlyIfNoAttemptIsApplied() {
    int initialChangeCount = cluster.getChanges(STALLED_SHARD).size();
    List<CompletableFuture<byte[]>> responses = sendLargePuts(140);
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    List<ErrorCode> codes =
        responses.stream()
            .map(response -> ((RaftGraphException) response.exceptionNow()).getCode())
            .toList();
    assertThat(codes).containsOnly(ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN);

    cluster.stallWalSyncs(stalledNode, false);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getChanges(STALLED_SHARD).size() - initialChangeCount)
        .isBetween(1, Collections.frequency(codes, ErrorCode.OUTCOME_UNKNOWN));
  }

  private int findLeader(int shard) {
    return cluster.findLeader(shard).orElseThrow();
  }

  private Mutation createEdge(String key, int byteCount) {
    return Mutations.putEdge(source, "paid", TARGET, key, createProperties(byteCount));
  }

  private List<CompletableFuture<byte[]>> sendLargePuts(int count) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    while (responses.size() < count) {
      Mutation put = Mutations.putVertex(TARGET, createProperties(384 << 10));
      responses.add(cluster.send(sourceNode, Mutations.createRequest(put)));
      cluster.runFor(Duration.ofMillis(5));
    }
    return responses;
  }

  private Map<String, String> createProperties(int randomByteCount) {
    byte[] content = new byte[randomByteCount];
    random.nextBytes(content);
    return Map.of("content", Base64.getEncoder().encodeToString(content));
  }
}
