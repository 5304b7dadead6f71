package io.raftgraph.bench.workload;

/** The write of one payment. */
public sealed interface PaymentWrite {
  /** A write to one edge. */
  sealed interface EdgeWrite extends PaymentWrite {
    GeneratedEdge edge();
  }

  /** Creates a {@code paid} or {@code transfer} edge. */
  record NewEdge(GeneratedEdge edge) implements EdgeWrite {}

  /**
   * Increments {@code count} of a {@code used} edge of the data set, sets its {@code last_payment},
   * and raises its timestamp to that of {@code edge}.
   */
  record DeviceUse(GeneratedEdge edge) implements EdgeWrite {}

  /** Sets {@code risk} and {@code last_payment} of an account. */
  record RiskUpdate(int account, int risk) implements PaymentWrite {}

  /** Deletes an edge that no other payment deletes. */
  record EdgeDeletion(GeneratedEdge edge) implements EdgeWrite {}
}
