package io.raftgraph.bench.workload;

/**
 * The parameters of one payment's four traversals.
 *
 * @param windowStartMs the start of the 24-hour window of {@link RiskQuery#TRANSFER_TOTALS}
 * @param windowEndMs its exclusive end, or {@link Long#MAX_VALUE} if it has none
 */
public record RiskCheck(
    int card, int account, long windowStartMs, long windowEndMs, boolean searchesCycle) {
  public static final int QUERY_COUNT = 4;

  public RiskQuery getQuery(int queryIndex) {
    return switch (queryIndex) {
      case 0 -> RiskQuery.RECENT_PAYMENTS;
      case 1 -> RiskQuery.TRANSFER_TOTALS;
      case 2 -> RiskQuery.SHARED_DEVICES;
      default -> searchesCycle ? RiskQuery.TRANSFER_CYCLE : RiskQuery.TWO_HOP_TRANSFERS;
    };
  }
}
