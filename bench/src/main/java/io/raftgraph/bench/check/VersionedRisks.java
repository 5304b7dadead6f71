package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import java.util.Arrays;

/** Every risk that each account has had. Immutable. */
final class VersionedRisks extends VertexVersions {
  private final Keys keys;
  private final int[] risksByEvent;

  VersionedRisks(Workload workload, WriteHistory history) {
    super(
        workload.getDataSet(),
        history,
        history.decidedChanges,
        VertexLabel.ACCOUNT,
        payment ->
            workload.getWrite(payment) instanceof PaymentWrite.RiskUpdate update
                ? update.account()
                : -1);
    keys = workload.getDataSet().getKeys();
    risksByEvent =
        Arrays.stream(payments)
            .parallel()
            .map(payment -> ((PaymentWrite.RiskUpdate) workload.getWrite(payment)).risk())
            .toArray();
  }

  /**
   * Returns a mask with one bit for each risk of {@code account} that {@code answer} may have seen.
   */
  int getVisibleRisks(int account, RecordedAnswer answer) {
    int risks = 0;
    int newestVersion = getNewestVersion(account, answer.receiveTick);
    for (int version = getOldestVersion(account, answer); version <= newestVersion; version++) {
      risks |=
          1
              << (version == starts[account]
                  ? keys.getInitialRisk(VertexLabel.ACCOUNT, account)
                  : risksByEvent[version - 1]);
    }
    return risks;
  }
}
