package io.raftgraph.testing.simulation;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Replays the committed out edges of a {@link WindowSimulation}. No limited put may exceed the
 * limit, and each aggregate and each refusal must fit a state between its request and its response.
 */
final class WindowChecker {
  static final String AMOUNT = "amount";

  /** The property of the edges whose put had the limit. */
  static final String IS_LIMITED = "is_limited";

  private record Payment(long timestampMs, long amount) {}

  private record Observation(
      long minSequence, long maxSequence, BooleanSupplier fitsState, String description) {}

  private final WindowLimit limit;
  private final Map<String, Payment> paymentsByKey = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();

  WindowChecker(WindowLimit limit) {
    this.limit = limit;
  }

  void addAggregates(
      long minSequence, long maxSequence, long fromMs, long toMs, Aggregates actual) {
    observations.add(
        new Observation(
            minSequence,
            maxSequence,
            () -> {
              LongSummaryStatistics expected = summarizeWindow(paymentsByKey, fromMs, toMs);
              return actual.getCountEdges() == expected.getCount()
                  && actual.getSum(0).getIntegerValue() == expected.getSum()
                  && actual.getMin(0).getIntegerValue() == expected.getMin()
                  && actual.getMax(0).getIntegerValue() == expected.getMax();
            },
            "the window [%d, %d) with %s".formatted(fromMs, toMs, actual)));
  }

  void addRefusal(long minSequence, long maxSequence, PutEdge put) {
    Payment payment =
        new Payment(put.getTimestampMs(), getAmount(Elements.toMap(put.getPropertiesList())));
    observations.add(
        new Observation(
            minSequence,
            maxSequence,
            () -> {
              Map<String, Payment> after = new HashMap<>(paymentsByKey);
              after.put(put.getKey(), payment);
              return exceedsLimit(after, payment);
            },
            "the refusal of " + put));
  }

  /** {@code changes} are all those of the source's shard. */
  void checkChanges(List<Change> changes) {
    for (Change change : changes) {
      applyChange(change);
      observations.removeIf(
          observation ->
              observation.minSequence <= change.getSequence()
                  && change.getSequence() <= observation.maxSequence
                  && observation.fitsState.getAsBoolean());
    }
    if (!observations.isEmpty()) {
      throw new PromiseViolation("window", "no state fits", observations.getFirst());
    }
  }

  private void applyChange(Change change) {
    if (change.getOperation() == Operation.DELETE_OUT_EDGE) {
      paymentsByKey.remove(change.getEdge().getKey());
    } else if (change.getOperation() == Operation.PUT_OUT_EDGE) {
      Map<String, Object> properties = Elements.toMap(change.getAfter().getPropertiesList());
      Payment payment = new Payment(change.getEdge().getTimestampMs(), getAmount(properties));
      paymentsByKey.put(change.getEdge().getKey(), payment);
      if (properties.containsKey(IS_LIMITED) && exceedsLimit(paymentsByKey, payment)) {
        throw new PromiseViolation("window", change, "exceeds", limit);
      }
    }
  }

  private boolean exceedsLimit(Map<String, Payment> payments, Payment put) {
    LongSummaryStatistics window =
        summarizeWindow(payments, put.timestampMs - limit.getWindowMs() + 1, Long.MAX_VALUE);
    return window.getSum() > limit.getMaxSum().getIntegerValue()
        || window.getCount() > limit.getMaxCount();
  }

  private static LongSummaryStatistics summarizeWindow(
      Map<String, Payment> payments, long fromMs, long toMs) {
    return payments.values().stream()
        .filter(payment -> payment.timestampMs >= fromMs && payment.timestampMs < toMs)
        .mapToLong(Payment::amount)
        .summaryStatistics();
  }

  private static long getAmount(Map<String, Object> properties) {
    return (Long) properties.getOrDefault(AMOUNT, 0L);
  }
}
