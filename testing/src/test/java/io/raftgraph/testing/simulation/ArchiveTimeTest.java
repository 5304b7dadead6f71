package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares restores to a time with the true times of the writes, after random clock faults,
 * restarts and outages of the archiver. {@code -Darchive.seeds=N} runs more seeds.
 */
class ArchiveTimeTest {
  private enum ClockFault {
    /** All nodes crash, and start in any order. One has a wrong clock. */
    RESTART,
    /** Most clocks are wrong, and are then corrected. */
    MAJORITY,
    /** The same, and the archiver's clock shares the error. */
    MAJORITY_AND_ARCHIVER,
    /** All nodes are suspended with their monotonic clocks. */
    SUSPENSION,
    /** Only the archiver's clock is wrong. */
    ARCHIVER
  }

  private record Write(long startMs, long acknowledgementMs, int shard, long version) {}

  /** True times that must be restorable. */
  private record Period(long startMs, long endMs) {}

  private static final int SHARD_COUNT = 2;
  private static final Archiver.Options OPTIONS =
      new Archiver.Options(Duration.ofDays(9), Duration.ofDays(9), 1 << 30);
  private static final long TOLERANCE_MS = 50;
  private static final List<Integer> ERRORS_S = List.of(-86_400, -600, -30, -8, 8, 30, 600, 86_400);

