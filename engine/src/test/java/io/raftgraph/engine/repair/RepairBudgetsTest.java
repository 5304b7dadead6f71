package io.raftgraph.engine.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.runtime.RecordingPlatform;
import io.raftgraph.engine.runtime.Settings;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RepairBudgetsTest {
  private final RepairBudgets budgets =
      new RepairBudgets(
          new Settings(Map.of("repair.rate", "16000B"), RepairSettings.SETTINGS),
          new BackgroundScheduler(new RecordingPlatform(), _ -> 1));

  @Test
  void sendingYieldsToALateLoopAndRecovers() {
    runPeriods(0, 10_000_000, 0);
    assertThat(budgets.sending.getRate()).isEqualTo(500);

    runPeriods(0, 0, 0);
    assertThat(budgets.sending.getRate()).isEqualTo(16_000);
  }

  @Test
  void sendingYieldsOnlyToCommitLatencyAboveItsBaseline() {
    budgets.addSample(0, 0, 8_000_000);
    budgets.adjustRates();
    runPeriods(0, 0, 9_000_000);
    assertThat(budgets.sending.getRate()).isEqualTo(16_000);

    runPeriods(0, 0, 20_000_000);
    assertThat(budgets.sending.getRate()).isEqualTo(500);
  }

  @Test
  void sendingStartsSlowlyAfterAnIdlePeriod() {
    for (int period = 0; period < 4; period++) {
      budgets.adjustRates();
    }

    assertThat(budgets.sending.getRate()).isEqualTo(4000);
  }

  @Test
  void saturatedLoopLowersTheRateBeforeATransferStarts() {
    for (int period = 0; period < 10; period++) {
      budgets.addCpuSample(RepairBudgets.PERIOD_NS);
      budgets.adjustRates();
    }
    assertThat(budgets.sending.getRate()).isEqualTo(500);
  }

  @Test
  void sendingStaysAboveTheWriteRate() {
    runPeriods(2500, 10_000_000, 0);
    runPeriods(2500, 10_000_000, 0);
    assertThat(budgets.sending.getRate()).isBetween(95_000L, 100_000L);
  }

  private void runPeriods(long bytesPerPeriod, long loopDelayNs, long commitLatencyNs) {
    for (int period = 0; period < 20; period++) {
      budgets.addSample(bytesPerPeriod, loopDelayNs, commitLatencyNs);
      budgets.addSentBytes(
          budgets.sending.getRate() * RepairBudgets.PERIOD_NS / TimeUnit.SECONDS.toNanos(1));
      budgets.adjustRates();
    }
  }
}
