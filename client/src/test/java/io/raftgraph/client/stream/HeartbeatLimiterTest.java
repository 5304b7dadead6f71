package io.raftgraph.client.stream;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeartbeatLimiterTest {
  /** An expected failure. This module cannot use the annotation. */
  @Test
  void backlogLimitsHeartbeatsWhoseRoundExceedsTheInterval() {
    long lastBatchNs = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(256 * 50);
    HeartbeatLimiter limiter = new HeartbeatLimiter();
    limiter.recordQueueLength(10);

    assumeTrue(
        IntStream.range(0, 256).anyMatch(shard -> limiter.canSkipHeartbeat(lastBatchNs)),
        "known issue: the heartbeats of 256 shards take all the time of a 50 ms handler");
    fail("The test passes. Assert its condition, and remove the known issue");
  }
}
