package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow upload and a paused node both delay the answer to a probe. */
class ClientUploadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectClient() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
  }

  @Test
  void writeSucceedsAlthoughItsUploadExceedsTheProbeTimeout() {
    delayUploads();

    assertThat(sendWrite(500_000)).succeedsWithin(TIMEOUT);
  }

  @Test
  void firstRetryGetsItsUploadTimeOnAnIdleConnection() {
    connectToAllNodes();
    delayUploads();
    nodes.forEachNode(node -> node.batches.clear());

    assertThat(sendWrite(500_000)).succeedsWithin(TIMEOUT);
    assertThat(nodes.getCalls().size()).isLessThanOrEqualTo(2);
  }

  @Test
  void firstAttemptOfALargeWriteLeavesAPausedNode() {
    sendWrite(1).join();
    nodes.getNode(1).paused = true;

    assertThat(sendWrite(1_000_000)).succeedsWithin(TIMEOUT);
  }

  @Test
  void retryOfALargeWriteLeavesDroppedIdleConnections() {
    connectToAllNodes();
    nodes.getNode(2).paused = true;
    nodes.getNode(3).paused = true;
    AtomicInteger callCount = new AtomicInteger();
    FakeNode leader = nodes.getNode(1);
    leader.responder =
        call ->
            callCount.incrementAndGet() == 1
                ? FakeNode.createFailure(ErrorCode.UNAVAILABLE)
                : leader.createSuccess(call);
    IntSupplier pausedStreamCount =
        () -> nodes.getNode(2).streams.size() + nodes.getNode(3).streams.size();
    int idleStreamCount = pausedStreamCount.getAsInt();

    assertThat(sendWrite(1_000_000)).succeedsWithin(TIMEOUT);
    assertThat(pausedStreamCount.getAsInt()).isGreaterThan(idleStreamCount);
  }

  @Test
  void manySmallRetriesLeaveAPausedNode() {
    AtomicInteger pausedNodeId = new AtomicInteger();
    nodes.forEachNode(
        node ->
            node.responder =
                call -> {
                  node.paused |= pausedNodeId.compareAndSet(0, node.id);
                  return node.paused ? null : node.createSuccess(call);
                });
    int writeCount = 400;
    AtomicInteger callCount = new AtomicInteger();
    FakeNode leader = nodes.getNode(1);
    leader.responder =
        call ->
            callCount.incrementAndGet() <= writeCount
                ? FakeNode.createFailure(ErrorCode.UNAVAILABLE)
                : leader.createSuccess(call);

    CompletableFuture<?>[] writes =
        Stream.generate(() -> sendWrite(8000))
            .limit(writeCount)
            .toArray(CompletableFuture<?>[]::new);

    assertThat(CompletableFuture.allOf(writes)).succeedsWithin(TIMEOUT);
    assertThat(pausedNodeId).hasPositiveValue();
  }

  private void connectToAllNodes() {
    for (int shard = 0; shard < 3; shard++) {
      client.writeAsync(Mutations.putVertex(FakeNodes.findVertexInShard(shard), Map.of())).join();
    }
  }

  private void delayUploads() {
    nodes.forEachNode(
        node ->
            node.responder =
                call -> {
                  // This blocks the connection's thread, and so the probe.
                  Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                  return node.createSuccess(call);
                });
  }

  private CompletableFuture<WriteResponse> sendWrite(int byteCount) {
    return client.writeAsync(
        Mutations.putVertex(FakeNodes.findVertexInShard(0), Map.of("text", "x".repeat(byteCount))));
  }
}
