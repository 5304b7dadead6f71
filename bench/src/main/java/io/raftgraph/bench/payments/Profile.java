package io.raftgraph.bench.payments;

import java.time.Duration;

/** The standard sizes of the payments benchmark. */
public enum Profile {
  SMOKE(3, 0, 0.0005, Duration.ofSeconds(10), Duration.ofSeconds(20), 400),
  BOX(6, 4, 0.05, Duration.ofSeconds(30), Duration.ofMinutes(5), 65_000),
  FLEET(30, 0, 1, Duration.ofMinutes(1), Duration.ofMinutes(25), 50_000);

  public final int nodeCount;

  /** 0 leaves the nodes unpinned. */
  public final int coresPerNode;

  public final double scale;
  public final Duration warmUp;
  public final Duration duration;
  public final int initialSearchRate;

  Profile(
      int nodeCount,
      int coresPerNode,
      double scale,
      Duration warmUp,
      Duration duration,
      int initialSearchRate) {
    this.nodeCount = nodeCount;
    this.coresPerNode = coresPerNode;
    this.scale = scale;
    this.warmUp = warmUp;
    this.duration = duration;
    this.initialSearchRate = initialSearchRate;
  }
}
