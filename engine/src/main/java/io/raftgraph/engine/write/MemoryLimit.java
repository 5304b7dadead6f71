package io.raftgraph.engine.write;

import com.sun.management.OperatingSystemMXBean;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Services;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Tracks the native memory of a node's replicas against {@code memory.limit}. Thread-safe. */
final class MemoryLimit {
  static final Setting<Long> LIMIT =
      new Setting<>(
          "memory.limit",
          "auto",
          "Native memory per node for deltas and remembered requests, without mapped snapshots;"
              + " beyond it puts get STORAGE_FULL. auto is half of the machine's memory.",
          MemoryLimit::parseLimit);

  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AtomicLongArray bytesByLoop;
  private final long limitBytes;
  private volatile long usedBytes;

  private MemoryLimit(EngineLoop loop) {
    bytesByLoop = new AtomicLongArray(loop.getNode().getConfig().loopCount());
    limitBytes = loop.getSettings().get(LIMIT);
    loop.getMeterRegistry()
        .gauge(
            "raftgraph.memory.limit.ratio",
            this,
            limit -> (double) limit.usedBytes / limit.limitBytes);
  }

  /** Starts sampling the replicas of {@code loop}. Loop 0 must be installed first. */
  static MemoryLimit install(EngineLoop loop) {
    Services nodeServices = loop.getNode().getServices();
    if (loop.getIndex() == 0) {
      nodeServices.add(MemoryLimit.class, new MemoryLimit(loop));
    }
    MemoryLimit limit = nodeServices.get(MemoryLimit.class);
    MemoryReclaimer reclaimer = new MemoryReclaimer(loop);
    loop.scheduleRepeating(SAMPLE_INTERVAL_NS, () -> limit.sampleLoop(loop, reclaimer));
    return limit;
  }

  boolean isExceeded() {
    return usedBytes > limitBytes;
  }

  private static long parseLimit(String text) {
    return text.equals("auto")
        ? ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 2
        : Setting.parseSize(text);
  }

  private void sampleLoop(EngineLoop loop, MemoryReclaimer reclaimer) {
    List<Replica> replicas = loop.getServices().get(Replicas.class).getAll();
    long deltaBytes = replicas.stream().mapToLong(MemoryReclaimer::getDeltaBytes).sum();
    long outcomeBytes =
        replicas.stream().mapToLong(replica -> replica.getState().getOutcomeBytes()).sum();
    bytesByLoop.set(loop.getIndex(), deltaBytes + outcomeBytes);
    usedBytes = IntStream.range(0, bytesByLoop.length()).mapToLong(bytesByLoop::get).sum();
    // Checkpoints cannot help if outcomes or other loops hold nearly all of the memory.
    if (usedBytes > limitBytes - limitBytes / 4
        && deltaBytes > limitBytes / 8 / bytesByLoop.length()) {
      reclaimer.requestCheckpoint(replicas);
    }
  }
}
