package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.SegmentRecovery;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P7: repairs and backfills end in time on slow links and disks, and after crashes. */
class RepairProgressTest {
  private static final int VALUE_BYTES = 16 << 10;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private SimulatedCluster cluster;
  private Machine receiver;
  private int writeCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** At the lower rate, one reply takes longer than the initial timeout. */
  @ParameterizedTest
  @ValueSource(longs = {256 << 10, 48 << 10})
  void repairOverASlowLinkUsesTheLinkForProgress(long bytesPerSecond) {
    startCluster(Map.of());
    stopReceiver();
    writeVertices(800, 800, VALUE_BYTES);
    cluster.network.bulkBytesPerSecond = bytesPerSecond;
    startReceiver();

    runUntil(this::hasConverged, 2 * getReplica(1).getLog().getEnd().offset() / bytesPerSecond);
  }

  @Test
  void repairEndsAlthoughTheFollowerSendsLessThanTheWriteRate() {
    startCluster(Map.of("repair.chunk.size", "64KiB", "raft.tail.size", "256KiB"));
    stopReceiver();
    writeVertices(400, Integer.MAX_VALUE, VALUE_BYTES);
    cluster.network.bulkBytesPerSecond = 512 << 10;
    cluster.network.unlimitedSenderId = getReplica(1).isLeader() ? 1 : 2;
    startReceiver();

    for (int index = 0; index < 1000; index++) {
      writeVertices(1, Integer.MAX_VALUE, VALUE_BYTES);
      scheduler.runFor(10 * MILLISECOND_NS);
    }

    assertThat(getReplica(1).getAppliedIndex() - getReplica(3).getAppliedIndex()).isLessThan(10);
    assertThat(getReplica(3).getRaft().isRepairing()).isFalse();
  }

  @Test
  void backfillOfManySmallSegmentsOverlapsTheLatencyOfASlowDisk() {
    startCluster(Map.of("log.segment.size", "1KiB"));
    stopReceiver();
    writeVertices(900, 1, 1024);
    checkpointSources();
    cluster.getMachines().forEach(machine -> machine.diskDelayNs = 40 * MILLISECOND_NS);
    startReceiver();

    runUntil(this::hasConverged, 20);
    assertThat(getCounter("backfilled.segments")).isGreaterThan(800);
  }

  /** Each request is first charged as a whole chunk, and most of that is refunded. */
  @Test
  void sourceWithASlowDiskUsesAllOfALowRate() {
    startCluster(Map.of("log.segment.size", "1KiB", "repair.rate", "64KiB"));
    stopReceiver();
    for (int index = 0; index < 40; index++) {
      writeVertices(20, 1, 500);
      writeVertices(1, 1, VALUE_BYTES);
    }
    checkpointSources();
    cluster.getMachines().forEach(machine -> machine.diskDelayNs = 40 * MILLISECOND_NS);
    startReceiver();
    long startNs = scheduler.getNowNs();

    runUntil(this::hasConverged, 60);
    double elapsedSeconds = (double) (scheduler.getNowNs() - startNs) / SECOND_NS;
    assertThat(getCounter("received.bytes") / elapsedSeconds).isGreaterThan(0.85 * (64 << 10));
  }

  @Test
  void backfillKeepsItsRateAfterTheOffsetsOfTheLogRestarted() {
    startCluster(Map.of("log.segment.size", "64KiB", "repair.backfill.rate", "2MiB"));
    stopReceiver();
    writeVertices(300, 1, VALUE_BYTES);
    checkpointSources();
    startReceiver();
    runUntil(() -> getCounter("snapshots") > 0, 10);
    stopReceiver();
    listFiles(".segment").forEach(receiver.disk::delete);
    startReceiver();
    assertThat(getReplica(3).getLog().getEnd().offset()).isZero();

    runUntil(this::hasConverged, 15);
  }

  @Test
  void backfillReplacesExpiredSegmentsOnAHalfFullDisk() {
    startCluster(
        Map.of(
            "log.segment.size", "64KiB", "log.retention.size", "2MiB", "disk.reserve", "256KiB"));
    writeVertices(64, 1, VALUE_BYTES);
    scheduler.runFor(SECOND_NS);
    stopReceiver();
    receiver.disk.setCapacityBytes(receiver.disk.getUsedBytes() + (1 << 20));
    writeVertices(100, 1, VALUE_BYTES);
    scheduler.runFor(2 * SECOND_NS);
    checkpointSources();
    startReceiver();

    runUntil(this::hasConverged, 20);
    assertThat(getCounter("snapshots")).isPositive();
    writeVertices(1, 1, VALUE_BYTES);
  }

