package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.engine.stream.subscription.SubscriptionSet;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.protocol.v1.SubscribeManyResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.protocol.v1.SubscriptionCommand;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The subscriptions of one {@code SubscribeMany} call, on two shards of three nodes. */
class SubscriptionSetTest {
  private static final long SECOND_NS = Scheduler.SECOND_NS;
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final int SHARD_COUNT = 2;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "stream.batch.size",
          "8KiB",
          "stream.catch_up.rate",
          "2MiB",
          "stream.linger",
          "100ms",
          "stream.linger.adaptive",
          "false");

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Profile(3, SHARD_COUNT, 3, 1, 0, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS),
          new Coverage());
  private final RecordingTransport transport = new RecordingTransport();
  private SimulatedProcess process;
  private SubscriptionSet subscriptions;
  private int nextKey;

  @BeforeEach
  void openCall() {
    scheduler.runFor(2 * SECOND_NS);
    process = cluster.getMachines().getFirst().process;
    subscriptions =
        process
            .getEngine()
            .getStreamService(process.getLoops().getLast())
            .createSubscriptionSet(transport);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void batchesOfOneLingerIntervalShareAResponse() {
    executeCommands(createOpen(1, 0), createOpen(2, 1));
    scheduler.runFor(SECOND_NS);
    transport.responses.clear();

    for (long endNs = scheduler.getNowNs() + SECOND_NS; scheduler.getNowNs() < endNs; ) {
      writeVertices(0, 1, 0);
      writeVertices(1, 1, 0);
    }

    assertThat(transport.responses).hasSizeBetween(10, 14);
    assertThat(transport.responses.stream().skip(1))
        .allMatch(response -> response.getBatchesCount() == 2);
  }

  @Test
  void callWithoutSubscriptionsStillSendsResponses() {
    executeCommands(createOpen(1, 0));
    executeCommands(SubscriptionCommand.newBuilder().setSubscriptionId(1).setCancel(true));
    runUntil(() -> !transport.responses.isEmpty());

    for (int count = 0; count < 100; count++) {
      long timeoutMs = transport.responses.getLast().getNextResponseMs() + 10L;
      transport.responses.clear();
      assertThat(
              scheduler.runUntil(
                  () -> !transport.responses.isEmpty(), timeoutMs * Scheduler.MILLISECOND_NS))
          .isTrue();
    }
  }

  @Test
  void subscriptionWithoutCreditPausesAloneAndResumesWithNoGap() {
    executeCommands(createOpen(1, 0).setCreditBytes(25_000), createOpen(2, 0));
    writeVertices(0, 10, 10_000);
    scheduler.runFor(2 * SECOND_NS);

    assertThat(getSequences(1)).containsExactly(1L, 2L, 3L);
    assertThat(getSequences(2)).hasSize(10);

    executeCommands(SubscriptionCommand.newBuilder().setSubscriptionId(1).setCreditBytes(100_000));
    scheduler.runFor(SECOND_NS);
    assertThat(getSequences(1)).isEqualTo(getSequences(2));
  }

  @Test
  void subscriptionsShareASlowTransportInRoundRobin() {
    writeVertices(0, 10, 10_000);
    transport.writableResponseCount = 0;
    executeCommands(createOpen(1, 0), createOpen(2, 0), createOpen(3, 0));

    for (int count = 0; count < 4; count++) {
      scheduler.runFor(SECOND_NS);
      transport.writableResponseCount = 1;
      runOnLoop(subscriptions::resume);
    }
    scheduler.runFor(SECOND_NS);

    int firstCount = getSequences(1).size();
    assertThat(firstCount).isBetween(2, 4);
    assertThat(getSequences(3)).hasSizeBetween(firstCount - 1, firstCount);
  }

  @Test
  void subscriptionThatIsBehindIsPacedAndDoesNotDelayALiveOne() {
    executeCommands(createOpen(1, 0));
    writeVertices(0, 100, 10_000);
    runUntil(() -> getSequences(1).size() == 100);

    executeCommands(createOpen(2, 0));
    scheduler.runFor(SECOND_NS);
    assertThat(getSequences(2)).hasSizeBetween(25, 35);
    writeVertices(0, 50, 10_000);
    scheduler.runFor(SECOND_NS / 8);

    assertThat(getSequences(1)).hasSize(150);
    // The rate limits the backlog, and not the 50 new changes.
    assertThat(getSequences(2)).hasSizeLessThan(75 + 50);
    // At the first rate of 256 KiB/s, the 1.5 MB would take almost 6 s in all.
    scheduler.runFor(2 * SECOND_NS);
    assertThat(getSequences(2)).isEqualTo(getSequences(1));
  }

  @Test
  void subscriptionsThatResumeTogetherShareEachHistoryRead() {
    writeVertices(0, 30, 10_000);
    for (int id = 1; id <= 10; id++) {
      executeCommands(createOpen(id, 0));
    }

    runUntil(() -> LongStream.rangeClosed(1, 10).allMatch(id -> getSequences(id).size() == 30));

    assertThat(Convergence.sumCounters(cluster, "raftgraph.stream.history.bytes"))
        .isBetween(300_000.0, 330_000.0);
  }

  @Test
  void changesThatAFilterDropsCountAgainstTheCatchUpRate() {
    VertexId vertex = Elements.createVertexId("account", "k");
    Mutation[] mutations = new Mutation[500];
    for (int count = 0; count < 24; count++) {
      Arrays.setAll(mutations, index -> Mutations.putVertex(vertex, Map.of("number", index)));
      writeMutations(mutations);
    }
    SubscriptionCommand.Builder open = createOpen(1, ShardRouting.getShard(vertex, SHARD_COUNT));
    open.getOpenBuilder().setFollow(false).addLabels("other");
    executeCommands(open);
    runOnLoop(subscriptions::finishRequests);

    // 12,000 changes count as 375 KiB, against a first rate of 256 KiB/s.
    assertThat(scheduler.runUntil(() -> transport.isClosed, 3 * SECOND_NS / 4)).isFalse();
    runUntil(() -> transport.isClosed);
  }

  @Test
  void backlogShrinksWhileNewChangesExceedTheCatchUpRate() {
    writeVertices(0, 20, 10_000);
    executeCommands(createOpen(1, 0));
    int writtenCount = 20;
    // About 1 MB/s, against a first rate of 256 KiB/s.
    for (; writtenCount < 220; writtenCount++) {
      writeVertices(0, 1, 10_000);
      scheduler.runFor(7 * Scheduler.MILLISECOND_NS);
    }
    scheduler.runFor(SECOND_NS / 8);
    assertThat(getSequences(1)).hasSize(writtenCount);
  }

  @Test
  void eachResponseArrivesWithinTheStatedIntervalAndIdleCallsSendFew() {
    executeCommands(createOpen(1, 0), createOpen(2, 1).setCreditBytes(1));
    runUntil(() -> !transport.responses.isEmpty());
    List<Integer> intervalsMs = new ArrayList<>();
    for (long endNs = scheduler.getNowNs() + 20 * SECOND_NS; scheduler.getNowNs() < endNs; ) {
      intervalsMs.add(transport.responses.getLast().getNextResponseMs());
      transport.responses.clear();
      for (int elapsedMs = 0; transport.responses.isEmpty(); elapsedMs++) {
        assertThat(elapsedMs).isLessThan(intervalsMs.getLast() + 5);
        scheduler.runFor(Scheduler.MILLISECOND_NS);
      }
    }
    assertThat(intervalsMs).isSorted().containsOnly(200, 1000);
    assertThat(Collections.frequency(intervalsMs, 1000)).isBetween(14, 21);

    writeVertices(0, 1, 0);
    runUntil(() -> !getSequences(1).isEmpty());
    assertThat(transport.responses.getLast().getNextResponseMs()).isEqualTo(200);
  }

  @Test
  void errorOrCancellationEndsOnlyItsSubscription() {
    executeCommands(createOpen(1, 0), createOpen(2, 0), createOpen(3, SHARD_COUNT));
    scheduler.runFor(SECOND_NS);
    executeCommands(SubscriptionCommand.newBuilder().setSubscriptionId(2).setCancel(true));

    writeVertices(0, 1, 0);
    scheduler.runFor(SECOND_NS);

    assertThat(getSequences(1)).containsExactly(1L);
    assertThat(getSequences(2)).isEmpty();
    assertThat(getBatches(3))
        .map(batch -> batch.getError().getCode())
        .containsExactly(ErrorCode.INVALID_ARGUMENT);
    assertThat(transport.isClosed).isFalse();
  }

  @Test
  void halfClosedCallEndsWithItsLastSubscription() {
    writeVertices(1, 3, 0);
    SubscriptionCommand.Builder open = createOpen(1, 1);
    open.getOpenBuilder().setFollow(false);
    executeCommands(open);

    runOnLoop(subscriptions::finishRequests);

    runUntil(() -> transport.isClosed);
    assertThat(getSequences(1)).hasSize(3);
    assertThat(getBatches(1).getLast().getType()).isEqualTo(StreamBatch.Type.END);
  }

  @Test
  void duplicateIdAndTooManyCommandsAreRefused() {
    executeCommands(createOpen(1, 0));
    scheduler.runFor(SECOND_NS);
    SubscribeManyRequest.Builder request =
        SubscribeManyRequest.newBuilder().addCommands(createOpen(1, 1));

    assertThatThrownBy(() -> subscriptions.executeCommands(request.build()))
        .hasMessageContaining("subscription_id 1 is already open");
    request.addAllCommands(Collections.nCopies(1024, SubscriptionCommand.getDefaultInstance()));
    assertThatThrownBy(() -> subscriptions.executeCommands(request.build()))
        .hasMessageContaining("LIMIT_EXCEEDED");
  }

  private static SubscriptionCommand.Builder createOpen(long id, int shard) {
    return SubscriptionCommand.newBuilder()
        .setSubscriptionId(id)
        .setOpen(SubscribeRequest.newBuilder().setShard(shard).setFrom(From.EARLIEST));
  }

  private void executeCommands(SubscriptionCommand.Builder... commands) {
    SubscribeManyRequest.Builder request = SubscribeManyRequest.newBuilder();
    List.of(commands).forEach(request::addCommands);
    runOnLoop(() -> subscriptions.executeCommands(request.build()));
  }

  private void runOnLoop(Runnable task) {
    process.runOnLoop(process.getLoops().getLast(), task);
  }

  private void writeVertices(int shard, int vertexCount, int textLength) {
    for (int count = 0; count < vertexCount; ) {
      VertexId vertex = Elements.createVertexId("account", "k" + nextKey++);
      if (ShardRouting.getShard(vertex, SHARD_COUNT) == shard) {
        writeMutations(Mutations.putVertex(vertex, Map.of("text", "x".repeat(textLength))));
        count++;
      }
    }
  }

  private void writeMutations(Mutation... mutations) {
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(
        cluster, process, Mutations.createRequest(mutations), results::add);
    while (results.isEmpty()) {
      scheduler.runFor(DELAY_NS);
    }
    assertThat(results.getFirst()).isInstanceOf(WriteResponse.class);
  }

  private List<StreamBatch> getBatches(long id) {
    return transport.responses.stream()
        .flatMap(response -> response.getBatchesList().stream())
        .filter(batch -> batch.getSubscriptionId() == id)
        .toList();
  }

  private List<Long> getSequences(long id) {
    return getBatches(id).stream()
        .flatMap(batch -> batch.getChangesList().stream())
        .map(Change::getSequence)
        .toList();
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 60 * SECOND_NS)).isTrue();
  }

  private static final class RecordingTransport implements StreamSubscriber {
    final List<SubscribeManyResponse> responses = new ArrayList<>();
    int writableResponseCount = Integer.MAX_VALUE;
    boolean isClosed;

    @Override
    public boolean isReady() {
      return writableResponseCount > 0;
    }

    @Override
    public void onBatch(Slice response) {
      assertThat(isClosed).isFalse();
      writableResponseCount--;
      responses.add(response.parseMessage(SubscribeManyResponse.parser()));
    }

    @Override
    public void onClose(@Nullable ErrorDetail error) {
      assertThat(error).isNull();
      isClosed = true;
    }
  }
}
