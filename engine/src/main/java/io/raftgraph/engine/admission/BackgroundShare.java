package io.raftgraph.engine.admission;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.ClusterLoad;
import io.raftgraph.engine.runtime.Node;

/**
 * The share of their rates at which a node's background queues run. It follows the same target
 * delay as bulk requests. Thread-safe.
 */
public final class BackgroundShare {
  private static final double MIN_SHARE = 1.0 / 4;

  private final ClusterLoad load;
  private final double targetDelayNs;
  private final AdaptiveLimit share = new AdaptiveLimit(MIN_SHARE, 1);
  private long nextUpdateNs;

  public BackgroundShare(Node node) {
    load = node.getLoad();
    targetDelayNs = AdmissionSettings.getBulkTargetDelayNs(node.getConfig().settings());
    Gauge.builder(
            "raftgraph.background.share", () -> getShare(node.getPlatform().getMonotonicTimeNs()))
        .register(node.getPlatform().getMeterRegistry());
  }

  /** Returns a value from {@link #MIN_SHARE} to 1, which is 1 without live traffic. */
  public synchronized double getShare(long nowNs) {
    if (nowNs >= nextUpdateNs) {
      nextUpdateNs = nowNs + ClusterLoad.PERIOD_NS;
      if (load.hasLiveTraffic(nowNs)) {
        share.update(load.getDelayNs(nowNs) / targetDelayNs);
      } else {
        share.setValue(1);
      }
    }
    return share.getValue();
  }
}
