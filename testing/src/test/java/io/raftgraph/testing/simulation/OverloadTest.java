package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MICROSECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.protocol.RequestRanks;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop payments, each a write and four reads, on nodes whose CPU time is simulated. */
class OverloadTest {
  private static final int READS_PER_CHECK = 4;
  private static final int NORMAL_RATE = 1000;
  private static final long CPU_STEP_NS = 40 * MICROSECOND_NS;

  /** Also for writes, because all threads of a simulated node share one CPU. */
  private static final long LATENCY_LIMIT_NS = 50 * MILLISECOND_NS;

  /** The results of the payments of one period. */
  private static final class Outcomes {
    int timelyCheckCount;
    int timelyWriteCount;
    int pendingCount;
    final LongSummaryStatistics latenciesNs = new LongSummaryStatistics();
    final List<ErrorCode> errors = new ArrayList<>();
  }

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private int bulkWriteCount;
  private boolean isImporting;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void overloadKeepsLeadersAndGoodputAndEndsAtOnce(long seed) {
    try (SimulatedCluster _ = startCluster(seed)) {
      Outcomes before = runPayments(NORMAL_RATE);
      double electionCount = Convergence.sumCounters(cluster, "raftgraph.elections");

      List<Outcomes> overloads =
          List.of(
              runPayments(6 * NORMAL_RATE),
              runPayments(6 * NORMAL_RATE),
              runPayments(6 * NORMAL_RATE));
      runPayments(NORMAL_RATE);
      Outcomes after = runPayments(NORMAL_RATE);
      scheduler.runFor(100 * MILLISECOND_NS);

      assertThat(Convergence.sumCounters(cluster, "raftgraph.elections")).isEqualTo(electionCount);
      for (Outcomes normal : List.of(before, after)) {
        assertThat(normal.errors).isEmpty();
        assertThat(normal.timelyCheckCount).isGreaterThan(NORMAL_RATE * 98 / 100);
        assertThat(normal.timelyWriteCount).isGreaterThan(NORMAL_RATE * 98 / 100);
      }
      for (Outcomes overload : overloads) {
        assertThat(overload.errors).containsOnly(ErrorCode.OVERLOADED);
        assertThat(overload.pendingCount).isZero();
        assertThat(overload.timelyCheckCount).isGreaterThan(NORMAL_RATE * 8 / 10);
        assertThat(overload.timelyWriteCount).isGreaterThan(NORMAL_RATE * 8 / 10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void bulkWritesYieldToPaymentsAndStillProgress(long seed) {
    try (SimulatedCluster _ = startCluster(seed)) {
      isImporting = true;
      runPayments(NORMAL_RATE);
      for (int writer = 0; writer < 64; writer++) {
        sendBulkWrite();
      }
      Outcomes live = runPayments(NORMAL_RATE);
      int yieldingCount = bulkWriteCount;
      scheduler.runFor(SECOND_NS);
      bulkWriteCount = 0;
      scheduler.runFor(SECOND_NS / 4);
      isImporting = false;

      assertThat(live.timelyCheckCount).isGreaterThan(NORMAL_RATE * 98 / 100);
      assertThat(live.timelyWriteCount).isGreaterThan(NORMAL_RATE * 98 / 100);
      assertThat(yieldingCount).isPositive().isLessThan(bulkWriteCount);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 10, 15})
  void busyClusterRefusesNothingAndRecoversFromAStallAtAnyNetworkDelay(long networkDelayMs) {
    try (SimulatedCluster _ = startCluster(1, networkDelayMs * MILLISECOND_NS)) {
      Outcomes light = runPayments(NORMAL_RATE);
      Outcomes before = runPayments(4 * NORMAL_RATE);
      cluster.getMachines().forEach(machine -> machine.cpuStepNs = 10 * CPU_STEP_NS);
      scheduler.schedule(
          100 * MILLISECOND_NS,
          () -> cluster.getMachines().forEach(machine -> machine.cpuStepNs = CPU_STEP_NS));
      Outcomes stalled = runPayments(4 * NORMAL_RATE);
      Outcomes recovering = runPayments(4 * NORMAL_RATE);
      Outcomes after = runPayments(4 * NORMAL_RATE);
      scheduler.runFor(2 * SECOND_NS);

      for (Outcomes outcomes : List.of(before, stalled, recovering, after)) {
        assertThat(outcomes.errors).isEmpty();
        assertThat(outcomes.pendingCount).isZero();
      }
      for (Outcomes outcomes : List.of(before, after)) {
        assertThat(outcomes.latenciesNs.getAverage())
            .isLessThan(1.2 * light.latenciesNs.getAverage() + 15 * MILLISECOND_NS);
      }
    }
  }

  private SimulatedCluster startCluster(long seed) {
    return startCluster(seed, 100 * MICROSECOND_NS);
  }

  private SimulatedCluster startCluster(long seed, long networkDelayNs) {
    scheduler = new Scheduler(new SplittableRandom(seed));
    long diskDelayNs = 100 * MICROSECOND_NS;
    Profile profile =
        new Profile(4, 8, 3, 0, 0, networkDelayNs, diskDelayNs, 0, List.of(), Map.of());
    cluster = new SimulatedCluster(scheduler, profile, new Coverage());
    scheduler.runFor(3 * SECOND_NS);
    cluster.getMachines().forEach(machine -> machine.cpuStepNs = CPU_STEP_NS);
    return cluster;
  }

  /** Sends {@code count} payments within one second. The result fills as they are answered. */
  private Outcomes runPayments(int count) {
    Outcomes outcomes = new Outcomes();
    for (int payment = 0; payment < count; payment++) {
      sendPayment(outcomes, RequestRanks.computeRank(payment));
      scheduler.runFor(SECOND_NS / count);
    }
    return outcomes;
  }

  private void sendPayment(Outcomes outcomes, int rank) {
    sendLiveRequest(outcomes, createWrite(), rank, () -> outcomes.timelyWriteCount++);
    int[] timelyReadCount = {0};
    for (int read = 0; read < READS_PER_CHECK; read++) {
      sendLiveRequest(
          outcomes,
          GetRequest.newBuilder().setVertex(drawVertex()).build(),
          rank,
          () -> outcomes.timelyCheckCount += ++timelyReadCount[0] == READS_PER_CHECK ? 1 : 0);
    }
  }

  private void sendLiveRequest(
      Outcomes outcomes, Message request, int rank, Runnable onTimelyResponse) {
    long startNs = scheduler.getNowNs();
    outcomes.pendingCount++;
    sendRequest(
        request,
        RequestPriority.LIVE,
        rank,
        result -> {
          outcomes.pendingCount--;
          outcomes.latenciesNs.accept(scheduler.getNowNs() - startNs);
          if (result instanceof ErrorDetail error) {
            outcomes.errors.add(error.getCode());
          } else if (scheduler.getNowNs() - startNs <= LATENCY_LIMIT_NS) {
            onTimelyResponse.run();
          }
        });
  }

  private void sendBulkWrite() {
    sendRequest(
        createWrite(),
        RequestPriority.BULK,
        0,
        result -> {
          bulkWriteCount += result instanceof ErrorDetail ? 0 : 1;
          if (isImporting) {
            sendBulkWrite();
          }
        });
  }

  private void sendRequest(
      Message request, RequestPriority priority, int rank, Consumer<Message> onResult) {
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    ClientConnection.sendRequest(cluster, process, request, priority, rank, onResult);
  }

  private WriteRequest createWrite() {
    return WriteRequest.newBuilder()
        .addMutations(Mutations.putVertex(drawVertex(), Map.of()))
        .build();
  }

  private VertexId drawVertex() {
    return Elements.createVertexId("account", "v" + scheduler.getRandom().nextInt(100_000));
  }
}
