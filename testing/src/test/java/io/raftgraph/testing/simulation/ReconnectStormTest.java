package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many subscriptions that read history or snapshots at once, on one shard of four nodes. */
class ReconnectStormTest {
  private static final int VALUE_BYTES = 20_000;

  private ScriptedStreams streams;
  private Machine leader;
  private Machine follower;

  /** Has no replica, so all its fetches go to other nodes. */
  private Machine relay;

  @AfterEach
  void closeCluster() {
    streams.close();
  }

  /** The log is several times larger than the history cache. */
  @Test
  void readersWithTokensOfDifferentAgesShareAFewPassesOverTheLog() {
    int readerCount = 150;
    int changesPerReader = 12;
    startCluster("16MiB", 2);
    List<String> tokens = writeHistory(readerCount, changesPerReader);
    int changeCount = readerCount * changesPerReader;

    List<RecordingSubscriber> readers =
        tokens.stream().map(token -> resume(leader, token, "other")).toList();
    streams.runUntil(() -> readers.stream().allMatch(reader -> reader.isClosed));

    assertThat(readers).allMatch(reader -> reader.getSequence() == changeCount);
    // Separate reads would add up to 75 passes.
    assertThat(countHistoryBytes()).isLessThan(6.0 * changeCount * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesThatWaitBeyondTheirTimeoutAreReadOnceAndSendHeartbeats(boolean isRelayed) {
    int readerCount = 120;
    startCluster("256KiB", 2);
    writeHistory(1, 2);
    String token = startSnapshot();
    double earlierBytes = countHistoryBytes();
    long startNs = streams.scheduler.getNowNs();

    List<RecordingSubscriber> readers =
        resumeSeparately(isRelayed ? relay : leader, token, readerCount);
    streams.scheduler.runFor(4 * SECOND_NS);
    assertThat(readers).allMatch(reader -> reader.batches.size() >= 3);
    streams.runUntil(() -> readers.stream().allMatch(reader -> reader.isClosed));

    assertThat(streams.scheduler.getNowNs() - startNs).isGreaterThan(10 * SECOND_NS);
    assertThat(readers).allMatch(reader -> countRows(reader) == 2);
    assertThat(countHistoryBytes() - earlierBytes).isLessThan(1.02 * readerCount * 2 * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsReadForSubscriptionsThatHaveEnded(boolean isRelayed) {
    startCluster("128KiB", 2);
    writeHistory(1, 2);
    List<RecordingSubscriber> readers =
        resumeSeparately(isRelayed ? relay : leader, startSnapshot(), 200);
    streams.scheduler.runFor(SECOND_NS);

    readers.forEach(RecordingSubscriber::disconnect);
    streams.scheduler.runFor(SECOND_NS / 2);
    double readBytes = countHistoryBytes();
    streams.scheduler.runFor(5 * SECOND_NS);

    assertThat(countHistoryBytes()).isEqualTo(readBytes);
  }

  @Test
  void relayedReaderPassesALongQueueBeforeTheUpgradeIsFinalized() {
    startCluster("128KiB", 1);
    writeHistory(1, 2);
    String token = startSnapshot();
    streams.cluster.getMachines().stream()
        .filter(machine -> !machine.equals(relay))
        .forEach(machine -> resumeSeparately(machine, token, 100));
    streams.scheduler.runFor(SECOND_NS);

    RecordingSubscriber reader = resume(relay, token, "account");
    streams.scheduler.runFor(4 * SECOND_NS);

    assertThat(countRows(reader)).isEqualTo(2);
  }

  @Test
  void fetchBehindAStalledReadMovesToAnotherReplica() {
    startCluster("16MiB", 2);
    writeHistory(1, 2);
    String token = startSnapshot();
    follower.stallsBackgroundTasks = true;

    List<RecordingSubscriber> readers = resumeSeparately(follower, token, 5);
    streams.scheduler.runFor(10 * SECOND_NS);
    follower.stallsBackgroundTasks = false;

    assertThat(readers).allMatch(reader -> countRows(reader) == 2);
  }

  @Test
  void newSnapshotsShareTheirReadsAndHaveOnePinEach() {
    int readerCount = 300;
    int rowCount = 10;
    startCluster("128KiB", 2);
    writeHistory(1, rowCount);
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT).setFollow(false);

    List<RecordingSubscriber> readers =
        IntStream.range(0, readerCount)
            .mapToObj(_ -> new RecordingSubscriber(follower, request))
            .toList();
    streams.runUntil(() -> readers.stream().allMatch(reader -> reader.isClosed));

    assertThat(readers).allMatch(reader -> countRows(reader) == rowCount);
    assertThat(countPins()).isEqualTo(readerCount);
    assertThat(countHistoryBytes()).isLessThan(5.0 * rowCount * VALUE_BYTES);
  }

  @Test
  void startWhoseFirstFetchFailsNamesItsPinForTheRetry() {
    startCluster("16MiB", 2);
    writeHistory(1, 2);
    streams.cluster.getMachines().forEach(machine -> machine.stallsBackgroundTasks = true);
    RecordingSubscriber first =
        new RecordingSubscriber(leader, SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT));
    streams.runUntil(() -> first.isClosed);
    streams.cluster.getMachines().forEach(machine -> machine.stallsBackgroundTasks = false);

    assertThat(first.batches)
        .first()
        .matches(batch -> batch.getType() == StreamBatch.Type.SNAPSHOT_BEGIN);
    RecordingSubscriber second = resume(leader, first.getToken(), "account");
    streams.runUntil(() -> second.isClosed);
    assertThat(countRows(second)).isEqualTo(2);
    assertThat(countPins()).isOne();
  }

  /** The follower starts the new snapshots' reads only once it has applied their pins. */
  @Test
  void followerSurvivesNewSnapshotsBehindThousandsOfReaders() {
    startCluster("128KiB", 2);
    writeHistory(1, 2);
    resumeSeparately(follower, startSnapshot(), 8500);
    streams.scheduler.runFor(3 * SECOND_NS);
    follower.diskDelayNs = SECOND_NS / 10;

    List<RecordingSubscriber> readers =
        IntStream.range(0, 50)
            .mapToObj(
                _ ->
                    new RecordingSubscriber(
                        follower, SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT)))
            .toList();
    streams.scheduler.runFor(2 * SECOND_NS);

    assertThat(streams.cluster.exitCount).isZero();
    assertThat(readers).allMatch(reader -> !reader.isClosed && !reader.batches.isEmpty());
  }

  private void startCluster(String historyRate, int featureLevel) {
    streams =
        new ScriptedStreams(
            4,
            Map.of("stream.history.rate", historyRate, "stream.cache.size", "16KiB"),
            featureLevel);
    leader = streams.findLeader(0);
    for (Machine machine : streams.cluster.getMachines()) {
      if (machine.process.findReplica(0) == null) {
        relay = machine;
      } else if (!machine.equals(leader)) {
        follower = machine;
      }
    }
  }

  /** Returns the token that precedes each group of {@code changesPerToken} new vertices. */
  private List<String> writeHistory(int tokenCount, int changesPerToken) {
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < tokenCount * changesPerToken; index++) {
      if (index % changesPerToken == 0) {
        tokens.add(
            streams.readToEnd(SubscribeRequest.newBuilder().setFrom(From.LATEST)).getToken());
      }
      streams.putVertex("v" + index, "x".repeat(VALUE_BYTES));
    }
    return tokens;
  }

  /** Returns the first token of a new snapshot. */
  private String startSnapshot() {
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder().setFrom(From.SNAPSHOT).setExplicitRelease(true);
    return streams.readToEnd(request).batches.getFirst().getToken();
  }

  /** The filters differ, so no two readers share a read of rows. */
  private static List<RecordingSubscriber> resumeSeparately(
      Machine machine, String token, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> resume(machine, token, "account", "label" + index))
        .toList();
  }

  private static RecordingSubscriber resume(Machine machine, String token, String... labels) {
    return new RecordingSubscriber(
        machine,
        SubscribeRequest.newBuilder()
            .setToken(token)
            .addAllLabels(List.of(labels))
            .setExplicitRelease(true)
            .setFollow(false));
  }

  private static int countRows(RecordingSubscriber reader) {
    return reader.batches.stream().mapToInt(StreamBatch::getRowsCount).sum();
  }

  private int countPins() {
    return leader
        .process
        .findReplica(0)
        .getState()
        .listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX)
        .size();
  }

  private double countHistoryBytes() {
    return streams.cluster.getProcesses().stream()
        .mapToDouble(
            process -> process.getMeterRegistry().counter("raftgraph.stream.history.bytes").count())
        .sum();
  }
}
