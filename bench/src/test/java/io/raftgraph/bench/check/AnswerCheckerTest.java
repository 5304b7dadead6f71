package io.raftgraph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerCheckerTest {
  private static final int PAYMENT_COUNT = 500;

  private final SimulatedRun run = new SimulatedRun(getVariant());

  Variant getVariant() {
    return Variant.STANDARD;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3000})
  void acceptsEveryCorrectAnswerWithWritesInFlight(int maxDelayTicks) {
    run.maxDelayTicks = maxDelayTicks;

    assertThat(run.runAndCheck(3000)).isEqualTo(new AnswerChecker.Result(12_000, 0, 0));
    assertThat(run.violations.getExamples()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void rejectsStaleReadsAndReadsOfUnsentWrites(int readShiftTicks) {
    run.readShiftTicks = readShiftTicks;

    assertThat(run.runAndCheck(PAYMENT_COUNT).wrongCount()).isGreaterThan(100);
  }

  @ParameterizedTest
  @MethodSource("listAnswerFaults")
  void rejectsEveryAlteredAnswer(BiFunction<RiskQuery, Message, Message> fault) {
    run.answerFault = fault;

    AnswerChecker.Result result = run.runAndCheck(PAYMENT_COUNT);

    assertThat(result.wrongCount()).isPositive().isEqualTo(run.alteredAnswerCount);
    assertThat(run.violations.getCount()).isEqualTo(result.wrongCount());
  }

  @Test
  void countsAnswersThatExhaustTheBudgetAsUndecided() {
    run.maxDelayTicks = 200;
    run.stepBudget = 3;

    AnswerChecker.Result result = run.runAndCheck(PAYMENT_COUNT);

    assertThat(result.undecidedCount())
        .isPositive()
        .isEqualTo(4 * PAYMENT_COUNT - result.correctCount());
  }

  static Stream<Named<BiFunction<RiskQuery, Message, Message>>> listAnswerFaults() {
    return Stream.of(
        alterTraversal(
            "missing edge", answer -> answer.getEdgesCount() > 3, answer -> answer.removeEdges(2)),
        alterTraversal(
            "edge order",
            answer -> answer.getEdgesCount() > 1,
            answer -> answer.addEdges(answer.getEdges(0)).removeEdges(0)),
        alterTraversal(
            "edge property",
            answer -> answer.getEdgesCount() > 0,
            answer -> answer.getEdgesBuilder(0).getPropertiesBuilder(2).setStringValue("CHF")),
        alterTraversal(
            "sum",
            answer -> answer.hasAggregates(),
            answer ->
                answer
                    .getAggregatesBuilder()
                    .getSumBuilder(0)
                    .setIntegerValue(answer.getAggregates().getSum(0).getIntegerValue() + 1)),
        alterTraversal(
            "missing vertex",
            answer -> answer.getVerticesCount() > 20,
            answer -> answer.removeVertices(15).removeVertices(4)),
        alterTraversal(
            "repeated vertex",
            answer -> answer.getVerticesCount() > 0,
            answer -> answer.addVertices(answer.getVertices(0))),
        alterTraversal(
            "unreported truncation",
            answer -> answer.getVerticesCount() > 50,
            answer -> answer.setTruncated(false)),
        alterSearch(
            "missed cycle",
            answer -> answer.getPathsCount() > 0,
            answer ->
                answer
                    .clearPaths()
                    .setTruncated(true)
                    .setOutcome(FindPathsResponse.Outcome.UNKNOWN)),
        alterSearch(
            "cycle timestamp",
            answer -> answer.getPathsCount() > 0,
            answer -> answer.getPathsBuilder(0).getEdgesBuilder(0).setTimestampMs(1)),
        alterSearch(
            "open path",
            answer -> answer.getPathsCount() > 0 && answer.getPaths(0).getEdgesCount() == 3,
            answer -> answer.getPathsBuilder(0).removeEdges(2).removeVertices(3)),
        alterSearch(
            "NOT_FOUND after truncation",
            answer -> answer.getPathsCount() == 0,
            answer -> answer.setTruncated(false).setOutcome(FindPathsResponse.Outcome.NOT_FOUND)),
        alterSearch(
            "FOUND without a path",
            answer -> answer.getPathsCount() == 0,
            answer -> answer.setOutcome(FindPathsResponse.Outcome.FOUND)));
  }

  static Named<BiFunction<RiskQuery, Message, Message>> alterTraversal(
      String name,
      Predicate<TraverseResponse.Builder> condition,
      Consumer<TraverseResponse.Builder> alteration) {
    return createFault(name, TraverseResponse.Builder.class, condition, alteration);
  }

  private static Named<BiFunction<RiskQuery, Message, Message>> alterSearch(
      String name,
      Predicate<FindPathsResponse.Builder> condition,
      Consumer<FindPathsResponse.Builder> alteration) {
    return createFault(name, FindPathsResponse.Builder.class, condition, alteration);
  }

  private static <B> Named<BiFunction<RiskQuery, Message, Message>> createFault(
      String name, Class<B> builderType, Predicate<B> condition, Consumer<B> alteration) {
    return Named.of(
        name,
        (_, answer) -> {
          Message.Builder builder = answer.toBuilder();
          Optional.of(builder)
              .filter(builderType::isInstance)
              .map(builderType::cast)
              .filter(condition)
              .ifPresent(alteration);
          return builder.build();
        });
  }
}