  @Test
  void backfillLeavesTheDiskReserveFree() {
    startCluster(
        Map.of(
            "log.segment.size", "64KiB", "disk.reserve", "256KiB", "log.retention.size", "1GiB"));
    stopReceiver();
    writeVertices(200, 1, VALUE_BYTES);
    checkpointSources();
    long capacityBytes = receiver.disk.getUsedBytes() + (3 << 20);
    receiver.disk.setCapacityBytes(capacityBytes);
    startReceiver();
    scheduler.runFor(10 * SECOND_NS);

    assertThat(getCounter("backfilled.segments")).isPositive();
    assertThat(receiver.disk.getFreeBytes()).isGreaterThan(256 << 10);
    writeVertices(1, 1, VALUE_BYTES);
    receiver.disk.setCapacityBytes(10 * capacityBytes);
    runUntil(this::hasConverged, 10);
  }

  @Test
  void snapshotThatDoesNotFitPinsNoLogAndIsReported() {
    startCluster(Map.of("log.segment.size", "64KiB", "log.retention.size", "256KiB"));
    stopReceiver();
    writeVertices(200, 200, VALUE_BYTES);
    checkpointSources();
    receiver.disk.setCapacityBytes(receiver.disk.getUsedBytes() + (2 << 20));
    startReceiver();
    scheduler.runFor(5 * SECOND_NS);
    long lastIndex = getReplica(1).getAppliedIndex();
    ScriptedShard.callSuccessfully(
        cluster,
        cluster.getMachine(1),
        UpdateRetentionRequest.newBuilder()
            .setPolicy(RetentionPolicy.newBuilder().setTimeMs(1000))
            .build());

    runUntil(
        () ->
            getReplica(1).getLog().getFirstIndex() >= lastIndex
                && getReplica(2).getLog().getFirstIndex() >= lastIndex,
        30);
    assertThat(getCounter("received.bytes")).isZero();
    assertThat(listProblems())
        .anyMatch(problem -> problem.getDescription().contains("bytes of disk space"));
    receiver.disk.setCapacityBytes(1 << 30);
    runUntil(this::hasConverged, 10);
    assertThat(listProblems())
        .noneMatch(problem -> problem.getDescription().contains("cannot store"));
  }

  @Test
  void receiverInACrashLoopPinsTheLogOnlyWhileItMakesProgress() {
    startCluster(
        Map.of("log.segment.size", "64KiB", "log.retention.size", "256KiB", "repair.rate", "1MiB"));
    stopReceiver();
    writeVertices(100, 100, VALUE_BYTES);
    checkpointSources();
    long snapshotIndex = getReplica(1).getAppliedIndex();

    for (int restartCount = 0; restartCount < 40; restartCount++) {
      startReceiver();
      runUntil(() -> getCounter("received.bytes") > 0, 10);
      stopReceiver();
      listFiles(".partial").forEach(receiver.disk::delete);
      writeVertices(4, 1, VALUE_BYTES);
      scheduler.runFor(5 * SECOND_NS);
    }

    assertThat(getReplica(1).getLog().getFirstIndex()).isGreaterThan(snapshotIndex + 1);
    assertThat(getReplica(2).getLog().getFirstIndex()).isGreaterThan(snapshotIndex + 1);
    startReceiver();
    runUntil(this::hasConverged, 30);
  }

  @Test
  void snapshotThatCannotBeSyncedIsRetriedWithBackoff() {
    startCluster(Map.of("log.segment.size", "64KiB", "log.retention.size", "256KiB"));
    stopReceiver();
    writeVertices(200, 200, VALUE_BYTES);
    checkpointSources();
    receiver.disk.setFailingSyncPaths(path -> path.endsWith(".partial"));
    startReceiver();
    scheduler.runFor(15 * SECOND_NS);

    assertThat(getCounter("received.bytes")).isBetween(1.0, 10.0 * 200 * VALUE_BYTES);
    receiver.disk.setFailingSyncPaths(_ -> false);
    runUntil(this::hasConverged, 10);
  }

  @Test
  void automaticSizeLimitFollowsTheSmallestDisk() {
    startClusterWithSmallReceiverDisk();
    writeGradually(300);

    assertThat(receiver.disk.getFreeBytes()).isGreaterThan(1 << 20);
  }

  @Test
  void backfillThatDoesNotFitYieldsItsSpaceToWrites() {
    startClusterWithSmallReceiverDisk();
    stopReceiver();
    scheduler.runFor(5 * SECOND_NS);
    writeVertices(500, 1, VALUE_BYTES);
    checkpointSources();
    startReceiver();
    scheduler.runFor(10 * SECOND_NS);
    assertThat(receiver.disk.getFreeBytes()).isLessThan(3 << 19);

    writeGradually(300);
    runUntil(this::hasConverged, 10);
  }

