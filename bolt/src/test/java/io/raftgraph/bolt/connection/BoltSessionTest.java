package io.raftgraph.bolt.connection;

import static io.raftgraph.bolt.connection.RawClient.BEGIN;
import static io.raftgraph.bolt.connection.RawClient.COMMIT;
import static io.raftgraph.bolt.connection.RawClient.DISCARD;
import static io.raftgraph.bolt.connection.RawClient.HELLO;
import static io.raftgraph.bolt.connection.RawClient.LOGOFF;
import static io.raftgraph.bolt.connection.RawClient.LOGON;
import static io.raftgraph.bolt.connection.RawClient.PULL;
import static io.raftgraph.bolt.connection.RawClient.RESET;
import static io.raftgraph.bolt.connection.RawClient.ROUTE;
import static io.raftgraph.bolt.connection.RawClient.RUN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.raftgraph.bolt.codec.BoltFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoltSessionTest {
  private static final Map<String, Object> CREDENTIALS =
      Map.of("scheme", "bearer", "credentials", ScriptedCypher.TOKEN);
  private static final String TERMINATED = "Neo.ClientError.Transaction.Terminated";
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** About four times {@link ResultStreams#WINDOW_BYTES}. */
  private static final long LARGE_RECORD_COUNT = 8000;

  private final ScriptedCypher cypher = new ScriptedCypher();
  private final AtomicLong reservedBytes = new AtomicLong();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private Duration idleTimeout = Duration.ofMinutes(5);
  private long poolBytes = Long.MAX_VALUE;
  private volatile Channel serverChannel;
  private RawClient client;

  @AfterEach
  void checkThatDisconnectingReleasesEverything() throws IOException {
    client.close();
    waitUntil(
        () ->
            reservedBytes.get() == 0
                && cypher.openTransactionCount.get() == 0
                && cypher.blockedStatementCount.get() == 0);
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(5)).until(condition);
  }

  private void openConnection(int minorVersion) throws IOException {
    BoltContext context =
        new BoltContext(
            cypher,
            _ -> List.of("a:1", "b:2"),
            (oldBytes, newBytes) -> reservedBytes.addAndGet(newBytes - oldBytes) <= poolBytes,
            "agent",
            MAX_MESSAGE_BYTES,
            idleTimeout);
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    serverChannel = channel;
                    channel.pipeline().addLast(new BoltHandler(context, channel, () -> {}));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    client = new RawClient(listener.localAddress(), minorVersion);
  }

  private void logOn() throws IOException {
    openConnection(4);
    client.sendMessage(HELLO, Map.of()).sendMessage(LOGON, CREDENTIALS).readSuccess();
    client.readSuccess();
  }

  private void resetAndRunStatement() throws IOException {
    client.sendMessage(RESET).readSuccess();
    client.sendRun("", 1).sendPull(-1).readSuccess();
    client.readRecords(0, 1).readSuccess();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void everyVersionAuthenticatesAndRoutes(int minorVersion) throws IOException {
    openConnection(minorVersion);

    assertThat(client.sendMessage(HELLO, CREDENTIALS).readSuccess())
        .containsEntry("server", "agent");
    if (minorVersion > 0) {
      client.sendMessage(LOGON, CREDENTIALS).readSuccess();
    }

    assertThat(client.sendMessage(ROUTE, Map.of(), List.of(), Map.of()).readSuccess().toString())
        .contains("ttl=10", "role=ROUTE", "role=READ", "role=WRITE", "addresses=[a:1, b:2]");
  }

  @ParameterizedTest
  @ValueSource(longs = {2, LARGE_RECORD_COUNT})
  void revokedTokenGetsNoFurtherRecord(long recordCount) throws IOException {
    logOn();
    client.sendRun("", recordCount).sendPull(1).readSuccess();
    client.readRecords(0, 1).readSuccess();

    cypher.isRevoked = true;

    assertThat(client.sendPull(1).readFailureCode())
        .isEqualTo("Neo.ClientError.Security.Unauthorized");
  }

  @Test
  void failureAfterAnAutoCommitIsNoClientError() throws IOException {
    logOn();
    client.sendRun("write", 2).readSuccess();

    cypher.isRevoked = true;

    assertThat(client.sendPull(1).readFailureCode()).asString().startsWith("Neo.DatabaseError.");
  }

  @Test
  void fetchAfterAResetStillReportsTheCommit() throws IOException {
    logOn();
    client.sendRun("write", 3).sendPull(1).readSuccess();
    client.readRecords(0, 1).readSuccess();
    client.sendMessage(RESET).readSuccess();

    assertThat(client.sendMessage(DISCARD, Map.of("n", -1L)).readSuccess())
        .containsEntry("type", "rw");
    assertThat(client.sendPull(1).readFailureCode()).asString().startsWith("Neo.DatabaseError.");
    resetAndRunStatement();
  }

  @Test
  void fetchAfterAResetStillReportsAppliedBatches() throws IOException {
    logOn();
    client.sendRun("batches", LARGE_RECORD_COUNT).sendPull(1).readSuccess();
    client.readRecords(0, 1).readSuccess();
    client.sendMessage(RESET).readSuccess();

    assertThat(client.sendMessage(DISCARD, Map.of("n", -1L)).readFailureCode())
        .asString()
        .startsWith("Neo.DatabaseError.");
    resetAndRunStatement();
  }

  @Test
  void resetDoesNotOvertakeThePullOfACommittedStatement() throws IOException {
    logOn();
    client.sendRun("slow write", 1).sendPull(-1);
    waitUntil(() -> cypher.blockedStatementCount.get() == 1);

    client.sendMessage(RESET).readSuccess();

    assertThat(client.readRecords(0, 1).readSuccess()).containsEntry("type", "rw");
    client.readSuccess();
  }

  @Test
  void resetDoesNotKeepThePrincipalOfALogoff() throws IOException {
    logOn();
    client.sendRun("block", 0).sendMessage(LOGOFF).sendMessage(LOGON, Map.of("credentials", "x"));
    waitUntil(() -> cypher.blockedStatementCount.get() == 1);

    assertThat(client.sendMessage(RESET).readFailureCode()).isEqualTo(TERMINATED);

    client.readSuccess();
    assertThat(client.readFailureCode()).isEqualTo("Neo.ClientError.Security.Unauthorized");
    client.awaitEnd();
  }

  @Test
  void recordIsEncodedOnlyWithinTheMemoryLimit() throws IOException {
    logOn();
    client.sendMessage(RUN, "", Map.of("count", 1L, "copies", 30_000L), Map.of()).sendPull(-1);
    client.readSuccess();
    assertThat(client.readMessage().fields())
        .isEqualTo(List.of(List.of(0L, Collections.nCopies(30_000, ScriptedCypher.PADDING))));
    client.readSuccess();

    client.sendMessage(RUN, "", Map.of("count", 1L, "copies", 50_000L), Map.of());

    assertThat(client.readFailureCode()).isEqualTo(BoltFailure.INVALID_ARGUMENT);
    resetAndRunStatement();
  }

  @Test
  void invalidTokenClosesTheConnection() throws IOException {
    openConnection(4);
    client.sendMessage(HELLO, Map.of()).readSuccess();

    client.sendMessage(LOGON, Map.of("credentials", "wrong"));

    assertThat(client.readFailureCode()).isEqualTo("Neo.ClientError.Security.Unauthorized");
    client.awaitEnd();
  }

  @Test
  void statementAfterLogoffClosesTheConnection() throws IOException {
    logOn();
    client.sendMessage(LOGOFF).readSuccess();

    assertThat(client.sendRun("", 1).readFailureCode()).isEqualTo(BoltFailure.PROTOCOL_VIOLATION);
    client.awaitEnd();
    assertThat(cypher.producedRecordCount).hasValue(0);
  }

  @Test
  void messageIsSmallBeforeAuthentication() throws IOException {
    openConnection(4);

    client.sendMessage(HELLO, Map.of("user_agent", "x".repeat(20_000)));

    assertThat(client.readFailureCode()).isEqualTo(BoltFailure.INVALID_ARGUMENT);
    client.awaitEnd();
  }

  @Test
  void oversizedMessageFailsItsTransactionButNotTheConnection() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).readSuccess();

    client.sendMessage(RUN, "x".repeat(MAX_MESSAGE_BYTES), Map.of(), Map.of()).sendMessage(COMMIT);

    assertThat(client.readFailureCode()).isEqualTo(BoltFailure.INVALID_ARGUMENT);
    client.readIgnored();
    assertThat(cypher.commitCount).hasValue(0);
    resetAndRunStatement();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 999, 1000, 1001, LARGE_RECORD_COUNT})
  void everyRecordArrivesOnceInPages(long recordCount) throws IOException {
    logOn();
    assertThat(client.sendRun("", recordCount).readSuccess())
        .containsEntry("fields", List.of("n", "padding"));

    for (long start = 0; start < recordCount; start += 1000) {
      long end = Math.min(recordCount, start + 1000);
      Map<String, Object> summary = client.sendPull(1000).readRecords(start, end).readSuccess();
      assertThat(summary.containsKey("has_more")).isEqualTo(end < recordCount);
    }
  }

  @Test
  void statementWaitsForDemandUntilReset() throws IOException {
    logOn();
    client.sendRun("", Long.MAX_VALUE).sendPull(10).readSuccess();
    client.readRecords(0, 10).readSuccess();

    resetAndRunStatement();

    assertThat(cypher.producedRecordCount.get()).isLessThan(LARGE_RECORD_COUNT);
  }

  @Test
  void clientThatStopsReadingIsDisconnected() throws IOException {
    idleTimeout = Duration.ofSeconds(3);
    logOn();

    client.sendRun("", Long.MAX_VALUE).sendPull(-1);

    waitUntil(() -> !serverChannel.isOpen());
    // The socket buffers hold a few MiB.
    assertThat(cypher.producedRecordCount.get()).isLessThan(500_000);
  }

  @Test
  void pipelinedRequestsStopTheReadingOfTheSocket() throws IOException {
    logOn();
    client.sendRun("block", 0).sendMessage(RUN, "x".repeat(100_000), Map.of(), Map.of());

    waitUntil(() -> !serverChannel.config().isAutoRead());

    serverChannel.close();
  }

  @Test
  void resetCancelsTheRunningStatementAndSkipsQueuedRequests() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).sendRun("block", 0).sendPull(-1).sendMessage(COMMIT);
    waitUntil(() -> cypher.blockedStatementCount.get() == 1);

    client.sendMessage(RESET).readSuccess();

    assertThat(client.readFailureCode()).isEqualTo(TERMINATED);
    client.readIgnored();
    client.readIgnored();
    client.readSuccess();
    assertThat(cypher.commitCount).hasValue(0);
    resetAndRunStatement();
  }

  @Test
  void disconnectCancelsTheRunningStatement() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).sendRun("block", 0);
    waitUntil(() -> cypher.blockedStatementCount.get() == 1);

    client.close();

    waitUntil(() -> cypher.blockedStatementCount.get() == 0);
  }

  @Test
  void secondStatementLeavesTheFirstResultReadable() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).readSuccess();
    Object firstId = client.sendRun("", LARGE_RECORD_COUNT).readSuccess().get("qid");
    client.sendRun("", LARGE_RECORD_COUNT).readSuccess();

    client.sendMessage(PULL, Map.of("n", -1L, "qid", firstId));
    client.readRecords(0, LARGE_RECORD_COUNT).readSuccess();
    client.sendMessage(DISCARD, Map.of("n", 10L)).readSuccess();
    client.sendPull(-1).readRecords(10, LARGE_RECORD_COUNT).readSuccess();

    assertThat(client.sendMessage(COMMIT).readSuccess()).containsEntry("bookmark", "bookmark-1");
  }

  @Test
  void failureAfterTheRunResponseFailsTheCommit() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).readSuccess();
    client.sendRun("fail", LARGE_RECORD_COUNT).readSuccess();

    assertThat(client.sendMessage(COMMIT).readFailureCode())
        .isEqualTo("Neo.ClientError.Statement.ArithmeticError");

    assertThat(cypher.commitCount).hasValue(0);
    resetAndRunStatement();
  }

  @Test
  void unreadResultsAreLimited() throws IOException {
    logOn();
    client.sendMessage(BEGIN, Map.of()).readSuccess();
    client.sendRun("", Long.MAX_VALUE).readSuccess();

    assertThat(client.sendRun("", 1).readFailureCode()).isEqualTo(BoltFailure.INVALID_ARGUMENT);
  }

  @Test
  void exhaustedPoolFailsTheStatementTransiently() throws IOException {
    poolBytes = 100_000;
    logOn();

    assertThat(client.sendRun("", LARGE_RECORD_COUNT).readFailureCode().toString())
        .startsWith("Neo.TransientError.");
    resetAndRunStatement();
  }

  @Test
  void exhaustedPoolDoesNotHideAppliedBatches() throws IOException {
    poolBytes = 100_000;
    logOn();

    assertThat(client.sendRun("batches", LARGE_RECORD_COUNT).readFailureCode().toString())
        .startsWith("Neo.DatabaseError.");
  }

  @Test
  void idleTransactionIsRolledBackAndReported() throws IOException {
    idleTimeout = Duration.ofSeconds(3);
    logOn();
    client.sendMessage(BEGIN, Map.of()).readSuccess();

    waitUntil(() -> cypher.openTransactionCount.get() == 0);

    assertThat(client.sendMessage(COMMIT).readFailureCode())
        .isEqualTo("Neo.ClientError.Transaction.TransactionTimedOut");
    assertThat(cypher.commitCount).hasValue(0);
    resetAndRunStatement();
  }

  @Test
  void unknownDatabaseAndImpersonationAreRefused() throws IOException {
    logOn();

    assertThat(client.sendMessage(BEGIN, Map.of("db", "other")).readFailureCode())
        .isEqualTo("Neo.ClientError.Database.DatabaseNotFound");
    resetAndRunStatement();
    assertThat(client.sendMessage(BEGIN, Map.of("imp_user", "ann")).readFailureCode())
        .isEqualTo("Neo.ClientError.Security.Forbidden");
  }
}
