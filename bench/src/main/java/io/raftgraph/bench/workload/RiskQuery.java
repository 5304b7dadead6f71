package io.raftgraph.bench.workload;

/** The traversals of a risk check. */
public enum RiskQuery {
  /** A card's newest payments with their properties. */
  RECENT_PAYMENTS,
  /** The count and sum of an account's outgoing transfers in 24 hours. */
  TRANSFER_TOTALS,
  /** The accounts that used one of an account's devices. */
  SHARED_DEVICES,
  /** The accounts at the end of two transfers. */
  TWO_HOP_TRANSFERS,
  /** A cycle of transfers with rising timestamps. */
  TRANSFER_CYCLE;

  public static final int PAYMENT_LIMIT = 20;
  public static final int TOTALS_LIMIT = 500;
  public static final int DEVICE_LIMIT = 5;
  public static final int DEVICE_ACCOUNT_LIMIT = 20;
  public static final int TRANSFER_LIMIT = 10;
  public static final int MAX_CYCLE_HOPS = 3;

  /**
   * In {@link Variant#PRODUCTION}, the least amount of a transfer that the checks read. Half have
   * it.
   */
  public static final int MIN_AMOUNT = 50_001;

  /** In {@link Variant#PRODUCTION}, risks are below this number. */
  public static final int RISK_LEVEL_COUNT = 10;

  /**
   * In {@link Variant#PRODUCTION}, the least risk of an account that {@link #SHARED_DEVICES}
   * returns.
   */
  public static final int MIN_RISK = 5;
}
