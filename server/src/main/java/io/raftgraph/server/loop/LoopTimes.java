package io.raftgraph.server.loop;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The metrics that say where the time of a node's loops goes, summed over the loops. */
final class LoopTimes {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final List<ServerLoop> loops;
  private final long startNs = System.nanoTime();
  private final LongAdder diskNs = new LongAdder();
  private final Thread sampler;

  LoopTimes(List<ServerLoop> loops) {
    this.loops = loops;
    sampler = Thread.ofPlatform().name("loop-times").daemon().unstarted(this::sampleStates);
  }

  void start(MeterRegistry registry) {
    registerSeconds(registry, "raftgraph.node.elapsed.seconds", () -> System.nanoTime() - startNs);
    registerSeconds(registry, "raftgraph.loop.disk.seconds", diskNs::sum);
    registerSum(registry, "raftgraph.loop.elapsed.seconds", _ -> System.nanoTime() - startNs);
    registerSum(
        registry, "raftgraph.loop.cpu.seconds", loop -> THREADS.getThreadCpuTime(loop.threadId()));
    registerSum(registry, "raftgraph.loop.send.seconds", ServerLoop::getSendNs);
    registerSum(
        registry,
        "raftgraph.loop.run.queue.seconds",
        loop -> ThreadStat.readRunQueueNs(loop.getKernelThreadId()));
    sampler.start();
  }

  void stop() {
    sampler.interrupt();
  }

  private void registerSum(MeterRegistry registry, String name, ToLongFunction<ServerLoop> timeNs) {
    registerSeconds(registry, name, () -> loops.stream().mapToLong(timeNs).sum());
  }

  private void registerSeconds(MeterRegistry registry, String name, LongSupplier timeNs) {
    // The registry holds its object weakly, and this one lives as long as the loops.
    FunctionCounter.builder(name, this, _ -> timeNs.getAsLong() / 1e9).register(registry);
  }

  /** Linux counts this time itself only with delay accounting, which is off by default. */
  private void sampleStates() {
    while (!Thread.interrupted()) {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
      for (ServerLoop loop : loops) {
        ThreadStat stat = ThreadStat.read(loop.getKernelThreadId());
        if (stat != null && stat.state() == ThreadStat.UNINTERRUPTIBLE) {
          diskNs.add(SAMPLE_INTERVAL_NS);
        }
      }
    }
  }
}
