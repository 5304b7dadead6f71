package io.raftgraph.engine.write;

import io.raftgraph.engine.retention.MemoryUsage;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.Problem;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Tracks the native memory of a node's replicas against {@code memory.limit}. Thread-safe. */
public final class MemoryLimit implements MemoryUsage {
  static final Setting<Long> LIMIT =
      Setting.ofMemorySize(
          "memory.limit",
          "Native memory per node for deltas and remembered requests, without mapped snapshots;"
              + " beyond it puts get STORAGE_FULL.");

  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AtomicLongArray bytesByLoop;
  private final long limitBytes;
  private volatile long usedBytes;

  public MemoryLimit(Node node) {
    bytesByLoop = new AtomicLongArray(node.getConfig().loopCount());
    limitBytes = node.getConfig().settings().get(LIMIT);
    node.getPlatform()
        .getMeterRegistry()
        .gauge(
            "raftgraph.memory.limit.ratio",
            this,
            limit -> (double) limit.usedBytes / limit.limitBytes);
    node.addProblemSource(() -> listProblems(node.getConfig().nodeId()));
  }

  /** Starts sampling the replicas of {@code loop}. */
  void monitorLoop(EngineLoop loop, Replicas replicas) {
    MemoryReclaimer reclaimer = new MemoryReclaimer(loop, replicas);
    loop.scheduleRepeating(
        SAMPLE_INTERVAL_NS, () -> sampleLoop(loop, replicas.getAll(), reclaimer));
  }

  @Override
  public long getUsedBytes() {
    return usedBytes;
  }

  @Override
  public long getLimitBytes() {
    return limitBytes;
  }

  private List<Problem> listProblems(int nodeId) {
    if (!isExceeded()) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.CRITICAL)
            .setDescription(
                "Node %d has reached `memory.limit`, so its shards refuse puts unless its replicas are suspended."
                    .formatted(nodeId))
            .setRemedy("Delete or expire data, raise `memory.limit`, or add nodes.")
            .build());
  }

  private void sampleLoop(EngineLoop loop, List<Replica> replicas, MemoryReclaimer reclaimer) {
    long deltaBytes = replicas.stream().mapToLong(MemoryReclaimer::getDeltaBytes).sum();
    long outcomeBytes =
        replicas.stream().mapToLong(replica -> replica.getState().getOutcomeBytes()).sum();
    bytesByLoop.set(loop.getIndex(), deltaBytes + outcomeBytes);
    usedBytes = IntStream.range(0, bytesByLoop.length()).mapToLong(bytesByLoop::get).sum();
    // Checkpoints cannot help if outcomes or other loops hold nearly all of the memory.
    if (!hasHeadroom(0) && deltaBytes > limitBytes / 8 / bytesByLoop.length()) {
      reclaimer.requestCheckpoint(replicas);
    }
  }
}