  @Test
  void replicaOnALowDiskKeepsTheSegmentsThatARepairingPeerLacks() {
    startCluster(
        Map.of(
            "log.segment.size", "64KiB",
            "disk.reserve", "256KiB",
            "log.retention.size", "1GiB",
            "repair.rate", "256KiB"));
    stopReceiver();
    writeVertices(200, 20, VALUE_BYTES);
    checkpointSources();
    receiver.disk.setCapacityBytes(receiver.disk.getUsedBytes() + (3 << 20));
    startReceiver();
    scheduler.runFor(30 * SECOND_NS);
    long firstIndex = getReplica(3).getLog().getFirstIndex();
    Machine peer = cluster.getMachine(2);
    cluster.crashNode(peer, SECOND_NS);
    List.copyOf(peer.disk.getFilePaths()).stream()
        .filter(path -> path.startsWith("shards/0/"))
        .forEach(peer.disk::delete);
    receiver.disk.setCapacityBytes(receiver.disk.getUsedBytes() + (256 << 10));

    runUntil(() -> getReplica(3).getLog().getFirstIndex() > firstIndex, 90);

    assertThat(getReplica(2).getLog().getFirstIndex()).isLessThan(firstIndex);
    assertThat(getReplica(2).getLog().getLastIndex())
        .isGreaterThanOrEqualTo(getReplica(3).getLog().getFirstIndex() - 1);
  }

  @Test
  void leaderWhoseBackfillIsSlowButFitsExpiresNoChange() {
    startCluster(
        Map.of(
            "log.segment.size", "64KiB",
            "disk.reserve", "256KiB",
            "log.retention.size", "auto",
            "repair.backfill.rate", "1KiB"));
    stopReceiver();
    writeVertices(300, 1, VALUE_BYTES);
    checkpointSources();
    startReceiver();
    scheduler.runFor(5 * SECOND_NS);
    writeVertices(300, 1, VALUE_BYTES);
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getPreferLeaderBuilder().setShard(0).setNode(3);
    ScriptedShard.callSuccessfully(cluster, receiver, change.build());
    runUntil(() -> getReplica(3).isLeader(), 30);
    receiver.disk.setCapacityBytes(receiver.disk.getUsedBytes() + (7 << 20));
    scheduler.runFor(660 * SECOND_NS);
    assertThat(RetentionFloor.needsBackfill(getReplica(3))).isTrue();

    writeVertices(1, 1, 10);
    scheduler.runFor(5 * SECOND_NS);

    assertThat(RetentionFloor.read(getReplica(3).getState()).sequence()).isEqualTo(1);
  }

  @Test
  void snapshotCopyResumesAlthoughItsSourcesHaveWrittenALaterOne() {
    startCluster(Map.of("repair.rate", "1MiB"));
    stopReceiver();
    writeVertices(900, 300, VALUE_BYTES);
    checkpointSources();
    startReceiver();
    runUntil(() -> getCounter("received.bytes") > (3 << 20), 20);
    stopReceiver();
    writeVertices(1, 300, VALUE_BYTES);
    checkpointSources();
    scheduler.runFor(30 * SECOND_NS);
    startReceiver();

    runUntil(this::hasConverged, 30);
    assertThat(getCounter("resumed.bytes")).isGreaterThan(2 << 20);
  }

  @Test
  void gapThatIsShorterThanTheWalTailIsCopiedAndNotReplayed() {
    startCluster(Map.of());
    writeVertices(300, 1, 100);
    stopReceiver();
    writeVertices(100, 1, 100);
    checkpointSources();
    startReceiver();

    runUntil(this::hasConverged, 10);
    assertThat(getCounter("received.bytes")).isPositive();
  }

