package io.raftgraph.bench.breakdown;

import io.raftgraph.bench.cluster.NodeCounters;
import java.util.Map;
import java.util.Optional;

/**
 * The time of one node's event loops, in percent. The five shares add up to 100.
 *
 * @param compute on a CPU, except for {@code send}; this includes receiving
 * @param send writing to the sockets of peers and clients, with TLS
 * @param disk blocked in the kernel, as on a page fault
 * @param runQueue runnable, while another thread had the CPU
 * @param walBusy the share of the time in which the WAL's own thread wrote or synced
 * @param otherCores the CPUs that all other threads used
 */
public record NodeTime(
    int node,
    double compute,
    double send,
    double disk,
    double runQueue,
    double idle,
    double walBusy,
    double otherCores) {
  /** Returns empty if the node was down, or does not report these counters. */
  static Optional<NodeTime> create(int node, Map<String, Double> growth) {
    double loopSeconds = growth.getOrDefault("raftgraph.loop.elapsed.seconds", 0.0);
    if (loopSeconds <= 0) {
      return Optional.empty();
    }
    double seconds = growth.getOrDefault("raftgraph.node.elapsed.seconds", 0.0);
    double cpu = growth.getOrDefault("raftgraph.loop.cpu.seconds", 0.0);
    double runQueue = growth.getOrDefault("raftgraph.loop.run.queue.seconds", 0.0);
    double disk = growth.getOrDefault("raftgraph.loop.disk.seconds", 0.0);
    // The send time is wall time, so it includes its part of the preemptions.
    double send =
        Math.min(
            cpu,
            growth.getOrDefault("raftgraph.loop.send.seconds", 0.0)
                * cpu
                / Math.max(Double.MIN_NORMAL, cpu + runQueue));
    return Optional.of(
        new NodeTime(
            node,
            toPercent(cpu - send, loopSeconds),
            toPercent(send, loopSeconds),
            toPercent(disk, loopSeconds),
            toPercent(runQueue, loopSeconds),
            toPercent(Math.max(0, loopSeconds - cpu - disk - runQueue), loopSeconds),
            toPercent(growth.getOrDefault("raftgraph.wal.fsync.duration", 0.0), seconds),
            Math.round(
                    100
                        * (growth.getOrDefault(NodeCounters.CPU_TIME_NS, 0.0) / 1e9 - cpu)
                        / seconds)
                / 100.0));
  }

  private static double toPercent(double part, double whole) {
    return Math.round(1000 * part / whole) / 10.0;
  }
}
