package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.HedgePolicy;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientHedgingTest {
  private static final long MS = 1_000_000;
  private static final GetRequest GET =
      GetRequest.newBuilder().setVertex(FakeNodes.findVertexInShard(0)).build();

  @AutoClose private FakeNodes nodes;

  @BeforeEach
  void startNodes() throws IOException {
    nodes = new FakeNodes();
  }

  @Test
  void readsStayInTheConfiguredRack() {
    RaftGraphClient client = nodes.connectClient(builder -> builder.setRack("rack2"));

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> IntStream.range(0, 50).allMatch(index -> client.get(GET).getVersion() == 2));
  }

  @Test
  void unansweredReadIsHedgedAndCompletesOnce() throws Exception {
    RaftGraphClient client = nodes.connectClient(builder -> builder.setRack("rack1"));
    nodes.getNode(1).responder = call -> null;
    List<String> results = new CopyOnWriteArrayList<>();

    client.sendEncoded(
        CallType.GET,
        0,
        new WireWriter().writeRaw(GET.toByteArray()),
        new ResponseHandler() {
          @Override
          public void onResponse(byte[] bytes, int offset, int length) {
            results.add("response");
          }

          @Override
          public void onError(ErrorDetail error) {
            results.add(error.getMessage());
          }
        });
    await().until(() -> !results.isEmpty());
    // Closing the client fails the first attempt.
    client.close();
    client.getExecutor().submit(() -> {}).get();

    assertThat(results).containsExactly("response");
  }

  @Test
  void restartedNodeWithoutLeadershipsAnswersNoReadOfAStalledNode() {
    FakeNode restarted = nodes.getNode(1);
    nodes.setLeader(0, 2);
    restarted.responder =
        call -> {
          throw new IllegalStateException("closes the stream");
        };
    RaftGraphClient client = nodes.connectClient(builder -> builder.setRack("rack2"));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> client.get(GET) != null && restarted.streams.size() > 1);
    restarted.responder = restarted::createSuccess;
    int callCount = restarted.getCalls().size();
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> client.get(GET) != null && restarted.getCalls().size() > callCount);

    nodes.getNode(2).responder = call -> null;
    nodes.getNode(3).responder = call -> null;

    for (int count = 0; count < 3; count++) {
      assertThat(client.getAsync(GET))
          .failsWithin(Duration.ofMillis(150))
          .withThrowableOfType(TimeoutException.class);
    }
  }

  @Test
  void refusedReadsAreRetriedWithinABudget() {
    RaftGraphClient client = nodes.connectClient(builder -> builder);
    nodes.scriptResults(FakeNode.createFailure(ErrorCode.OVERLOADED));
    GetRequest request = GET.toBuilder().setTimeoutMs(900).build();

    assertThat(Stream.generate(() -> client.getAsync(request)).limit(600).toList())
        .allMatch(result -> result.handle((response, failure) -> failure != null).join());

    // The first attempts, and at most the initial budgets of hedges and of retries.
    assertThat(nodes.getCalls().size()).isLessThan(600 + 16 + 20 + 1);
  }

  @Test
  void nodeThatAnswersLaterReadsIsNotStalled() {
    ReadLatency latency = new ReadLatency(new HedgePolicy(), 0);

    latency.updateLag(99 * MS, 100 * MS);
    assertThat(latency.isStalled()).isTrue();

    latency.recordResponse(100 * MS, 101 * MS);
    latency.updateLag(101 * MS, 102 * MS);
    assertThat(latency.isStalled()).isFalse();
  }

  @Test
  void hedgesAreLimitedToFivePercentAndEndUnderOverload() {
    HedgePolicy policy = new HedgePolicy();
    assertThat(policy.tryAcquireHedges(16)).isTrue();

    policy.recordLatency(MS, 1000);
    assertThat(policy.tryAcquireHedges(51)).isFalse();
    assertThat(policy.tryAcquireHedges(50)).isTrue();

    policy.recordLatency(MS, 1000);
    IntStream.range(0, 50).forEach(index -> policy.recordOverload());
    assertThat(policy.tryAcquireHedges(1)).isFalse();
  }
}