  /** Each count stops the installation at another file operation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8})
  void crashWhileASnapshotIsInstalledIsNoLossOfHistory(int mutationCount) {
    startCluster(Map.of("log.segment.size", "64KiB", "repair.rate", "1MiB"));
    writeVertices(6, 1, VALUE_BYTES);
    scheduler.runFor(SECOND_NS);
    stopReceiver();
    writeVertices(200, 40, VALUE_BYTES);
    checkpointSources();
    startReceiver();
    runUntil(() -> !listFiles(".partial").isEmpty(), 10);
    receiver.disk.scheduleCrashAtRename("shards/0", mutationCount);
    runUntil(() -> receiver.process == null, 10);
    stopReceiver();

    SnapshotId snapshot = getReplica(1).getAppliedState().getSnapshotId();
    boolean isInstalled = !listFiles(".snapshot").isEmpty();
    SegmentRecovery recovery =
        new SegmentRecovery(
            receiver.disk,
            "shards/0",
            isInstalled ? snapshot.index() : 0,
            isInstalled ? snapshot.term() : 0);
    assertThat(recovery.hasLostHistory()).isFalse();
    assertThat(recovery.getDamagedPaths(true)).isEmpty();
    startReceiver();
    runUntil(this::hasConverged, 30);
    assertThat(listFiles("installing")).isEmpty();
  }

  /** The restart discards the samples of the disk's initial capacity. */
  private void startClusterWithSmallReceiverDisk() {
    startCluster(
        Map.of(
            "log.segment.size", "256KiB", "disk.reserve", "256KiB", "log.retention.size", "auto"));
    receiver.disk.setCapacityBytes(4 << 20);
    cluster.getMachines().forEach(machine -> cluster.crashNode(machine, SECOND_NS));
    scheduler.runFor(15 * SECOND_NS);
  }

  private void startCluster(Map<String, String> extraSettings) {
    Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                "raft.tail.size", "1KiB",
                "raft.replay.entries", "4",
                "repair.compression", "none",
                "wal.file.size", "64KiB",
                "wal.reuse.size", extraSettings.isEmpty() ? "64MiB" : "128KiB"));
    settings.putAll(extraSettings);
    long delayNs = 100 * Scheduler.MICROSECOND_NS;
    cluster =
        new SimulatedCluster(
            scheduler,
            new Profile(3, 1, 3, 0, 0, delayNs, delayNs, 0, List.of(), settings),
            new Coverage());
    receiver = cluster.getMachine(3);
    scheduler.runFor(SECOND_NS);
  }

  private void stopReceiver() {
    cluster.crashNode(receiver, 3600 * SECOND_NS);
  }

  private void startReceiver() {
    receiver.downUntilNs = 0;
    runUntil(() -> receiver.process != null && getReplica(3) != null, 10);
  }

  /** Writes {@code count} new values to {@code keyCount} vertices in turn, one per entry. */
  private void writeVertices(int count, int keyCount, int valueBytes) {
    for (int end = writeCount + count; writeCount < end; writeCount++) {
      ScriptedShard.callSuccessfully(
          cluster,
          cluster.getMachine(1),
          Mutations.createRequest(
              Mutations.putVertex(
                  Elements.createVertexId("account", "v" + writeCount % keyCount),
                  Map.of("value", writeCount + "x".repeat(valueBytes)))));
    }
  }

  /** Writes slowly enough for retention and the disk reports to follow. */
  private void writeGradually(int count) {
    for (int index = 0; index < count; index++) {
      writeVertices(1, 1, VALUE_BYTES);
      scheduler.runFor(200 * MILLISECOND_NS);
    }
  }

  private void checkpointSources() {
    scheduler.runFor(SECOND_NS);
    long index = getReplica(1).getAppliedIndex();
    for (int nodeId : List.of(1, 2)) {
      Replica replica = getReplica(nodeId);
      cluster
          .getMachine(nodeId)
          .process
          .runOnLoop(replica.getLoop(), replica::requestLocalCheckpoint);
      runUntil(() -> replica.getAppliedState().getSnapshotId().index() >= index, 10);
    }
  }

  private List<Problem> listProblems() {
    CompletableFuture<byte[]> response =
        BlockingCluster.send(cluster.getMachine(1), StatusRequest.getDefaultInstance(), false);
    runUntil(response::isDone, 10);
    return BlockingCluster.parseResponse(response, StatusResponse.parser()).getProblemsList();
  }

  private boolean hasConverged() {
    return Convergence.findUnmetConditions(cluster).isEmpty();
  }

  private List<String> listFiles(String suffix) {
    return receiver.disk.getFilePaths().stream()
        .filter(path -> path.startsWith("shards/0/") && path.endsWith(suffix))
        .toList();
  }

  private Replica getReplica(int nodeId) {
    return cluster.getMachine(nodeId).process.findReplica(0);
  }

  private double getCounter(String name) {
    return receiver.process.getMeterRegistry().counter("raftgraph.repair." + name).count();
  }

  private void runUntil(BooleanSupplier condition, long timeoutSeconds) {
    for (long deadlineNs = scheduler.getNowNs() + timeoutSeconds * SECOND_NS;
        !condition.getAsBoolean();
        scheduler.runFor(MILLISECOND_NS)) {
      assertThat(scheduler.getNowNs()).as("simulated time").isLessThan(deadlineNs);
    }
  }
}
