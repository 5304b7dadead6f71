package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's callback executor runs nothing until a test drains it. */
@Timeout(60)
class ClientMemoryTest {
  private static final int MAX_IN_FLIGHT_BYTES = 10_000;
  private static final GetRequest GET =
      GetRequest.newBuilder().setVertex(FakeNodes.findVertexInShard(0)).build();

  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final Semaphore queuedCallbacks = new Semaphore(0);

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectClient() throws IOException {
    nodes = new FakeNodes();
    client =
        nodes.connectClient(
            builder ->
                builder
                    .setMaxInFlightBytes(MAX_IN_FLIGHT_BYTES)
                    .setCallbackExecutor(
                        callback -> {
                          callbacks.add(callback);
                          queuedCallbacks.release();
                        }));
  }

  @Test
  void waitingResultsMakeNewRequestsFailAtOnce() throws InterruptedException {
    int maxQueuedRefusalCount = (int) CallbackQueue.MAX_REFUSAL_BYTES / PendingCall.OVERHEAD_BYTES;
    int requestCount = maxQueuedRefusalCount + 200;
    int refusalCount = 0;
    for (int index = 0; index < requestCount; index++) {
      if (client.getAsync(GET).isCompletedExceptionally()) {
        refusalCount++;
      } else {
        queuedCallbacks.acquire();
      }
    }

    assertThat(callbacks.size()).isEqualTo(requestCount - refusalCount);
    assertThat(callbacks.size() - maxQueuedRefusalCount)
        .isBetween(1, MAX_IN_FLIGHT_BYTES / PendingCall.OVERHEAD_BYTES);
    assertThatThrownBy(() -> client.get(GET))
        .hasMessageStartingWith("OVERLOADED")
        .hasMessageContaining("maxInFlightBytes");
    callbacks.forEach(Runnable::run);
    assertThat(client.get(GET).getVersion()).isPositive();
  }

  @Test
  void resultThatTheExecutorRejectsStillCompletesItsFuture() {
    client =
        nodes.connectClient(
            builder ->
                builder.setCallbackExecutor(
                    callback -> {
                      throw new RejectedExecutionException();
                    }));

    assertThat(client.getAsync(GET).join().getVersion()).isPositive();
  }

  /** The loops exceed {@code maxInFlightBytes}, so that the client refuses most requests. */
  @Test
  void callbackThatSendsTheNextRequestDoesNotRecurse() throws InterruptedException {
    List<ClosedLoop> loops = Stream.generate(ClosedLoop::new).limit(500).toList();
    loops.forEach(ClosedLoop::sendRequest);

    while (loops.stream().mapToInt(loop -> loop.responseCount).sum() < 200) {
      assertThat(loops.stream().filter(loop -> loop.hasRecursed).count()).isZero();
      callbacks.take().run();
    }
  }

  /** A worker of a {@link ForkJoinPool} prefers the tasks that it has submitted itself. */
  @Test
  void repeatedRefusalsDoNotStarveResponses() throws InterruptedException {
    ForkJoinPool pool = new ForkJoinPool(1);
    CountDownLatch responses = new CountDownLatch(2000);
    try {
      client =
          nodes.connectClient(
              builder ->
                  builder.setMaxInFlightBytes(MAX_IN_FLIGHT_BYTES).setCallbackExecutor(pool));
      for (int loop = 0; loop < 500; loop++) {
        pool.execute(() -> sendUntilAnswered(responses));
      }

      assertThat(responses.await(20, TimeUnit.SECONDS)).isTrue();
    } finally {
      while (responses.getCount() > 0) {
        responses.countDown();
      }
      pool.shutdown();
    }
  }

  private void sendUntilAnswered(CountDownLatch responses) {
    client
        .getAsync(GET)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                responses.countDown();
              }
              if (responses.getCount() > 0) {
                sendUntilAnswered(responses);
              }
            });
  }

  private final class ClosedLoop {
    boolean isInCallback;
    boolean hasRecursed;
    int responseCount;

    void sendRequest() {
      client.getAsync(GET).whenComplete((response, failure) -> handleResult(failure == null));
    }

    private void handleResult(boolean isResponse) {
      responseCount += isResponse ? 1 : 0;
      hasRecursed |= isInCallback;
      if (!hasRecursed) {
        isInCallback = true;
        sendRequest();
        isInCallback = false;
      }
    }
  }

  @Test
  void responsesOfAdmittedReadsAreBounded() throws InterruptedException {
    GetResponse.Builder large =
        GetResponse.newBuilder().addProperties(Elements.createProperty("text", "x".repeat(6000)));
    nodes.scriptResults(BatchResult.newBuilder().setGet(large));
    List<CompletableFuture<GetResponse>> futures = new ArrayList<>();

    // On the I/O thread, so that all are admitted before the first response.
    CompletableFuture.runAsync(
            () -> {
              while (futures.size() < 10) {
                futures.add(client.getAsync(GET));
              }
            },
            client.getExecutor())
        .join();
    queuedCallbacks.acquire(10);
    callbacks.forEach(Runnable::run);

    assertThat(futures)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(8)
        .allSatisfy(future -> assertThatThrownBy(future::join).hasMessageContaining("OVERLOADED"));
  }
}
