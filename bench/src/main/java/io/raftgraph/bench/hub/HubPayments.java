package io.raftgraph.bench.hub;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The payments to one merchant, and the model of its aggregates. The initial payments are evenly
 * spread over 25 hours and have random amounts. The live ones follow them, all with one amount.
 */
final class HubPayments {
  /** A query's window starts within this time after the first payment. */
  static final long WINDOW_START_RANGE_MS = Duration.ofHours(2).toMillis();

  private static final long PERIOD_MS = Duration.ofHours(25).toMillis();
  private static final long START_MS = 1_700_000_000_000L;
  private static final int LIVE_AMOUNT = 500_000;
  private static final int CARD_COUNT = 100_000;
  private static final String LABEL = "paid";
  private static final String AMOUNT = "amount";
  private static final VertexId MERCHANT = Elements.createVertexId("merchant", "hub");

  private final int[] amounts;

  // By the index of the window's first payment, for those that a window can start at.
  private final long[] sums;
  private final int[] maxima;

  HubPayments(int initialCount, long seed) {
    amounts = new SplittableRandom(seed).ints(initialCount, 1, Integer.MAX_VALUE).toArray();
    sums = new long[findFirstIndex(WINDOW_START_RANGE_MS) + 1];
    maxima = new int[sums.length];
    long sum = 0;
    int maximum = 0;
    for (int index = initialCount - 1; index >= 0; index--) {
      sum += amounts[index];
      maximum = Math.max(maximum, amounts[index]);
      if (index < sums.length) {
        sums[index] = sum;
        maxima[index] = maximum;
      }
    }
  }

  static Schema createSchema(boolean hasAggregates, boolean hasIndex) {
    Schema.Builder schema = Schema.newBuilder();
    schema.putEdgesBuilderIfAbsent(LABEL).putProperties(AMOUNT, "integer");
    if (hasAggregates) {
      schema.putEdgesBuilderIfAbsent(LABEL).addWindowAggregates(AMOUNT);
    }
    if (hasIndex) {
      schema.getTraversalIndexBuilder().putVerticesBuilderIfAbsent(MERCHANT.getLabel());
      schema
          .getTraversalIndexBuilder()
          .putEdgesBuilderIfAbsent(LABEL)
          .addDirections("in")
          .addProperties(AMOUNT);
    }
    return schema.build();
  }

  int getInitialCount() {
    return amounts.length;
  }

  /** The live payments have the indexes from {@link #getInitialCount} on. */
  Mutation createPayment(int index) {
    return Mutations.putEdge(
        Elements.createVertexId("card", "c" + index % CARD_COUNT),
        LABEL,
        MERCHANT,
        "p" + index,
        START_MS + index * PERIOD_MS / amounts.length,
        Map.of(AMOUNT, index < amounts.length ? amounts[index] : LIVE_AMOUNT));
  }

  static TraverseRequest createQuery(long windowOffsetMs) {
    return TraverseRequest.newBuilder()
        .addStart(MERCHANT)
        .addSteps(
            Step.newBuilder()
                .setDirection(Direction.IN)
                .addLabels(LABEL)
                .setFromMs(START_MS + windowOffsetMs))
        .setResult(TraverseRequest.Result.AGGREGATES)
        .setAggregates(AggregateRequest.newBuilder().addSum(AMOUNT).addMax(AMOUNT))
        .build();
  }

  /** Returns whether {@code actual} has the window's initial payments and a valid live count. */
  boolean isCorrect(long windowOffsetMs, long minLiveCount, long maxLiveCount, Aggregates actual) {
    int first = findFirstIndex(windowOffsetMs);
    long liveCount = actual.getCountEdges() - (amounts.length - first);
    return liveCount >= minLiveCount
        && liveCount <= maxLiveCount
        && actual.getSum(0).getIntegerValue() == sums[first] + liveCount * LIVE_AMOUNT
        && actual.getMax(0).getIntegerValue()
            == Math.max(maxima[first], liveCount > 0 ? LIVE_AMOUNT : 0);
  }

  private int findFirstIndex(long windowOffsetMs) {
    return (int) Math.ceilDiv(windowOffsetMs * amounts.length, PERIOD_MS);
  }
}
