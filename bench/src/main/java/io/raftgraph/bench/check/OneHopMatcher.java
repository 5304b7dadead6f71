package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;

/** Searches for a version of one edge list that gives a recorded answer. Not thread-safe. */
final class OneHopMatcher {
  private final GraphModel model;
  private final EdgeSelection payments;
  private final EdgeSelection transfers;
  private final AnswerDigest expected = new AnswerDigest();

  OneHopMatcher(GraphModel model) {
    this.model = model;
    payments = new EdgeSelection(model.keys, VertexLabel.MERCHANT, RiskQuery.PAYMENT_LIMIT);
    transfers = new EdgeSelection(model.keys, VertexLabel.ACCOUNT, RiskQuery.TOTALS_LIMIT);
  }

  boolean matchRecentPayments(RecordedAnswer answer, int card) {
    return answer.findVersion(
        model.cardPayments,
        card,
        version -> {
          int row = VersionedEdgeLists.getRow(card, version);
          int hash = model.recentPaymentHashes[row];
          if (hash == 0) {
            model.cardPayments.selectEdges(card, version, Long.MIN_VALUE, payments);
            hash = hashPayments(card);
            model.recentPaymentHashes[row] = hash;
          }
          return hash == answer.digest.hash;
        });
  }

  boolean matchTransferTotals(RecordedAnswer answer, RiskCheck check) {
    return answer.findVersion(
        model.accountTransfers,
        check.account(),
        version -> {
          if (check.windowEndMs() == Long.MAX_VALUE) {
            return getTotalsHash(check.account(), version, check.windowStartMs())
                == answer.digest.hash;
          }
          model.accountTransfers.selectEdges(
              check.account(), version, check.windowStartMs(), check.windowEndMs(), transfers);
          return hashTotals() == answer.digest.hash;
        });
  }

  /**
   * The cached hash is that of the longest window. It holds for each window that contains its
   * oldest edge.
   */
  private int getTotalsHash(int account, int version, long fromMs) {
    int row = VersionedEdgeLists.getRow(account, version);
    long entry = model.transferTotals.getOpaque(row);
    if (entry == 0) {
      model.accountTransfers.selectEdges(account, version, model.firstWindowStartMs, transfers);
      long validityMs =
          Math.min(Integer.MAX_VALUE, transfers.getOldestTimestampMs() - model.firstWindowStartMs);
      entry = (validityMs << Integer.SIZE) | Integer.toUnsignedLong(hashTotals());
      model.transferTotals.setOpaque(row, entry);
    }
    if (fromMs - model.firstWindowStartMs <= entry >> Integer.SIZE) {
      return (int) entry;
    }
    model.accountTransfers.selectEdges(account, version, fromMs, transfers);
    return hashTotals();
  }

  private int hashPayments(int card) {
    expected.clear();
    for (int i = 0; i < payments.getCount(); i++) {
      expected.addListElement(payments.hashPayment(EdgeLabel.PAID, card, i));
    }
    return expected.setTruncated(payments.isTruncated()).hash;
  }

  private int hashTotals() {
    long sum = 0;
    for (int i = 0; i < transfers.getCount(); i++) {
      sum += Keys.getAmount(model.keys.getEdgeKey(transfers.edgeIds[i]));
    }
    expected.clear();
    expected.addListElement(transfers.getCount());
    expected.addListElement(sum);
    return expected.setTruncated(transfers.isTruncated()).hash;
  }
}
