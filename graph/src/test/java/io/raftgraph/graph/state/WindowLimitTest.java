package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluates {@code if_within} on one leader. */
final class WindowLimitTest {
  private static final VertexId CARD = VertexId.newBuilder().setLabel("card").setKey("c").build();
  private static final String EXCEEDED = "WINDOW_LIMIT_EXCEEDED";

  private record Payment(long timestampMs, long amount) {}

  @AutoClose private final TestShard shard = new TestShard(0, 1);

  /** Each limit is the model's total or one less, so any error of the leader's total shows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void limitSeesAppliedAndPendingEdgesAndThoseOfItsRequest(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int edgeCount = seed % 3 == 0 ? 40 : 2000;
    Map<Integer, Payment> model = new HashMap<>();
    IntStream.range(0, edgeCount).forEach(key -> model.put(key, new Payment(key, 1)));
    loadEdges(edgeCount);
    if (seed % 2 == 0) {
      declareAggregates();
    }
    for (int round = 0; round < 600; round++) {
      Map<Integer, Payment> after = new HashMap<>(model);
      List<Mutation> request = new ArrayList<>();
      int refusedIndex = -1;
      for (int count = random.nextInt(1, 5); count > 0 && refusedIndex < 0; count--) {
        int key = random.nextInt(20) * edgeCount / 20;
        if (random.nextInt(4) == 0) {
          after.remove(key);
          request.add(createDelete(key, random.nextBoolean()));
          continue;
        }
        Payment payment = new Payment(random.nextInt(edgeCount), random.nextInt(-50, 1000));
        boolean isUnchanged = payment.equals(after.put(key, payment));
        long windowMs = random.nextInt(1, edgeCount);
        LongSummaryStatistics total =
            after.values().stream()
                .filter(edge -> edge.timestampMs > payment.timestampMs - windowMs)
                .mapToLong(Payment::amount)
                .summaryStatistics();
        int violation = random.nextInt(10);
        WindowLimit.Builder limit =
            createSumLimit(
                    Value.newBuilder().setIntegerValue(total.getSum() - (violation == 0 ? 1 : 0)))
                .setMaxCount(total.getCount() - (violation == 1 ? 1 : 0))
                .setWindowMs(windowMs);
        refusedIndex = violation <= 1 && !isUnchanged ? request.size() : -1;
        request.add(createPut(key, payment.timestampMs, createInteger(payment.amount), limit));
      }
      List<String> results = TestShard.describeResults(shard.evaluate(request));
      if (refusedIndex >= 0) {
        assertThat(results).containsExactly(EXCEEDED + " " + refusedIndex);
      } else {
        assertThat(results).hasSameSizeAs(request).noneMatch(result -> result.startsWith("WINDOW"));
        model.clear();
        model.putAll(after);
      }
      advanceLog(random);
    }
  }

  @Test
  void longWindowNeedsADeclarationAndWaitsForItsSummaries() throws IOException {
    loadEdges(150_000);
    Mutation put =
        createPut(
            -1,
            150_000,
            createInteger(1),
            createSumLimit(Value.newBuilder().setIntegerValue(150_001)));
    assertThat(evaluate(put)).startsWith("WINDOW_TOO_LARGE");
    declareAggregates();
    assertThat(evaluate(put)).isEqualTo("DELETION_IN_PROGRESS");
    assertThat(evaluate(put)).startsWith("CREATED");
  }

  @Test
  void sumOfDoublesIsRoundedAsInAQuery() {
    WindowLimit.Builder limit = createSumLimit(Value.newBuilder().setIntegerValue(1));
    Property.Builder tenth = Property.newBuilder().setDoubleValue(0.1);
    for (int key = 0; key < 10; key++) {
      assertThat(evaluate(createPut(key, 0, tenth, limit))).startsWith("CREATED");
    }
    assertThat(evaluate(createPut(10, 0, Property.newBuilder().setDoubleValue(1e-15), limit)))
        .startsWith(EXCEEDED);
  }

  @Test
  void sumBeyond64BitsExceedsEveryIntegerLimit() {
    WindowLimit.Builder limit = createSumLimit(Value.newBuilder().setIntegerValue(Long.MAX_VALUE));
    assertThat(evaluate(createPut(0, -5, createInteger(Long.MAX_VALUE), limit)))
        .startsWith("CREATED");
    assertThat(evaluate(createPut(1, -5, createInteger(1), limit))).startsWith(EXCEEDED);
  }

  @Test
  void redeliveryIsUnchangedEvenAboveTheLimit() {
    WindowLimit.Builder limit = createSumLimit(Value.newBuilder().setIntegerValue(10));
    Mutation first = createPut(0, 0, createInteger(10), limit);
    assertThat(evaluate(first)).startsWith("CREATED");
    assertThat(evaluate(createPut(1, 0, createInteger(10)))).startsWith("CREATED");
    assertThat(evaluate(first)).startsWith("UNCHANGED");
  }

  @Test
  void stringInTheWindowIsRefusedUntilItsDeleteIsPending() throws IOException {
    assertThat(evaluate(createPut(0, 0, Property.newBuilder().setStringValue("7"))))
        .startsWith("CREATED");
    shard.commitAll();
    Mutation put =
        createPut(1, 0, createInteger(1), createSumLimit(Value.newBuilder().setIntegerValue(9)));
    assertThat(evaluate(put)).startsWith("WINDOW_NOT_NUMERIC");
    assertThat(evaluate(createDelete(0, false))).startsWith("DELETED");
    assertThat(evaluate(put)).startsWith("CREATED");
  }

  @Test
  void workOfOneRequestIsBounded() {
    WindowLimit.Builder limit = WindowLimit.newBuilder().setWindowMs(1).setMaxCount(10_000);
    List<Mutation> puts =
        IntStream.range(0, 3000)
            .mapToObj(key -> createPut(key, 0, createInteger(1), limit))
            .toList();
    assertThat(TestShard.describeResults(shard.evaluate(puts)).getFirst())
        .startsWith("READS_TOO_LARGE");
    assertThat(TestShard.describeResults(shard.evaluate(puts.subList(0, 800)))).hasSize(800);
  }

  @Test
  void putWithoutThePropertyOfItsLimitIsRefused() {
    WindowLimit.Builder limit = createSumLimit(Value.newBuilder().setIntegerValue(10));
    assertThat(evaluate(createPut(0, 0, createInteger(50), limit.clone().setProperty("Amount"))))
        .startsWith("WINDOW_NOT_NUMERIC");
    assertThat(evaluate(createPut(0, 0, Property.newBuilder(), limit)))
        .startsWith("WINDOW_NOT_NUMERIC");
    assertThat(evaluate(createPut(0, 0, Property.newBuilder()))).startsWith("CREATED");
    assertThat(evaluate(createPut(1, 0, createInteger(10), limit))).startsWith("CREATED");
  }

  @Test
  void pendingChangesOfOtherRequestsCauseNoFinalRefusal() throws IOException {
    Property.Builder note = Property.newBuilder().setStringValue("x".repeat(100_000));
    IntStream.range(0, 30).forEach(key -> evaluate(createPut(key, 0, note)));
    WindowLimit.Builder limit = WindowLimit.newBuilder().setWindowMs(1).setMaxCount(100);
    List<Mutation> puts =
        IntStream.range(100, 130)
            .mapToObj(key -> createPut(key, 10, createInteger(1), limit))
            .toList();
    assertThat(shard.evaluate(puts)).isNull();
    shard.commitAll();
    assertThat(TestShard.describeResults(shard.evaluate(puts))).hasSameSizeAs(puts);
  }

  @Test
  void invalidLimitsAreRefused() {
    Map.of(
            WindowLimit.newBuilder().setMaxCount(1), "if_within[0].window_ms must be at least 1",
            WindowLimit.newBuilder().setWindowMs(1), "needs property together with max_sum",
            WindowLimit.newBuilder().setWindowMs(1).setMaxCount(-1), "must not be negative",
            createSumLimit(Value.newBuilder().setIntegerValue(1)).clearProperty(),
                "if_within[0].property",
            createSumLimit(Value.newBuilder().setStringValue("1")), "must be a finite number",
            createSumLimit(Value.newBuilder().setDoubleValue(Double.NaN)),
                "must be a finite number")
        .forEach(
            (limit, message) ->
                assertThatThrownBy(() -> evaluate(createPut(0, 0, createInteger(1), limit)))
                    .hasMessageContaining(message));
  }

  private void advanceLog(SplittableRandom random) throws IOException {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> shard.proposeEntry();
      case 3, 4, 5 -> shard.applyNextEntry();
      case 6 -> {
        if (random.nextInt(5) == 0) {
          shard.commitAll();
          if (random.nextBoolean()) {
            shard.failOver();
          } else {
            shard.restartLeader();
          }
        }
      }
      default -> {}
    }
  }

  private void loadEdges(int edgeCount) throws IOException {
    for (int first = 0; first < edgeCount; first += 1000) {
      List<Mutation> puts =
          IntStream.range(first, Math.min(edgeCount, first + 1000))
              .mapToObj(key -> createPut(key, key, createInteger(1)))
              .toList();
      assertThat(TestShard.describeResults(shard.evaluate(puts))).hasSameSizeAs(puts);
      shard.commitAll();
    }
  }

  private void declareAggregates() throws IOException {
    Schema.Builder schema = Schema.newBuilder();
    schema.putEdgesBuilderIfAbsent("paid").addWindowAggregates("amount");
    shard.evaluator.setSchema(
        ShardSchema.of(SchemaState.INITIAL.acceptSchema(new CompiledSchema(schema.build()), 0)));
    shard.commitAll();
  }

  private String evaluate(Mutation mutation) {
    return TestShard.describeResults(shard.evaluate(List.of(mutation))).getFirst();
  }

  private static WindowLimit.Builder createSumLimit(Value.Builder maxSum) {
    return WindowLimit.newBuilder()
        .setWindowMs(Long.MAX_VALUE)
        .setProperty("amount")
        .setMaxSum(maxSum);
  }

  private static Property.Builder createInteger(long value) {
    return Property.newBuilder().setIntegerValue(value);
  }

  private static Mutation createPut(
      int key, long timestampMs, Property.Builder amount, WindowLimit.Builder... limits) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation
        .getPutEdgeBuilder()
        .setSource(CARD)
        .setLabel("paid")
        .setTarget(getTarget(key))
        .setKey("p" + key)
        .setTimestampMs(timestampMs)
        .addProperties(amount.setName("amount"));
    List.of(limits).forEach(mutation.getPutEdgeBuilder()::addIfWithin);
    return mutation.build();
  }

  private static Mutation createDelete(int key, boolean isErasure) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation
        .getDeleteEdgeBuilder()
        .setSource(CARD)
        .setLabel("paid")
        .setTarget(getTarget(key))
        .setKey("p" + key)
        .setErase(isErasure);
    return mutation.build();
  }

  /** Some edges are self-loops, whose in halves have the same owner. */
  private static VertexId getTarget(int key) {
    return key % 3 == 0 ? CARD : CARD.toBuilder().setLabel("merchant").build();
  }
}
