package io.raftgraph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bench.workload.Variant;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that report no lag must pass all tests of the production variant too. */
class RelaxedAnswerCheckerTest extends ProductionAnswerCheckerTest {
  private static final int PAYMENT_COUNT = 1000;
  private static final int ACTUAL_LAG_MS = 3;

  private final SimulatedRun run = new SimulatedRun(Variant.RELAXED);

  @Override
  Variant getVariant() {
    return Variant.RELAXED;
  }

  @ParameterizedTest
  @ValueSource(ints = {ACTUAL_LAG_MS, Variant.MAX_LAG_MS})
  void acceptsStaleAnswersThatReportTheirLag(int lagMs) {
    assertThat(runWithReportedLags(_ -> lagMs))
        .isEqualTo(new AnswerChecker.Result(4 * PAYMENT_COUNT, 0, 0));
  }

  @Test
  void acceptsLagsThatDifferByShard() {
    assertThat(runWithReportedLags(shard -> ACTUAL_LAG_MS + shard).wrongCount()).isZero();
  }

  @Test
  void rejectsAnUnderstatedLag() {
    assertThat(runWithReportedLags(_ -> ACTUAL_LAG_MS - 1).wrongCount()).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SimulatedRun.SHARD_COUNT - 1})
  void rejectsAnUnderstatedLagOfOneShard(int lyingShard) {
    assertThat(
            runWithReportedLags(shard -> shard == lyingShard ? 0 : Variant.MAX_LAG_MS).wrongCount())
        .isGreaterThan(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {Variant.MAX_LAG_MS + 1, 256 + ACTUAL_LAG_MS, -1})
  void rejectsEveryLagAboveTheMaximum(long lagMs) {
    assertThat(runWithReportedLags(shard -> shard == 1 ? lagMs : ACTUAL_LAG_MS).wrongCount())
        .isEqualTo(4 * PAYMENT_COUNT);
  }

  @Test
  void acceptsAMissingInHalfOfAnAcknowledgedEdgeUnlikeProduction() {
    SimulatedRun production = new SimulatedRun(Variant.PRODUCTION);
    production.showsInHalves = false;
    run.deliveryDelayTicks = null;
    run.showsInHalves = false;

    assertThat(production.runAndCheck(PAYMENT_COUNT).wrongCount()).isPositive();
    assertThat(run.runAndCheck(PAYMENT_COUNT).wrongCount()).isZero();
  }

  @Test
  void rejectsAMissingInHalfThatTheStreamHasDelivered() {
    run.showsInHalves = false;

    assertThat(run.runAndCheck(PAYMENT_COUNT).wrongCount()).isPositive();
  }

  private AnswerChecker.Result runWithReportedLags(IntToLongFunction lagMsOfShard) {
    List<ShardRead> shards =
        IntStream.range(0, SimulatedRun.SHARD_COUNT)
            .mapToObj(
                shard ->
                    ShardRead.newBuilder()
                        .setShard(shard)
                        .setLagMs(lagMsOfShard.applyAsLong(shard))
                        .build())
            .toList();
    run.readShiftTicks = -ACTUAL_LAG_MS * Ticks.PER_MS;
    run.answerFault =
        (_, answer) ->
            answer instanceof TraverseResponse traversal
                ? traversal.toBuilder().addAllShards(shards).build()
                : ((FindPathsResponse) answer).toBuilder().addAllShards(shards).build();
    return run.runAndCheck(PAYMENT_COUNT);
  }
}
