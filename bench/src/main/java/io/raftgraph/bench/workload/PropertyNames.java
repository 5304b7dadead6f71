package io.raftgraph.bench.workload;

/** The names of the workload's properties. */
public final class PropertyNames {
  public static final String AMOUNT = "amount";
  public static final String CHANNEL = "channel";
  public static final String CURRENCY = "currency";

  /** Of a {@code used} edge; 1 in the data set. */
  public static final String COUNT = "count";

  /** Of a vertex; see {@link Keys#getInitialRisk}. */
  public static final String RISK = "risk";

  /** The payment that last updated a vertex or a {@code used} edge; absent in the data set. */
  public static final String LAST_PAYMENT = "last_payment";

  private PropertyNames() {}
}
