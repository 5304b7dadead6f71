package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.clock.ClusterClock;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no process sees retry time or uptime go back, and that uptime never exceeds the
 * cluster's true age.
 */
final class ForwardTimeChecker {
  private record Times(long retryTimeMs, long uptimeMs) {}

  private final SimulatedCluster cluster;
  private final Map<ClusterClock, Times> timesByClock = new HashMap<>();

  ForwardTimeChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void checkTimes() {
    long ageMs = cluster.scheduler.getNowNs() / Scheduler.MILLISECOND_NS;
    for (SimulatedProcess process : cluster.getProcesses()) {
      ClusterClock clock = process.getEngine().getClock();
      Times times = new Times(clock.getRetryTimeMs(), clock.getUptime().getTimeMs());
      Times previous = timesByClock.getOrDefault(clock, new Times(0, 0));
      assertThat(times.retryTimeMs).isGreaterThanOrEqualTo(previous.retryTimeMs);
      assertThat(times.uptimeMs).isBetween(previous.uptimeMs, ageMs + 1);
      timesByClock.put(clock, times);
    }
  }
}
