package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.SHARD_COUNT;
import static io.raftgraph.testing.stream.StreamFixtures.extractValues;
import static io.raftgraph.testing.stream.StreamFixtures.parseLines;
import static io.raftgraph.testing.stream.StreamFixtures.readLines;
import static io.raftgraph.testing.stream.StreamFixtures.sumCounter;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static io.raftgraph.testing.stream.StreamFixtures.writeVertices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerGroupIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void membersShareShardsAndHandThemOverWithoutRepeats() {
    RecordingHandler first = new RecordingHandler();
    RecordingHandler second = new RecordingHandler();
    List<String> keys = new ArrayList<>();
    try (ChangeConsumer firstMember = createMember("share").start(first)) {
      firstMember.getStarted().join();
      assertThat(first.ownedShards).hasSize(SHARD_COUNT);
      try (ChangeConsumer _ = createMember("share").start(second)) {
        waitUntilAsserted(
            () -> {
              keys.addAll(writeVertices(cluster, "share", keys.size(), keys.size() + 10));
              assertThat(second.changes).isNotEmpty();
            });
        assertThat(first.ownedShards)
            .hasSize(SHARD_COUNT / 2)
            .doesNotContainAnyElementsOf(second.ownedShards);
      }
      assertThat(second.ownedShards).isEmpty();
      keys.addAll(writeVertices(cluster, "share", keys.size(), keys.size() + 40));

      waitUntilAsserted(
          () ->
              assertThat(
                      Stream.concat(
                          first.getVertexKeys().stream(), second.getVertexKeys().stream()))
                  .containsExactlyInAnyOrderElementsOf(keys));
    }
  }

  @Test
  void batchWhoseHandlerFailedIsDeliveredAgain() throws InterruptedException {
    ChangeConsumer failing =
        createMember("retry")
            .start(
                _ -> {
                  throw new IllegalStateException("handler failure");
                });
    failing.getStarted().join();
    List<String> keys = writeVertices(cluster, "retry", 0, 20);
    assertThatThrownBy(failing::awaitCompletion).hasMessage("handler failure");

    RecordingHandler handler = new RecordingHandler();
    createMember("retry").setFollow(false).start(handler).awaitCompletion();

    assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void resetToASnapshotDiscardsEachShardBeforeItsRows() throws InterruptedException {
    writeVertices(cluster, "discard", 0, 20);
    createMember("discard").setFollow(false).start(new RecordingHandler()).awaitCompletion();
    cluster.runCommand("group", "reset", "discard", "--from=snapshot").requireSuccess();
    RecordingHandler handler = new RecordingHandler();
    Queue<Integer> discardedShards = new ConcurrentLinkedQueue<>();

    createMember("discard")
        .setFollow(false)
        .setResetHandler(
            shard -> {
              assertThat(handler.tokens).doesNotContainKey(shard);
              discardedShards.add(shard);
            })
        .start(handler)
        .awaitCompletion();

    assertThat(discardedShards).hasSize(SHARD_COUNT).doesNotHaveDuplicates();
    assertThat(handler.rows).hasSize(20);
  }

  @Test
  void removedMemberRunsNoQueuedDiscard() throws Exception {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    AtomicInteger discardCount = new AtomicInteger();
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    try (ExecutorService executor = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, tasks);
        RaftGraphClient client = cluster.getLauncher().createClientBuilder().connect();
        ChangeConsumer _ =
            ChangeConsumer.newBuilder(client)
                .setGroup("stale")
                .setLabels("stale")
                .setStart(StartPosition.snapshot())
                .setHandlerExecutor(executor)
                .setResetHandler(
                    _ -> {
                      discardCount.incrementAndGet();
                      unblocked.get(2, TimeUnit.MINUTES);
                    })
                .start(new RecordingHandler())) {
      waitUntilAsserted(() -> assertThat(discardCount).hasValue(1));
      waitUntilAsserted(() -> assertThat(tasks.size()).isGreaterThanOrEqualTo(SHARD_COUNT - 1));
      CompletableFuture<Boolean> resumed = pauseIoThread(client);
      try {
        createMember("stale").setFollow(false).start(new RecordingHandler()).awaitCompletion();

        unblocked.complete(true);
        executor.submit(() -> {}).get();

        assertThat(discardCount).hasValue(1);
      } finally {
        resumed.complete(true);
      }
    }
  }

  @Test
  void changesOfAFailedFlushAreDeliveredAgain() throws InterruptedException {
    List<String> keys = writeVertices(cluster, "flush", 0, 20);
    AtomicBoolean hasOutput = new AtomicBoolean();
    AtomicBoolean hasFailed = new AtomicBoolean();
    ChangeConsumer failing =
        createMember("flush")
            .setStart(StartPosition.earliest())
            .start(
                new ChangeHandler() {
                  @Override
                  public void onChange(ChangeEvent event) {
                    hasOutput.set(true);
                  }

                  @Override
                  public CompletionStage<?> flushOutput() {
                    return hasOutput.get() && !hasFailed.getAndSet(true)
                        ? CompletableFuture.failedFuture(new IllegalStateException("flush failure"))
                        : CompletableFuture.completedFuture(null);
                  }
                });
    assertThatThrownBy(failing::awaitCompletion).hasMessageContaining("flush failure");

    RecordingHandler handler = new RecordingHandler();
    createMember("flush").setFollow(false).start(handler).awaitCompletion();
    assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unflushedChangesAreDeliveredAgainAfterAHandlerFailure(boolean isExceptionDelayed)
      throws InterruptedException {
    AtomicInteger changeCount = new AtomicInteger();
    CompletableFuture<Void> flush = new CompletableFuture<>();
    String groupName = "rollback_" + isExceptionDelayed;
    ConsumerBuilder member = createMember(groupName);
    if (!isExceptionDelayed) {
      member.setHandlerExecutor(Runnable::run);
    }
    ChangeConsumer failing =
        member.start(
            new ChangeHandler() {
              @Override
              public void onChange(ChangeEvent event) throws InterruptedException {
                if (changeCount.incrementAndGet() > 20) {
                  flush.complete(null);
                  if (isExceptionDelayed) {
                    // The exception follows the rollback by two acknowledgement intervals.
                    Thread.sleep(1000);
                  }
                  throw new IllegalStateException("rolled back");
                }
              }

              @Override
              public CompletionStage<?> flushOutput() {
                return flush;
              }
            });
    List<String> keys = new ArrayList<>(writeVertices(cluster, groupName, 0, 20));
    waitUntilAsserted(() -> assertThat(changeCount).hasValue(20));
    keys.addAll(writeVertices(cluster, groupName, 20, 21));
    assertThatThrownBy(failing::awaitCompletion).hasMessage("rolled back");

    RecordingHandler handler = new RecordingHandler();
    createMember(groupName).setFollow(false).start(handler).awaitCompletion();
    assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void shardsThatWaitForAFlushShareIt() {
    AtomicInteger flushCount = new AtomicInteger();
    CompletableFuture<Void> firstFlush = new CompletableFuture<>();
    Set<Integer> revokedShards = ConcurrentHashMap.newKeySet();
    ChangeConsumer member =
        createMember("shared-flush")
            .start(
                new ChangeHandler() {
                  @Override
                  public void onChange(ChangeEvent event) {}

                  @Override
                  public void onRevoked(int shard) {
                    revokedShards.add(shard);
                  }

                  @Override
                  public CompletionStage<?> flushOutput() {
                    flushCount.incrementAndGet();
                    return firstFlush;
                  }
                });
    member.getStarted().join();

    CompletableFuture<Void> closed = CompletableFuture.runAsync(member::close);
    waitUntilAsserted(() -> assertThat(revokedShards).hasSize(SHARD_COUNT));
    cluster.getClient().getExecutor().execute(() -> firstFlush.complete(null));
    closed.join();

    assertThat(flushCount).hasValueBetween(1, 3);
  }

  @Test
  void heartbeatTokensAreAcknowledged() {
    RecordingHandler handler = new RecordingHandler();
    try (ChangeConsumer member = createMember("heartbeats").start(handler)) {
      member.getStarted().join();

      writeVertices(cluster, "unmatched", 0, 20);

      waitUntilAsserted(
          () -> {
            JsonNode description =
                cluster
                    .runCommand("group", "describe", "heartbeats", "--format=json")
                    .requireSuccess()
                    .parseJson();
            assertThat(description.findValues("owner")).hasSize(SHARD_COUNT);
            assertThat(description.findValues("lag_changes"))
                .hasSize(SHARD_COUNT)
                .allMatch(lag -> lag.asLong() == 0);
          });
      assertThat(handler.changes).isEmpty();
    }
  }

  @Test
  void consumerRefreshesTheRoutingTableWithoutAFailure() {
    try (RaftGraphClient client =
            RaftGraphClient.connect(cluster.getLauncher().getNode(1).grpcAddress());
        ChangeConsumer consumer =
            ChangeConsumer.newBuilder(client).setStart(StartPosition.latest()).start(_ -> {})) {
      consumer.getStarted().join();
      long startTimeMs = client.getTopology().routing().getClusterTimeMs();

      waitUntilAsserted(
          () ->
              assertThat(client.getTopology().routing().getClusterTimeMs())
                  .isGreaterThan(startTimeMs));
    }
  }

  @Test
  void joinFromLatestFixesThePositionBeforeItReturns() {
    JsonNode assignments =
        cluster
            .sendPost(
                1,
                "/v1/join_group",
                "{\"group\":\"fixed\",\"member_id\":\"m\",\"from\":\"LATEST\"}")
            .parseJson()
            .get("assignments");
    List<String> keys = writeVertices(cluster, "fixed", 0, 40);

    JsonNode description =
        cluster.sendPost(2, "/v1/describe_group", "{\"group\":\"fixed\"}").parseJson();
    assertThat(description.findValues("lag_changes").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(keys.size());
    List<String> deliveredKeys = new ArrayList<>();
    for (JsonNode assignment : assignments) {
      String path =
          "/v1/shards/%s/changes?follow=false&group=fixed&epoch=%s"
              .formatted(assignment.get("shard"), assignment.get("epoch"));
      deliveredKeys.addAll(
          extractValues(parseLines(cluster.sendGet(3, path).body()), "/vertex/key"));
    }
    assertThat(deliveredKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerFromLatestGetsEveryWriteAfterItsStartReturns(boolean hasGroup) {
    String label = "immediate-" + hasGroup;
    RecordingHandler handler = new RecordingHandler();
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(cluster.getClient())
            .setLabels(label)
            .setStart(StartPosition.latest());
    try (ChangeConsumer _ = (hasGroup ? builder.setGroup(label) : builder).start(handler)) {
      List<String> keys = writeVertices(cluster, label, 0, 100);
      waitUntilAsserted(
          () -> assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys));
    }
  }

  @Test
  void refusedStartTimeCreatesNoGroup() {
    String request = "{\"group\":\"future\",\"member_id\":\"m\",\"from_time_ms\":9000000000000000}";
    assertThat(cluster.sendPost(1, "/v1/join_group", request).getErrorCode())
        .isEqualTo("INVALID_ARGUMENT");
    assertThat(cluster.sendPost(1, "/v1/list_groups", "{}").body()).doesNotContain("future");
  }

  @Test
  void newGroupMustSayWhereItStarts() {
    ChangeConsumer consumer =
        ChangeConsumer.newBuilder(cluster.getClient()).setGroup("no-start").start(_ -> {});

    assertThatThrownBy(consumer::awaitCompletion)
        .hasMessageContainingAll("INVALID_ARGUMENT", "must say where it starts");
  }

  @Test
  void formerOwnerIsFencedOverHttp() {
    long oldEpoch = joinOverHttp("old");
    String token =
        readLines(cluster, 2, "group=http&epoch=" + oldEpoch).getLast().get("token").asText();
    String acknowledgement =
        "{\"group\":\"http\",\"shard\":0,\"epoch\":%d,\"token\":\"%s\"}".formatted(oldEpoch, token);
    assertThat(cluster.sendPost(3, "/v1/acknowledge", acknowledgement).statusCode()).isEqualTo(200);
    cluster.sendPost(1, "/v1/leave_group", "{\"group\":\"http\",\"member_id\":\"old\"}");

    List<JsonNode> lines = readLines(cluster, 2, "group=http&epoch=" + joinOverHttp("new"));

    assertThat(lines.getFirst().get("token").asText()).isEqualTo(token);
    assertThat(cluster.sendPost(3, "/v1/acknowledge", acknowledgement).getErrorCode())
        .isEqualTo("FENCED");
    assertThat(extractValues(readLines(cluster, 2, "group=http&epoch=" + oldEpoch), "/error/code"))
        .containsExactly("FENCED");
  }

  @Test
  void fencedMemberJoinsAgainAndMissesNothing() {
    Queue<Integer> revokedShards = new ConcurrentLinkedQueue<>();
    RecordingHandler handler =
        new RecordingHandler() {
          @Override
          public void onRevoked(int shard) {
            super.onRevoked(shard);
            revokedShards.add(shard);
          }
        };
    try (RaftGraphClient client = cluster.getLauncher().createClientBuilder().connect();
        ChangeConsumer member =
            ChangeConsumer.newBuilder(client)
                .setGroup("rejoin")
                .setLabels("rejoin")
                .setStart(StartPosition.latest())
                .start(handler)) {
      member.getStarted().join();
      CompletableFuture<Boolean> resumed = pauseIoThread(client);
      List<String> keys;
      try {
        fenceOwner("rejoin");
        keys = writeVertices(cluster, "rejoin", 0, 40);
      } finally {
        resumed.complete(true);
      }

      waitUntilAsserted(
          () -> assertThat(handler.getVertexKeys()).containsExactlyInAnyOrderElementsOf(keys));
      assertThat(revokedShards).hasSize(SHARD_COUNT);
      assertThat(handler.ownedShards).hasSize(SHARD_COUNT);
      assertThat(member.getCompletion()).isNotDone();
    }
  }

  @Test
  void commandsDescribeResetAndDeleteAGroup() {
    assertThat(consumeWithCommand()).isEmpty();
    List<String> keys = writeVertices(cluster, "cli", 0, 20);

    JsonNode description =
        cluster
            .runCommand("group", "describe", "cli", "--format=json")
            .requireSuccess()
            .parseJson();
    assertThat(description.findValues("lag_changes").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(keys.size());
    assertThat(description.findValues("expires_in_ms"))
        .hasSize(SHARD_COUNT)
        .allMatch(value -> value.asLong() > Duration.ofHours(23).toMillis());
    assertThat(cluster.runCommand("group", "describe", "cli").output()).contains("23h 5");
    assertThat(cluster.runCommand("group", "list").output()).contains("cli");

    assertThat(consumeWithCommand()).hasSameElementsAs(keys);
    assertThat(consumeWithCommand()).isEmpty();
    cluster.runCommand("group", "reset", "cli", "--from=earliest").requireSuccess();
    assertThat(consumeWithCommand()).hasSameElementsAs(keys);

    writeVertices(cluster, "cli", 20, 40);
    cluster.runCommand("group", "delete", "cli").requireSuccess();
    assertThat(cluster.runCommand("group", "describe", "cli").errorOutput())
        .contains("does not exist");
    assertThat(consumeWithCommand()).isEmpty();
  }

  @Test
  void commandWithAnotherFilterIsRefusedUntilTheGroupIsUpdated() {
    String[] stream = {"stream", "--group=filter", "--from=latest", "--no-follow", "--labels=old"};
    cluster.runCommand(stream).requireSuccess();
    List<String> keys = writeVertices(cluster, "new", 0, 8);
    stream[stream.length - 1] = "--labels=new";

    assertThat(cluster.runCommand(stream).errorOutput()).contains("labels=[old]", "group update");
    assertThat(cluster.runCommand("group", "update", "filter").errorOutput()).contains("required");
    cluster.runCommand("group", "update", "filter", "--labels=new").requireSuccess();

    assertThat(cluster.runCommand("group", "describe", "filter").output()).contains("[new]");
    assertThat(extractValues(parseLines(cluster.runCommand(stream).output()), "/vertex/key"))
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void groupWithAMemberCannotBeResetOrDeleted() {
    try (ChangeConsumer member = createMember("busy").start(_ -> {})) {
      member.getStarted().join();

      assertThat(cluster.runCommand("group", "reset", "busy", "--from=latest").errorOutput())
          .contains("in use");
      assertThat(cluster.runCommand("group", "delete", "busy").errorOutput()).contains("in use");
    }
  }

  /** The member reads only the vertices whose label is the group's name. */
  private static ConsumerBuilder createMember(String group) {
    return ChangeConsumer.newBuilder(cluster.getClient())
        .setGroup(group)
        .setLabels(group)
        .setStart(StartPosition.latest());
  }

  /** Blocks the I/O thread of {@code client} until the returned future completes. */
  private static CompletableFuture<Boolean> pauseIoThread(RaftGraphClient client) {
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    client
        .getExecutor()
        .execute(
            () -> {
              paused.complete(true);
              resumed.join();
            });
    paused.join();
    return resumed;
  }

  /**
   * Ends the session of the only member of {@code group}, and lets another claim all shards and
   * leave.
   */
  private static void fenceOwner(String group) {
    double errorCount = sumCounter(cluster, "raftgraph.stream.errors");
    String owner =
        cluster
            .runCommand("group", "describe", group, "--format=json")
            .parseJson()
            .findValue("owner")
            .asText();
    cluster
        .getClient()
        .call(
            ConsumerGroupsGrpc.getLeaveGroupMethod(),
            LeaveGroupRequest.newBuilder().setGroup(group).setMemberId(owner).build());
    try (ChangeConsumer successor = createMember(group).start(_ -> {})) {
      successor.getStarted().join();
    }
    waitUntilAsserted(
        () ->
            assertThat(sumCounter(cluster, "raftgraph.stream.errors"))
                .isEqualTo(errorCount + SHARD_COUNT));
  }

  private static long joinOverHttp(String member) {
    String request =
        "{\"group\":\"http\",\"member_id\":\"%s\",\"from\":\"EARLIEST\"}".formatted(member);
    return cluster
        .sendPost(1, "/v1/join_group", request)
        .parseJson()
        .at("/assignments/0/epoch")
        .asLong();
  }

  private static List<String> consumeWithCommand() {
    CommandResult result =
        cluster.runCommand(
            "stream", "--group=cli", "--labels=cli", "--from=latest", "--follow=false");
    return extractValues(parseLines(result.requireSuccess().output()), "/vertex/key");
  }
}