  private final List<Write> writes = new ArrayList<>();
  private final List<Period> restorablePeriods = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private BlockingCluster cluster;
  private ArchiveOperator operator;
  private Random random;
  private boolean isArchiverRunning = true;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("archive.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoreToATimeIsExactOrRefused(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (BlockingCluster created = new BlockingCluster(seed, 3, SHARD_COUNT, 3, Map.of())) {
      cluster = created;
      operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      long startMs = cluster.getTrueTimeMs();
      runLoad(20);
      Period beforeFaults = new Period(startMs, cluster.getTrueTimeMs() - 10_000);
      ClockFault fault = ClockFault.values()[(int) (seed % ClockFault.values().length)];
      // A step back that no other clock contradicts repeats the earlier times.
      boolean mayRepeatTimes = injectFault(fault);
      if (random.nextInt(3) == 0) {
        mayRepeatTimes |= injectFault(drawElement(List.of(ClockFault.values())));
      }
      runLoad(15);
      long endMs = cluster.getTrueTimeMs();
      if (!mayRepeatTimes) {
        restorablePeriods.add(beforeFaults);
        restorablePeriods.add(new Period(endMs - 10_000, endMs));
      }
      ArchiveTest.catchUp(cluster, operator);

      checkRestores(startMs, endMs);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restartsWithCorrectClocksLeaveEveryTimeRestorable(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (BlockingCluster created = new BlockingCluster(seed, 3, SHARD_COUNT, 3, Map.of())) {
      cluster = created;
      operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      long startMs = cluster.getTrueTimeMs();
      setArchiverRunning(random.nextBoolean());
      runLoad(5 + random.nextInt(10));
      restartNodes(Duration.ZERO);
      ArchiveTest.catchUp(cluster, operator);
      long endMs = cluster.getTrueTimeMs() - 1000;
      restorablePeriods.add(new Period(startMs, endMs));

      checkRestores(startMs, endMs);
    }
  }

  @Test
  @ExpectedFailure(
      "a clock that is slow by under 2 s shifts a restore after a start with two nodes")
  void restoreIsExactAfterAStartWithASlightlySlowClock() {
    random = new Random(1);
    try (BlockingCluster created = new BlockingCluster(1, 3, SHARD_COUNT, 3, Map.of())) {
      cluster = created;
      operator = new ArchiveOperator(cluster.cluster, OPTIONS);
      ArchiveTest.catchUp(cluster, operator);
      cluster.setClockError(3, Duration.ofMillis(-1500));
      cluster.crashNode(1, Duration.ofHours(1));
      cluster.crashNode(2, Duration.ofSeconds(5));
      cluster.crashNode(3, Duration.ofSeconds(5));
      runLoad(20);
      long timeMs = cluster.getTrueTimeMs();
      runLoad(10);

      for (long offsetMs = 0; offsetMs < 5000; offsetMs += 500) {
        checkRestore(Archive.open(operator.store), timeMs + offsetMs, timeMs);
      }
    }
  }

  /** Returns whether cluster time may have passed times outside the fault twice. */
  private boolean injectFault(ClockFault fault) {
    Duration error = Duration.ofSeconds(drawElement(ERRORS_S));
    long startMs = cluster.getTrueTimeMs();
    setArchiverRunning(random.nextBoolean());
    events.add(fault + " " + error);
    runLoad(5);
    switch (fault) {
      case RESTART -> restartNodes(error);
      case MAJORITY, MAJORITY_AND_ARCHIVER -> {
        setMajorityError(fault, error);
        runLoad(drawElement(List.of(20, 75, 130)));
        setArchiverRunning(random.nextBoolean());
        runLoad(10);
        setMajorityError(fault, Duration.ZERO);
      }
      case SUSPENSION -> {
        Duration duration = Duration.ofSeconds(drawElement(List.of(8, 30, 100)));
        for (SimulatedProcess process : cluster.cluster.getProcesses()) {
          process.pause(duration.toNanos());
          process.advanceClock(-duration.toNanos());
        }
        cluster.runFor(duration);
      }
      case ARCHIVER -> {
        operator.clockErrorMs = error.toMillis();
        runLoad(15);
        setArchiverRunning(true);
        runLoad(15);
        operator.clockErrorMs = 0;
        if (events.stream().filter(event -> event.contains(" PT")).count() == 1) {
          restorablePeriods.add(new Period(startMs, cluster.getTrueTimeMs()));
        }
      }
    }
    runLoad(fault == ClockFault.ARCHIVER ? 0 : 75);
    setArchiverRunning(true);
    runLoad(5);
    boolean mayRepeatTimes = fault == ClockFault.MAJORITY_AND_ARCHIVER;
    if (mayRepeatTimes) {
      restorablePeriods.clear();
    }
    return mayRepeatTimes;
  }

  private void restartNodes(Duration error) {
    List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
    cluster.setClockError(drawElement(nodeIds), error);
    Collections.shuffle(nodeIds, random);
    int delayS = drawElement(List.of(1, 40));
    for (int nodeId : nodeIds) {
      cluster.crashNode(nodeId, Duration.ofSeconds(delayS));
      events.add("node " + nodeId + " starts after " + delayS + " s");
      delayS += drawElement(List.of(0, 15));
    }
    runLoad(delayS / 2);
    setArchiverRunning(random.nextBoolean());
    runLoad(delayS / 2 + 5);
    nodeIds.forEach(nodeId -> cluster.setClockError(nodeId, Duration.ZERO));
  }

  private void setMajorityError(ClockFault fault, Duration error) {
    cluster.setClockError(1, error);
    cluster.setClockError(2, error);
    operator.clockErrorMs = fault == ClockFault.MAJORITY_AND_ARCHIVER ? error.toMillis() : 0;
  }

  private void setArchiverRunning(boolean isRunning) {
    events.add("the archiver " + (isRunning ? "runs" : "is down"));
    isArchiverRunning = isRunning;
    if (!isRunning || random.nextBoolean()) {
      operator.stopArchiver(false);
    }
  }

  private void runLoad(int durationS) {
    for (long endMs = cluster.getTrueTimeMs() + 1000L * durationS;
        cluster.getTrueTimeMs() < endMs; ) {
      sendWrite();
      cluster.runFor(Duration.ofMillis(300 + random.nextInt(400)));
      if (isArchiverRunning) {
        operator.runSteps();
      }
    }
  }

  private void sendWrite() {
    Machine machine = drawElement(cluster.cluster.getMachines());
    if (machine.process == null) {
      return;
    }
    long startMs = cluster.getTrueTimeMs();
    WriteRequest request =
        WriteRequest.newBuilder()
            .addMutations(
                Mutations.putVertex(
                    BlockingCluster.findVertex("account", random.nextInt(5)),
                    Map.of("time", startMs)))
            .build();
    var _ =
        BlockingCluster.send(machine, request, false)
            .thenAccept(
                response -> {
                  MutationResult result =
                      ClientConnection.parseMessage(WriteResponse.parser(), response).getResults(0);
                  if (result.getOutcome() != MutationResult.Outcome.FAILED) {
                    writes.add(
                        new Write(
                            startMs,
                            cluster.getTrueTimeMs(),
                            result.getShard(),
                            result.getVersion()));
                  }
                });
  }

  private void checkRestores(long startMs, long endMs) {
    Archive archive = Archive.open(operator.store);
    for (long timeMs = startMs; timeMs < endMs; timeMs += random.nextInt(3000)) {
      checkRestore(archive, timeMs, startMs);
    }
  }

  private void checkRestore(Archive archive, long timeMs, long startMs) {
    String description = "a restore to %d ms after %s".formatted(timeMs - startMs, events);
    RestorePoint point;
    try {
      point = RestorePoint.findAt(archive, timeMs);
    } catch (BulkException e) {
      assertThat(restorablePeriods)
          .as("%s: %s", description, e.getMessage())
          .noneMatch(period -> period.startMs() <= timeMs && timeMs <= period.endMs());
      return;
    }
    assertThat(writes)
        .as(description)
        .filteredOn(
            write ->
                write.version() < point.ends().get(write.shard()).getNextSequence()
                    ? write.startMs() > timeMs + TOLERANCE_MS
                    : write.acknowledgementMs() < timeMs - TOLERANCE_MS)
        .isEmpty();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
