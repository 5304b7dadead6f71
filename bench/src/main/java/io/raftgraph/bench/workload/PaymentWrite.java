package io.raftgraph.bench.workload;

/** The write of one payment. */
public sealed interface PaymentWrite {
  /** Creates a {@code paid} or {@code transfer} edge. */
  record NewEdge(GeneratedEdge edge) implements PaymentWrite {}

  /**
   * Increments {@code count} of a {@code used} edge of the data set, sets its {@code last_payment},
   * and raises its timestamp to that of {@code edge}.
   */
  record DeviceUse(GeneratedEdge edge) implements PaymentWrite {}

  /** Sets {@code risk} and {@code last_payment} of an account. */
  record RiskUpdate(int account, int risk) implements PaymentWrite {}

  /** Deletes an edge that no other payment deletes. */
  record EdgeDeletion(GeneratedEdge edge) implements PaymentWrite {}
}
